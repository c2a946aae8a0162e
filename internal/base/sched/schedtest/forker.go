package schedtest

// Forker implements sched.Forker on the caller's goroutine.
type Forker struct {
	IsBusy func() bool
}

// CanFork implements sched.Forker.
func (f Forker) CanFork() bool { return f.IsBusy() }

// Fork runs the last part first, which no caller may notice.
func (Forker) Fork(partCount int, runPart func(index int)) {
	for index := partCount - 1; index >= 0; index-- {
		runPart(index)
	}
}
