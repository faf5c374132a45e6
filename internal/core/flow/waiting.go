package flow

// HoldsWrites reports whether any write waits, whether or not it may go.
func (g *Gate) HoldsWrites() bool {
	return !g.urgent.empty() || !g.lightWrites.empty() || !g.writes.empty()
}

// HoldsReads reports whether any read waits, whether or not it may go.
func (g *Gate) HoldsReads() bool { return !g.lightReads.empty() || !g.reads.empty() }
