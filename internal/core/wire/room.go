package wire

// ShortOfSpace returns the executors whose disks are short of space, if the cell must stop growing for them.
// It need not for one variant, which may be lying, nor for one machine of several.
func (v *View) ShortOfSpace() (short []string) {
	all, machines, variants := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, m := range v.GetMembers() {
		if m.Variant == "" || m.Process == nil {
			continue
		}
		all[m.Process.Machine] = true
		if m.Process.ShortOfSpace {
			short = append(short, m.Id)
			machines[m.Process.Machine] = true
			variants[m.Variant] = true
		}
	}
	if len(variants) < 2 || len(machines) < min(2, len(all)) {
		return nil
	}
	return short
}
