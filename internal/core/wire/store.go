package wire

// Store says in a word what an executor's store is doing, or nothing if the executor is not heard.
// The role REBUILDING covers all but a store that is current.
func (m *Member) Store() string {
	switch s := m.Status; {
	case s == nil:
		return ""
	case s.Progress != nil:
		return "rebuilding"
	case s.Phase == Status_RECOVERING && s.Applied == 0:
		return "opening"
	case s.Stranded:
		return "stranded"
	case m.Flushing():
		return "flushing"
	case m.Role == Member_REBUILDING || s.Phase != Status_WHOLE:
		return "lagging"
	}
	return "current"
}
