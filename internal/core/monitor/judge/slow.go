package judge

import "ledgerline/internal/core/node"

// A seat that is late but advancing raises an alarm at once. Replacing it is worth
// little: its successor is the same program with colder caches. So it is done only
// when the seat itself seems to be at fault, and shows no sign of recovering.
const (
	// slowTicks is the least time between such replacements of one variant.
	slowTicks = 60 * node.Second
	// The cell is overloaded while its two fastest seats advance, but strainTicks
	// behind. To be slower still is no offence then, nor for graceTicks after.
	strainTicks = 5 * node.Tenth
	// A seat has graceTicks to warm up, if it keeps half its peers' pace.
	graceTicks = 10 * node.Second
	// paceTicks is the time over which a pace is measured.
	paceTicks = node.Second
	// A seat is also gaining if it would clear its largest arrears in clearingPaces.
	clearingPaces = 100
)

// pace follows how far a seat is behind the two fastest.
type pace struct {
	// abreastAt is when it was last less than lateTicks behind.
	abreastAt node.Ticks
	// behind is as of markedAt, and lost is what it had risen by since the mark before.
	behind, lost, markedAt node.Ticks
	// arrears is the cost of the settled rounds that it had yet to vote on at markedAt, and
	// cleared what that had fallen by. mostArrears is the highest since it was abreast.
	arrears, cleared, mostArrears int64
}

func (p *pace) follow(behind node.Ticks, arrears int64, now node.Ticks) {
	if behind < lateTicks {
		p.abreastAt, p.mostArrears = now, 0
	}
	if now-p.markedAt >= paceTicks {
		p.behind, p.lost, p.markedAt = behind, behind-p.behind, now
		p.arrears, p.cleared, p.mostArrears = arrears, p.arrears-arrears, max(p.mostArrears, arrears)
	}
}

func (p *pace) warmingUp(now node.Ticks) bool {
	return now-p.abreastAt < graceTicks && p.lost <= paceTicks/2
}

// gaining asks for enough that the seat will be abreast in bounded time. After
// an overload it gains in work before it gains in time, since its oldest rounds are the fullest.
func (p *pace) gaining() bool {
	return p.lost <= -paceTicks/10 || p.cleared > p.mostArrears/clearingPaces
}

// Strained says that the two fastest seats cannot do all that is asked.
func (j *Judge) Strained() { j.strainedUntil = j.now + graceTicks }

// bearsWith reports whether a seat that is late but advancing may stay.
func (j *Judge) bearsWith(t *tenure) bool {
	at, replaced := j.slowReplacedAt[t.Variant]
	return replaced && j.now-at < slowTicks || j.now < j.strainedUntil || t.pace.warmingUp(j.now) || t.pace.gaining()
}
