package partition

// GetEndOffset returns the offset of the next record. It lets the host recognize a long poll that has to wait.
func (m *Machine) GetEndOffset() int64 { return m.GetOffsets().End }
