package wire

// ComesBackEmpty reports whether an executor's store is damaged or decommissioned.
func (m *Member) ComesBackEmpty() bool {
	return m.Process.GetDamaged() || m.Decommissioned > 0 && m.Process.GetIncarnation() <= m.Decommissioned
}

// Witnesses returns the variant of each executor that, if it is honest, can vouch for a range now or once it is back.
// One that the leader holds back is none, since it may be waiting for the very resync that asks.
func (v *View) Witnesses() map[string]string {
	variants := map[string]string{}
	for _, m := range v.GetMembers() {
		if m.Variant != "" && !m.ComesBackEmpty() && (m.Status == nil || m.keepsUp(v)) {
			variants[m.Id] = m.Variant
		}
	}
	return variants
}

// BusyLag is how far behind one that is held back still serves ranges. Whoever asks waits for it, and would take it for a dawdler.
const BusyLag = 2

func (m *Member) keepsUp(v *View) bool {
	s := m.Status
	empty := s.Phase == Status_REBUILDING || s.Phase == Status_WHOLE && s.Applied == 0
	held := m.HeldAt != nil && *m.HeldAt+BusyLag < v.Certified
	return !empty && !held && !s.Stranded && !s.OffChain
}
