package judge

import (
	"slices"
	"time"

	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// BehindTicks is how long something must have been due for an executor to be behind.
	BehindTicks = census.StallTicks
	// LateTicks is the count of overdue ticks at which a holder may be overtaken.
	LateTicks = 2 * node.Second
	// graceTicks is added to both while the cell waits for those that trail. It leaves a liar under 5 s.
	graceTicks = node.Second
	// hungTicks is the silence at which a holder is taken to be hung. One that is only starved is often silent for a second.
	hungTicks = LateTicks - BehindTicks
	// OverdueTicks fall by one in every forgiveEvery in which an executor is not behind, or by one for each LateTicks of them.
	forgiveEvery = 10
	// A holder's lapses are excused for stallFactor times as long as other executors have stalled. It must also catch up after each.
	stallFactor = 3
	// Once none of them has stalled for calmTicks, at most calmStalls count, or a liar could shelter behind trouble that is over.
	calmTicks  = 4 * node.Second
	calmStalls = node.Second
	// dragTicks is the time over which a drag is averaged.
	dragTicks = 5 * node.Second
)

// Obligations says how far a holder or challenger has got with all that it must deliver, apart from votes.
// The first mark is how far it has delivered, and the second how far two variants have.
type Obligations interface {
	// These two count in checkpoints.
	Digests(*wire.Seat) (delivered, due uint64)
	Audits(*wire.Seat) (delivered, due uint64)
	// These two count in rounds.
	Replies(*wire.Seat) (delivered, due uint64)
	Reports(*wire.Seat) (delivered, due uint64)
}

// Strain is load control's word on the cell.
type Strain struct {
	// Waits says that it is full, and waits for those that trail. Starved says that it cannot even do its rated load.
	// No liar can bring about either.
	Waits, Starved bool
	// Busy says that it has little capacity to spare.
	Busy bool
}

// obligationNames are for messages, in the order of tenure.omissions.
var obligationNames = [...]string{"a vote", "a checkpoint digest", "an " + wire.AuditDigest, "a reply", "a timer report"}

// Standing is how a holder or challenger keeps up. Its times are in the judge's ticks.
type Standing struct {
	// Since is when its tenure, or this leader's term, began.
	Since node.Ticks
	// Started is set by its first vote. Proved is set, at ProvedAt, when another variant first matches one.
	Started, Proved bool
	ProvedAt        node.Ticks
	// Voter is the instance that was running, by its warden's word, when its last vote came.
	Voter uint64
	// Behind is set while something has been due from it for BehindTicks. Owes then names the first such obligation.
	Behind bool
	Owes   string
	// Reopens is set while it is behind and opens its store, while it then gains on what it has missed, and for LateTicks more.
	Reopens bool
	// OverdueTicks add up the time of all omissions that made it behind, to at most what makes it late.
	// So to make good each omission just before it would cost the seat is no defence.
	OverdueTicks node.Ticks
	// OwingSince is when the first of its recent omissions began.
	OwingSince node.Ticks
	// Silence is for how long a vote has been due from it, and none has come.
	Silence node.Ticks
	// Drag is how old its oldest omission has lately been, on average, while the cell waited.
	Drag time.Duration
	// Lag is how old its backlog has been in about the last second.
	Lag time.Duration
	// Once it has had its trial, it KeepsPace, or Lags, or for a moment does neither. See pace.go.
	KeepsPace, Lags bool
	// These are when it last lagged, was last behind but catching up, and as a holder last lagged together with another variant, or 0.
	LaggedAt, GainedAt, TwoLaggedAt node.Ticks
	// grace lets a holder that still votes use the room that is being made for it, before a challenger takes a share of its machine.
	grace node.Ticks
	// excused are the overdue ticks that are no more than the other executors' stalls explain.
	excused node.Ticks
}

// Ready reports whether a challenger may take a seat.
func (s Standing) Ready() bool { return s.Proved && !s.Behind }

// Lapses reports whether a holder should be challenged.
func (s Standing) Lapses() bool {
	return s.Behind && (s.grace == 0 || s.OverdueTicks >= BehindTicks+s.grace)
}

// Late reports whether a holder may be overtaken.
func (s Standing) Late() bool { return s.Behind && s.OverdueTicks >= LateTicks+s.grace+s.excused }

// Hung reports whether its votes have stopped.
func (s Standing) Hung() bool { return s.Silence >= hungTicks }

// Slow reports whether it is behind with votes that still come.
func (s Standing) Slow() bool { return s.Owes == obligationNames[0] && !s.Hung() }

// Stuck reports whether it is hung, or votes in time and owes something else. Less load would mend neither.
func (s Standing) Stuck() bool { return s.Hung() || s.Behind && !s.Slow() }

// tenure is what this leader has seen of one executor since it was named. It goes with it into a seat.
type tenure struct {
	*wire.Seat
	Standing
	stride stride
	// voted is the last round that it has voted on, and matched the last on which another variant agreed.
	voted, matched uint64
	matchedAt      node.Ticks
	// provesAt is the first round that proves it: an older one shows only that it has begun to replay.
	provesAt  uint64
	omissions [len(obligationNames)]omission
	// omissionAge is that of the oldest of them.
	omissionAge node.Ticks
	// behindAt is the last tick in which it was behind. The time up to then is in its overdue ticks.
	// It had been behind without a break from behindSince.
	behindAt, behindSince node.Ticks
	// reopensAt is the last tick of the opening or the gain that Reopens counts from.
	reopensAt node.Ticks
	pace      pace
	// provedFor is how long it had been proved when this monitor's last term ended.
	provedFor node.Ticks
}

// omission holds the marks of one obligation that have fallen due and are not delivered, ascending.
// Of those older than BehindTicks it keeps only the last.
type omission []mark

// mark is a round or checkpoint, and the time at which it falls due.
type mark struct {
	number uint64
	at     node.Ticks
}

// age follows an obligation through one tick, and returns for how long the oldest mark that it keeps has been due.
func (d *omission) age(delivered, due uint64, now node.Ticks) node.Ticks {
	marks := *d
	if delivered >= due {
		*d = marks[:0]
		return 0
	}
	for len(marks) > 0 && marks[len(marks)-1].number > due {
		marks = marks[:len(marks)-1] // it was due at a gateway that is no longer the one in question
	}
	if len(marks) == 0 || due > marks[len(marks)-1].number {
		marks = append(marks, mark{due, now})
	}
	for len(marks) > 1 && (marks[0].number <= delivered || now-marks[1].at >= BehindTicks) {
		marks = marks[1:]
	}
	*d = marks
	return now - marks[0].at
}

// reckon brings a standing up to date.
func (j *Judge) reckon(t *tenure, owed Obligations) {
	var delivered, due [len(obligationNames)]uint64
	delivered[0], due[0] = t.voted, j.voteDueFrom(t)
	delivered[1], due[1] = owed.Digests(t.Seat)
	delivered[2], due[2] = owed.Audits(t.Seat)
	delivered[3], due[3] = owed.Replies(t.Seat)
	delivered[4], due[4] = owed.Reports(t.Seat)
	// Nothing else of a round is due before its vote.
	if j.state.Checkpoint(delivered[1]+1).GetRound() > t.voted {
		due[1] = delivered[1]
	}
	due[3] = min(due[3], t.voted)
	due[4] = min(due[4], t.voted)

	t.Owes = ""
	t.omissionAge = 0
	var ages [len(obligationNames)]node.Ticks
	for obligation, name := range obligationNames {
		ages[obligation] = t.omissions[obligation].age(delivered[obligation], due[obligation], j.now)
		if obligation == 0 && !t.Started && t.voted < due[0] {
			ages[0] = max(ages[0], t.Silence) // it may have begun in the last term
		}
		t.omissionAge = max(t.omissionAge, ages[obligation])
		if t.omissionAge >= BehindTicks && t.Owes == "" {
			t.Owes = name
		}
	}
	t.Behind = t.Owes != ""
	switch {
	case t.voted < due[0]:
		t.Silence++
	case due[0] > 0: // nothing is due until a round of this term has settled
		t.Silence = 0
	}
	j.followPace(t)
	if t.Behind && j.census.Opening(t.Executor) || t.Reopens && t.GainedAt == j.now {
		t.reopensAt = j.now
	}
	t.Reopens = j.Within(LateTicks, t.reopensAt) && j.census.Hears(t.Executor)
}

func (j *Judge) charge(t *tenure) {
	if !t.Behind {
		if j.now%forgiveEvery == 0 {
			t.OverdueTicks = max(t.OverdueTicks-max(t.OverdueTicks/LateTicks, 1), 0)
		}
		t.behindSince = j.now
		return
	}
	if t.OverdueTicks == 0 || j.now-t.behindAt > LateTicks {
		t.OwingSince = j.now - BehindTicks
	}
	// One lapse that lasts has no excuse, unless it comes from opening a store.
	t.excused = 0
	if j.now-t.behindSince < LateTicks-BehindTicks && t.Silence < LateTicks || t.Reopens {
		t.excused = stallFactor * j.usualStalls(t)
	}
	t.OverdueTicks = min(t.OverdueTicks+min(j.now-t.behindAt, BehindTicks), LateTicks+t.grace+t.excused)
	t.behindAt = j.now
	// A challenger brings overdue ticks into its seat, or a liar could catch up at the last
	// moment and then have a fresh 2 s. It brings only half, since an honest one starts cold.
	if !slices.Contains(j.holders(), t) {
		t.OverdueTicks = min(t.OverdueTicks, LateTicks/2)
	}
}

func (t *tenure) bear(strain Strain) {
	t.grace = 0
	if strain.Waits && t.Silence < hungTicks {
		t.grace = graceTicks
	}
	t.Drag -= t.Drag / time.Duration(dragTicks)
	if strain.Waits {
		t.Drag += t.omissionAge.Duration() / time.Duration(dragTicks)
	}
}

// Standing returns that of a committed holder or challenger, and a blank one for any other.
func (j *Judge) Standing(seat *wire.Seat) Standing {
	t := j.tenureOf(seat)
	if t == nil {
		return Standing{Since: j.now}
	}
	return t.Standing
}

func (j *Judge) tenureOf(seat *wire.Seat) *tenure {
	i := slices.IndexFunc(j.tenures, func(t *tenure) bool { return t != nil && t.Seat == seat })
	if i < 0 {
		return nil
	}
	return j.tenures[i]
}

// holders returns the tenures of the three seats, with nil for a vacant one.
func (j *Judge) holders() []*tenure { return j.tenures[:wire.SeatCount] }

// Seated counts the seats that are not vacant.
func (j *Judge) Seated() (n int) {
	for _, t := range j.holders() {
		if t != nil {
			n++
		}
	}
	return n
}

// Voting counts the holders that are not behind, and whose votes on fresh rounds are arriving and matching.
// Fresh rounds are those that the cell is answering, however long these have queued.
func (j *Judge) Voting() (n uint32) {
	for _, t := range j.holders() {
		if t == nil || !t.Ready() {
			continue
		}
		arriving := j.votes.stall(mark{t.matched, t.matchedAt}, j.now) <= BehindTicks
		fresh := j.votes.backlogAfter(t.matched, j.now).Age <= j.Unsettled().Age+BehindTicks
		if arriving && fresh {
			n++
		}
	}
	return n
}

// followPlaces makes the tenures match the committed places.
func (j *Judge) followPlaces() {
	tenures := make([]*tenure, len(j.state.Seats))
	for i, seat := range j.state.Seats {
		tenures[i] = j.tenureOf(seat)
		if tenures[i] == nil && !seat.Empty() {
			tenures[i] = &tenure{
				Seat: seat, Standing: Standing{Since: j.now},
				voted: seat.AfterRound, provesAt: max(j.votes.settled.number, j.votes.afterLeap), behindAt: j.now - BehindTicks, behindSince: j.now,
			}
			j.resume(tenures[i])
			// A challenger sheds no overdue ticks by beginning again.
			if i < len(j.tenures) && j.tenures[i] != nil && j.tenures[i].Executor == seat.Executor {
				tenures[i].OverdueTicks = j.tenures[i].OverdueTicks
			}
		}
	}
	j.tenures = tenures
	j.followServed()
}
