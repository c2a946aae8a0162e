package forward

// CloseChannels fails the connections that r has dialed.
func (r *Router) CloseChannels() {
	for _, c := range r.listChannels() {
		c.HandleClose(errSilent)
	}
}
