package rejoin

// Bereft reports whether the cell is known to have begun, although this monitor and every peer
// that has answered have empty logs. To go on would be to found it a second time.
func (g *Gate) Bereft(own Standing) bool {
	used := own.Used
	for _, a := range g.answers {
		if a.heard && a.Last.Index != GenesisIndex {
			return false
		}
		used = used || a.Used
	}
	return used && own.Last.Index == GenesisIndex
}
