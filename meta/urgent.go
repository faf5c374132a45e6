package meta

// Renewals go first, so that nothing else which a name does can cost it a lease. Every queue between a
// holder and the log serves the urgent requests before the others, and every limit keeps room for them.

// IsUrgent reports whether o keeps a lease or session alive.
func (o Op) IsUrgent() bool { return o == OpRenew || o == OpKeepAlive }

// Allowance is how far a request may fill a limit on requests, or on their bytes. An urgent one may go a quarter beyond it.
func Allowance[N int | int64](o Op, limit N) N {
	if o.IsUrgent() {
		return limit + limit/4
	}
	return limit
}
