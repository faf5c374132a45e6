package wire

import (
	"cmp"
	"slices"
)

// ShortOfSpace returns the nodes whose disks are down to their reserve, if the cell must stop growing for them.
func (v *View) ShortOfSpace() []string {
	return v.lacking(func(m *Member) bool { return m.Process.GetShortOfSpace() })
}

// NearlyFull is ShortOfSpace for disks that are down to half their reserve.
func (v *View) NearlyFull() []string {
	return v.lacking(func(m *Member) bool { return m.Process.GetNearlyFull() })
}

// IsAllButFull reports whether the cell would stop if the disks that are down to a quarter of their reserve were filled.
func (v *View) IsAllButFull() bool {
	roomy := map[string]bool{}
	for _, m := range v.GetMembers() {
		if m.Variant != "" && m.Process != nil && !m.Process.AllButFull {
			roomy[m.Variant] = true
		}
	}
	return len(roomy) < 2 && len(v.lacking(func(m *Member) bool { return m.Process.GetAllButFull() })) > 0
}

// ShortOfMemory returns the executors that have too many sessions, handles and leases, if the cell must grant users no more.
func (v *View) ShortOfMemory() []string {
	return v.lacking(func(m *Member) bool { return m.Status.GetShortOfMemory() })
}

// OutOfMemory is ShortOfMemory for operators.
func (v *View) OutOfMemory() []string {
	return v.lacking(func(m *Member) bool { return m.Status.GetOutOfMemory() })
}

// lacking returns nothing for what the cell can do without: one variant, which may be lying, one monitor, or one machine of several.
func (v *View) lacking(lacks func(*Member) bool) (short []string) {
	all, machines, parties := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, m := range v.GetMembers() {
		if m.Variant != "" && m.Process != nil {
			all[m.Process.Machine] = true
		}
		if lacks(m) {
			short = append(short, m.Id)
			machines[m.Process.GetMachine()] = true
			parties[cmp.Or(m.Variant, m.Id)] = true
		}
	}
	if len(parties) < 2 || len(machines) < min(2, len(all)) {
		return nil
	}
	return short
}

// RoomBytes returns how much the median executor's disk has free beyond its reserve, so that no one variant or machine decides.
func (v *View) RoomBytes() (bytes uint64, known bool) {
	var rooms []uint64
	for _, m := range v.GetMembers() {
		if m.Variant != "" && m.Process != nil && m.Process.RoomBytes != nil {
			rooms = append(rooms, *m.Process.RoomBytes+v.keptOn(m.Process.Machine))
		}
	}
	if len(rooms) == 0 {
		return 0, false
	}
	slices.Sort(rooms)
	return rooms[(len(rooms)-1)/2], true
}

// keptOn is the size of a machine's kept checkpoints, which give way to users. No executor is believed beyond what it may keep.
func (v *View) keptOn(machine string) (bytes uint64) {
	for _, m := range v.Members {
		if m.Process.GetMachine() == machine {
			bytes += min(m.Status.GetKeptBytes(), m.Process.GetKeepBytes())
		}
	}
	return bytes
}

// Checkpoints are kept for a copy that lags: at least MinKept, and then as many as the disks have room for. Their
// certificates are in the monitors' snapshot, which must fit in one message, so there are no more than MaxKept.
const (
	MinKept = 40
	MaxKept = 32768
)
