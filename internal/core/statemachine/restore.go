package statemachine

// RestorePreparer is implemented by a Machine whose state can take long to decode.
type RestorePreparer interface {
	// PrepareRestore does that part of a Restore with the same state that is to follow. It runs off the event loop.
	PrepareRestore(state []byte)
}
