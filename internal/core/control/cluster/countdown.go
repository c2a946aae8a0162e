package cluster

// countdown calls done when a set of concurrent operations has ended.
type countdown struct {
	pendingCount int
	done         func()
}

// newCountdown counts its caller as the first operation, which finishes after it has
// added the others.
func newCountdown(done func()) *countdown { return &countdown{pendingCount: 1, done: done} }

func (c *countdown) add() { c.pendingCount++ }

func (c *countdown) finish() {
	c.pendingCount--
	if c.pendingCount == 0 {
		c.done()
	}
}
