package wire

import "time"

const (
	// Three-way voting that ends within leastSpell was never restored, and after SureSpell it is, whatever follows.
	leastSpell = time.Second
	SureSpell  = 10 * time.Second
)

// Lasted reports whether three-way voting counts as restored, if it has since held and lapsed for so long in all.
// A fixed time would either miss a successor that falls behind slowly, or charge a fault with all the good seconds before a short stall.
func Lasted(held, lapsed time.Duration) bool {
	return lapsed == 0 || held >= min(max(lapsed, leastSpell), SureSpell)
}

// Withdraws reports whether r takes back an earlier restoration, which did not last. A true one takes at least a tick.
func (r *Restoration) Withdraws() bool { return r.RestoredMs == 0 }
