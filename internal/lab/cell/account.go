package cell

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

const (
	// RestoreLimit is the time that P5 allows.
	RestoreLimit = 5 * time.Second
	// Never is a time that did not end: 1e9 ms, as reports write infinity.
	Never = 1e9 * time.Millisecond

	harmlessPause = 300 * time.Millisecond
	// firstOmission is how far behind an executor may be without owing anything.
	firstOmission = 500 * time.Millisecond
	// wallSlack is less than any step that a fault gives a clock.
	wallSlack = 500 * time.Millisecond
	// aftermath is how long after its end a fault still explains an ejection.
	aftermath = 5 * time.Second
)

// Incident is a fault that was done. Its ID is its place in Account.Incidents.
type Incident struct {
	Fault
	// Victim is the node as it was then, unless the fault had many.
	Victim Node
	// Residents are the nodes of the machines that it struck as a whole.
	Residents []Node
	// Effect is zero until the fault has had one, and Ended while it lasts.
	Began, Effect, Ended time.Time
	// Restore is the time from its first effect to three-way voting, or 0 if it
	// did not disturb the voting. If it costs a variant its seat, the three must be of other variants.
	Restore time.Duration
}

// Ejection is one that the cell's status listed.
type Ejection struct {
	client.Ejection
	// Seen is when the status first listed it, and Restored when the status
	// next showed three seats voting, and that lasted.
	Seen, Restored time.Time
	// False says that the node had no fault, or only a pause of up to 300 ms.
	False bool

	// leaderless are the times before it in which the cell could eject nobody.
	leaderless []outage
}

// Account is what was done to a cell, and what the cell did about it.
type Account struct {
	Incidents []Incident
	// Skipped are the faults that found no victim.
	Skipped        []Fault
	Ejections      []Ejection
	FalseEjections int
	// Restore is the worst of the incidents'; it may be Never.
	Restore time.Duration
	// Violations are false ejections, honest nodes judged to have lied, jumps of wall
	// time, and seats shared by one variant or held by a quarantined one.
	Violations []string
	// SlowRestores are the faults and ejections after which P5 was missed. They are broken
	// promises if a standby was there to take the seat.
	SlowRestores []string
	// LongOutages describe each time without three votes that was longer than
	// RestoreLimit, with the faults that were at work in it.
	LongOutages []string
	// ShortPool describes the first time that a seat was empty, or an executor down or rebuilding.
	ShortPool string
}

// Account returns the account so far.
func (c *Cell) Account() Account {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.book.account(time.Now())
}

// book records faults and statuses as they come. It does no I/O.
type book struct {
	// foreignClock says that the statuses are timed by a clock that may differ from the cell's.
	foreignClock bool
	// excused says that no ejection is to be judged.
	excused   bool
	incidents []*Incident
	skipped   []Fault

	started bool
	// round is the furthest that a status has shown, and wallTime its stamp.
	round    uint64
	wallTime time.Time
	timeLost bool   // a jump of wall time has been recorded
	serial   uint64 // of the latest ejection seen
	// serials are those of the latest ejections seen in the other cells.
	serials   map[string]uint64
	ejections []Ejection
	outages   []outage
	// seatings has an entry for each change of the variants that hold seats, or of their voting.
	seatings []seating
	variants []string
	// leaderless are the times in which every status showed no leader. While
	// lacksLeader is set, the last of them goes on.
	leaderless  []outage
	lacksLeader bool
	violations  []string
	shortPool   string
}

// outage is a time with fewer than three seats voting. Its end is zero while it lasts.
type outage struct{ from, to time.Time }

// seating is what the statuses showed from some time on.
type seating struct {
	from     time.Time
	variants []string
	threeWay bool
}

func (b *book) begin(now time.Time, f Fault, victim Node) *Incident {
	f.ID = len(b.incidents)
	in := &Incident{Fault: f, Victim: victim, Began: now}
	b.incidents = append(b.incidents, in)
	return in
}

func (b *book) tookEffect(incident int, node string, at time.Time) {
	if in := b.incidents[incident]; in.Effect.IsZero() && (in.Node == "" || in.Node == node) {
		in.Effect = at
	}
}

// strikes reports whether in was done to a node, alone or with its machine.
func (in *Incident) strikes(node string) bool {
	return in.Node == node || slices.ContainsFunc(in.Residents, func(n Node) bool { return n.ID == node })
}

func (b *book) afflicted(n Node) bool {
	return slices.ContainsFunc(b.incidents, func(in *Incident) bool { return in.strikes(n.ID) && in.Ended.IsZero() })
}

// see takes in the answer to one poll, and returns the first cell's ejections that are new in it.
func (b *book) see(s Sighting) []Ejection {
	if len(s.Cells) == 0 {
		b.observeVoting(s.At, false)
		b.observeLeader(s.At, false)
		return nil
	}
	for _, other := range s.Cells[1:] {
		if other.Error == "" {
			b.observeOther(s.At, other)
		}
	}
	return b.observe(s.At, s.Cells[0])
}

// observe takes in a status, and returns the ejections that are new in it.
func (b *book) observe(now time.Time, s Status) []Ejection {
	known := len(b.ejections)
	b.observeLeader(now, !s.Stale)
	for _, e := range s.Ejections {
		// Those in the first status are from before the watching began.
		if e.Serial > b.serial && b.started {
			b.ejections = append(b.ejections, Ejection{Ejection: e, Seen: now, leaderless: slices.Clone(b.leaderless)})
		}
		b.serial = max(b.serial, e.Serial)
	}
	b.started = true
	b.observeSeats(now, s)
	b.observePool(now, s)
	b.observeTime(now, s)
	b.observeVoting(now, s.Voting == 3)
	return b.ejections[known:]
}

// observeOther takes in the ejections of a cell to which no faults are done.
func (b *book) observeOther(now time.Time, s Status) {
	if b.serials == nil {
		b.serials = map[string]uint64{}
	}
	serial, started := b.serials[s.Name]
	for _, e := range s.Ejections {
		if e.Serial > serial && started {
			e.Node = s.Name + "/" + e.Node
			b.ejections = append(b.ejections, Ejection{Ejection: e, Seen: now})
		}
		serial = max(serial, e.Serial)
	}
	b.serials[s.Name] = serial
}

func (b *book) observeSeats(now time.Time, s Status) {
	holder := map[string]string{}
	for _, n := range s.With("active") {
		if other, taken := holder[n.Variant]; taken {
			b.violate("%s and %s, both of variant %s, held seats at once", other, n.ID, n.Variant)
		}
		if n.Variant == s.Quarantined {
			b.violate("%s held a seat while its variant %s was in quarantine", n.ID, n.Variant)
		}
		holder[n.Variant] = n.ID
	}
	if len(b.variants) == 0 {
		b.variants = s.Variants()
	}
	next := seating{from: now, variants: slices.Sorted(maps.Keys(holder)), threeWay: s.Voting == 3}
	last := len(b.seatings) - 1
	if last < 0 || b.seatings[last].threeWay != next.threeWay || !slices.Equal(b.seatings[last].variants, next.variants) {
		b.seatings = append(b.seatings, next)
	}
}

// timeToOust returns how long after a fault's effect three other variants voted. It
// is 0 if the fault's variant had no seat then, or if the cell has no three others.
func (b *book) timeToOust(in *Incident, now time.Time) time.Duration {
	if !in.costsVariantItsSeat() || in.Effect.IsZero() || len(b.variants) <= 3 {
		return 0
	}
	after := slices.IndexFunc(b.seatings, func(s seating) bool { return s.from.After(in.Effect) })
	if after < 0 {
		after = len(b.seatings)
	}
	if after == 0 || !slices.Contains(b.seatings[after-1].variants, in.Variant) {
		return 0
	}
	for _, s := range b.seatings[after:] {
		if s.threeWay && !slices.Contains(s.variants, in.Variant) {
			return span(in.Effect, b.lasting(in.Effect, s.from, now), now)
		}
	}
	return span(in.Effect, time.Time{}, now)
}

func (b *book) observePool(now time.Time, s Status) {
	missing := func(n Node) bool { return n.Kind == "executor" && n.Role != "active" && n.Role != "standby" }
	if b.shortPool == "" && !s.Stale && (len(s.With("active")) < 3 || slices.ContainsFunc(s.Nodes, missing)) {
		b.shortPool = fmt.Sprintf("at %s: %v", now.Format("15:04:05.000"), s)
	}
}

// observeTime demands that wall time never goes back, and never ahead of the true
// time. That is known only with a clock that agrees with the cell's.
func (b *book) observeTime(now time.Time, s Status) {
	if b.timeLost || s.Round <= b.round || s.WallTime.IsZero() {
		return
	}
	switch ahead := s.WallTime.Sub(now); {
	case s.WallTime.Before(b.wallTime):
		b.violate("wall time went back by %v between rounds %d and %d", b.wallTime.Sub(s.WallTime), b.round, s.Round)
		b.timeLost = true
	case ahead > wallSlack && !b.foreignClock && !b.twoClocksWereWrong():
		b.violate("wall time was %v ahead of the true time in round %d", ahead, s.Round)
		b.timeLost = true
	}
	b.round = s.Round
	b.wallTime = s.WallTime
}

// twoClocksWereWrong reports whether the clocks of two monitors were ever wrong
// at once, which is more than a cell withstands.
func (b *book) twoClocksWereWrong() bool {
	for i, later := range b.incidents {
		wrong := later.monitorsWithWrongClocks()
		for _, earlier := range b.incidents[:i] {
			if earlier.Ended.IsZero() || earlier.Ended.After(later.Began) {
				wrong = append(wrong, earlier.monitorsWithWrongClocks()...)
			}
		}
		slices.Sort(wrong)
		if len(slices.Compact(wrong)) > 1 {
			return true
		}
	}
	return false
}

func (in *Incident) monitorsWithWrongClocks() (ids []string) {
	for _, n := range append([]Node{in.Victim}, in.Residents...) {
		if n.Kind == "monitor" && (in.Kind == fault.ClockStep || in.Kind == fault.ClockRate) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// violate records a violation once, however many statuses show it.
func (b *book) violate(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(b.violations, text) {
		b.violations = append(b.violations, text)
	}
}

func (b *book) observeLeader(now time.Time, led bool) {
	switch {
	case led:
	case b.lacksLeader:
		b.leaderless[len(b.leaderless)-1].to = now
	default:
		b.leaderless = append(b.leaderless, outage{from: now, to: now})
	}
	b.lacksLeader = !led
}

// ledSince returns for how long the cell had a leader between some time and e.
func (e *Ejection) ledSince(since time.Time) time.Duration {
	led := e.Seen.Sub(since)
	for _, o := range e.leaderless {
		led -= max(min(o.to.Sub(o.from), o.to.Sub(since)), 0)
	}
	return led
}

func (b *book) observeVoting(now time.Time, threeWay bool) {
	last := len(b.outages) - 1
	switch inOutage := last >= 0 && b.outages[last].to.IsZero(); {
	case !threeWay && !inOutage:
		b.outages = append(b.outages, outage{from: now})
	case threeWay && inOutage:
		b.outages[last].to = now
	}
	for i := range b.ejections {
		if e := &b.ejections[i]; threeWay && e.Restored.IsZero() {
			e.Restored = now
		}
	}
}

// lasting takes a time at which three seats voted again after some trouble was noticed. It returns the first from then on
// after which that lasted, or zero. An outage that follows a further fault is that fault's.
func (b *book) lasting(noticed, restored, now time.Time) time.Time {
	var lapsed time.Duration
	for _, o := range b.outages {
		if restored.IsZero() || o.from.Before(restored) {
			continue
		}
		if b.faultBetween(noticed, o.from) || b.findingBetween(restored, o.from.Add(firstOmission)) { // an ejection may be listed a moment later
			break
		}
		held := o.from.Sub(restored) - lapsed
		lapsed += cmp.Or(o.to, now).Sub(o.from)
		if !wire.Lasted(held, lapsed) {
			restored = o.to
			lapsed = 0
		}
	}
	return restored
}

func (b *book) faultBetween(from, to time.Time) bool {
	return slices.ContainsFunc(b.incidents, func(in *Incident) bool { return between(from, in.Began, to) || between(from, in.Effect, to) })
}

// findingBetween reports whether a seat was lost to a death or a lie, which one lasting fault can cause again and again.
func (b *book) findingBetween(from, to time.Time) bool {
	return slices.ContainsFunc(b.ejections, func(e Ejection) bool { return e.WasSeated && e.Reason != "late" && between(from, e.Seen, to) })
}

func between(from, t, to time.Time) bool { return t.After(from) && !t.After(to) }

// explains reports whether in was done to e's node, not long before.
func (in *Incident) explains(e *Ejection) bool {
	victim := in.strikes(e.Node) || in.Node == "" && (in.Target == EveryMachine || in.Variant == e.Variant)
	// Damage to the data outlasts the process, and may wait for the audit.
	damaged := (in.Kind == fault.CorruptState || in.Kind == Scribble) && e.Rebuilt
	// A death, or the loss of a store, is still one when the cell next has a leader to hear of it.
	lasting := e.Reason == "dead" && in.kills() || (e.Reason == "late" || e.Reason == "silent") && in.losesStore()
	unheard := lasting && e.ledSince(in.Ended) <= aftermath
	recent := in.Ended.IsZero() || e.Seen.Sub(in.Ended) <= aftermath || damaged || unheard
	return victim && recent && in.Began.Before(e.Seen) && !in.harmless()
}

func (b *book) account(now time.Time) Account {
	a := Account{Skipped: slices.Clone(b.skipped), Ejections: slices.Clone(b.ejections), Violations: slices.Clone(b.violations)}
	a.ShortPool = b.shortPool
	for _, in := range b.incidents {
		a.Incidents = append(a.Incidents, *in)
	}
	for i := range a.Ejections {
		e := &a.Ejections[i]
		e.Restored = b.lasting(e.Seen, e.Restored, now)
		if !b.excused && e.Reason != "operator" {
			a.judge(e)
		}
		if took := span(e.Seen, e.Restored, now); e.WasSeated {
			a.Restore = max(a.Restore, took)
			if took > RestoreLimit {
				a.SlowRestores = append(a.SlowRestores, fmt.Sprintf("P5: three-way voting was missing for %s after the ejection of %s", describe(took), e.Node))
			}
		}
	}
	for _, o := range b.outages {
		if span(o.from, o.to, now) > RestoreLimit {
			a.LongOutages = append(a.LongOutages, a.explain(o, now))
		}
		if in := a.lastBefore(o.from, func(in *Incident) bool { return in.Ended.IsZero() || o.from.Sub(in.Ended) <= aftermath }); in != nil && in.Restore == 0 {
			in.Restore = span(in.onset(o.from), b.lasting(o.from, o.to, now), now)
		}
	}
	for i := range a.Incidents {
		in := &a.Incidents[i]
		if in.mustEject() && in.Victim.Role == "active" && in.Ended.IsZero() && !in.Effect.IsZero() && in.Restore == 0 {
			in.Restore = span(in.Effect, time.Time{}, now)
		}
		in.Restore = max(in.Restore, b.timeToOust(in, now))
		a.Restore = max(a.Restore, in.Restore)
	}
	for i := range a.Ejections {
		a.charge(&a.Ejections[i], now)
	}
	for _, in := range a.Incidents {
		if in.Restore > RestoreLimit+in.stopsVotingFor() {
			a.SlowRestores = append(a.SlowRestores, fmt.Sprintf("P5: three honest votes were missing for %s after %v", describe(in.Restore), in.Fault))
		}
	}
	return a
}

// explain lists the faults that overlap an outage, each with its start counted from the outage's.
func (a *Account) explain(o outage, now time.Time) string {
	text := fmt.Sprintf("from %s, three-way voting was missing for %s", o.from.Format("15:04:05.000"), describe(span(o.from, o.to, now)))
	for _, in := range a.Incidents {
		before := !in.Ended.IsZero() && in.Ended.Before(o.from)
		after := !o.to.IsZero() && in.Began.After(o.to)
		if !before && !after {
			text += fmt.Sprintf("; at %+.1fs, %v", in.Began.Sub(o.from).Seconds(), in.Fault)
		}
	}
	return text
}

// isDeferredRebuild reports whether e completes an earlier ejection, which was judged in its time.
// An outvoted executor may keep its data until its witnesses have been borne out.
func (a *Account) isDeferredRebuild(e *Ejection) bool {
	deferred := false
	for _, earlier := range a.Ejections {
		if earlier.Serial < e.Serial && earlier.Node == e.Node {
			deferred = !earlier.Rebuilt && (deferred || earlier.Reason == e.Reason && earlier.Detail == e.Detail)
		}
	}
	return deferred && e.Reason == "wrong" && e.Rebuilt
}

// judge decides whether an ejection was deserved.
func (a *Account) judge(e *Ejection) {
	if a.isDeferredRebuild(e) {
		return
	}
	explained := slices.ContainsFunc(a.Incidents, func(in Incident) bool { return in.explains(e) })
	lied := slices.ContainsFunc(a.Incidents, func(in Incident) bool { return in.explains(e) && in.dishonest() })
	what := fmt.Sprintf("%s was ejected as %s at %s (%s)", e.Node, e.Reason, e.Seen.Format("15:04:05.000"), e.Detail)
	switch {
	case !explained:
		e.False = true
		a.FalseEjections++
		a.Violations = append(a.Violations, "false ejection: "+what)
	case !lied && (e.Reason == "wrong" || e.Reason == "early"):
		a.Violations = append(a.Violations, "an honest executor was blamed: "+what)
	}
}

// charge adds the time that a seat was empty to the fault that emptied it. A
// fault to every copy of a variant has no one start to count from.
func (a *Account) charge(e *Ejection, now time.Time) {
	in := a.lastBefore(e.Seen, func(in *Incident) bool { return in.Node == e.Node && in.explains(e) })
	if in != nil && e.WasSeated {
		in.Restore = max(in.Restore, span(in.onset(e.Seen), e.Restored, now))
		a.Restore = max(a.Restore, in.Restore)
	}
}

// onset is when a fault began to disturb the voting, which was noticed at some
// time. An altered record disturbs nothing until it is read or audited, nor
// does a fault on a standby until that is seated.
func (in *Incident) onset(noticed time.Time) time.Time {
	if in.Kind == fault.CorruptState || !in.mustEject() && noticed.Sub(in.Effect) > aftermath {
		return noticed
	}
	return in.Effect
}

// lastBefore returns the fitting incident that last took effect before a time.
func (a *Account) lastBefore(t time.Time, fits func(*Incident) bool) (last *Incident) {
	for i := range a.Incidents {
		in := &a.Incidents[i]
		if !in.Effect.IsZero() && in.Effect.Before(t) && fits(in) && (last == nil || in.Effect.After(last.Effect)) {
			last = in
		}
	}
	return last
}

// span is the length of a time that may not have ended. One that has outlasted
// its limit is taken never to.
func span(from, to, now time.Time) time.Duration {
	switch {
	case !to.IsZero():
		return to.Sub(from)
	case now.Sub(from) > RestoreLimit:
		return Never
	}
	return now.Sub(from)
}

func describe(d time.Duration) string {
	if d == Never {
		return "good"
	}
	return d.Round(time.Millisecond).String()
}
