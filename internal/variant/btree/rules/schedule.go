package rules

import (
	"slices"
	"sync"

	"ledgerline/internal/variant/btree/prefetch"
	"ledgerline/meta"
)

// maxReplyUnits is more retry units than the reply to any write takes.
const maxReplyUnits = 32

// A schedule runs a round's writes by the directories that they touch. It cuts the round into stretches
// between the writes that must run by themselves. In a stretch each directory belongs to one lane, and the
// lanes run their writes side by side. Then every write takes its turn, in order: those that ran ahead only
// free retry records, pay their bill and leave their reply, and the others run. From the first of those that touches a directory,
// all later writes there wait for their turn too. So two writes change places only if they commute.
type schedule struct {
	// clerk runs what happens in turn.
	clerk *task
	lanes []*lane
	// minAhead is the fewest writes of a stretch that must be expected to run ahead, for the lanes to be woken.
	minAhead int

	// These are for the round in hand. Write p has the number base + p.
	writes  []meta.Call
	stocks  []stock
	base    uint64
	tickets []ticket

	// These are for the stretch in hand. A directory whose writes wait for their turn has the lane nil.
	laneOf    map[uint64]*lane
	nextLane  int
	usedSlots map[retrySlot]bool
	// unanswered has the highest Unanswered of each session so far. A later write with a lower ID may be stale by its turn.
	unanswered map[uint64]uint64
}

type lane struct {
	task      *task
	positions []int
	err       error
}

type retrySlot struct {
	session uint64
	slot    uint16
}

// A ticket follows a write through its round.
type ticket struct {
	declaration
	// reply is nil until the write has run.
	reply []byte
	bill  bill
	// trail is set only for a write that has run ahead.
	trail []byte
}

func (s *schedule) run(writes []meta.Call, stocks []stock, base uint64) {
	s.writes = writes
	s.stocks = stocks
	s.base = base
	s.tickets = append(s.tickets[:0], make([]ticket, len(writes))...)
	for first := 0; first < len(writes); {
		end, isWorthSharing := s.foreseeStretch(first)
		if isWorthSharing {
			s.declareAll(first, end)
			end = s.assign(first, end)
			s.inLanes(s.runAhead)
		}
		s.takeTurns(first, end)
		first = end
	}
	s.writes = nil
	s.stocks = nil
}

// foreseeStretch goes by the declarations of the plan, which may be out of date. That costs only
// speed, since it is always right to leave a write to its turn.
func (s *schedule) foreseeStretch(first int) (end int, isWorthSharing bool) {
	var paces [byItself + 1]int
	repeats := 0
	for end = first; end < len(s.writes) && paces[byItself] == 0; end++ {
		paces[s.stocks[end].pace]++
		if end > first && s.stocks[end].directory == s.stocks[end-1].directory {
			repeats++
		}
	}
	// Each write that waits for its turn holds back others, and costs a second declaration for nothing.
	// A deposit that fills one directory after another would leave most of its writes to one lane.
	isSpread := paces[ahead] >= 8*paces[inTurn] && repeats < paces[ahead]/2
	return end, paces[ahead] >= s.minAhead && (isSpread || s.minAhead == 1)
}

// inLanes has every lane do some work at once.
func (s *schedule) inLanes(work func(index int, l *lane)) {
	attempt := func(index int) {
		defer catch(&s.lanes[index].err)
		work(index, s.lanes[index])
	}
	desk := &s.clerk.machine.desk
	desk.isShared = true
	var running sync.WaitGroup
	for index := 1; index < len(s.lanes); index++ {
		running.Go(func() { attempt(index) })
	}
	attempt(0)
	running.Wait()
	desk.isShared = false
	for _, l := range s.lanes {
		if l.err != nil {
			panic(failure{l.err})
		}
	}
}

func (s *schedule) begin(t *task, position int) {
	t.begin(&s.writes[position], &s.stocks[position])
	t.position = uint32(position)
	t.number = s.base + uint64(position)
}

// declareAll has some writes say what they touch in the state before the first of them.
func (s *schedule) declareAll(first, end int) {
	s.inLanes(func(index int, l *lane) {
		t := l.task
		share := (end - first + len(s.lanes) - 1) / len(s.lanes)
		for position := first + index*share; position < min(first+(index+1)*share, end); position++ {
			s.begin(t, position)
			declared := declare(t)
			// It must be admitted even if every earlier write of the stretch adds a long retry record.
			worst := int64(position-first) * maxReplyUnits
			hasRoom := !isRetried(t.Call) || t.headroom(retryQuota) > worst
			refusal, terms := t.screen(t.session(t.Session))
			if !hasRoom || refusal != nil || terms == continuing {
				declared.pace = max(declared.pace, inTurn)
			}
			s.tickets[position].declaration = declared
		}
	})
}

// assign gives writes to the lanes. It ends the stretch early at a write that must run by itself after all.
func (s *schedule) assign(first, end int) (actualEnd int) {
	s.laneOf = make(map[uint64]*lane, end-first)
	s.usedSlots = make(map[retrySlot]bool, end-first)
	s.unanswered = map[uint64]uint64{}
	for position := first; position < end; position++ {
		declared := s.tickets[position].declaration
		if declared.pace == byItself {
			return position + 1
		}
		write := &s.writes[position]
		slot := retrySlot{write.Session, slotOf(write)}
		var chosen *lane
		if declared.pace == ahead && !s.usedSlots[slot] && write.ID >= s.unanswered[write.Session] {
			chosen = s.chooseLane(declared.directories)
		}
		if chosen != nil {
			chosen.positions = append(chosen.positions, position)
		}
		if isRetried(write) {
			s.usedSlots[slot] = true
		}
		if write.Unanswered > s.unanswered[write.Session] {
			s.unanswered[write.Session] = write.Unanswered
		}
		for _, directory := range declared.directories {
			if directory != 0 {
				s.laneOf[directory] = chosen
			}
		}
	}
	return end
}

// chooseLane returns the lane of some directories, or nil if they have different ones or one has none any more.
func (s *schedule) chooseLane(directories [2]uint64) *lane {
	var chosen *lane
	for _, directory := range directories {
		taken, isKnown := s.laneOf[directory]
		if !isKnown {
			continue
		}
		if taken == nil || chosen != nil && chosen != taken {
			return nil
		}
		chosen = taken
	}
	if chosen == nil {
		s.nextLane = (s.nextLane + 1) % len(s.lanes)
		chosen = s.lanes[s.nextLane]
	}
	return chosen
}

func (s *schedule) runAhead(_ int, l *lane) {
	t := l.task
	t.reply = t.reply[:0]
	t.trail = t.trail[:0]
	for _, position := range l.positions {
		s.begin(t, position)
		start, trailStart := len(t.reply), len(t.trail)
		t.perform()
		s.tickets[position].trail = t.trail[trailStart:]
		s.tickets[position].reply = t.reply[start:]
		s.tickets[position].bill = t.bill
		s.tickets[position].bill.rises = slices.Clone(t.bill.rises)
	}
	l.positions = l.positions[:0]
}

func (s *schedule) takeTurns(first, end int) {
	m := s.clerk.machine
	announce := func(i int, t *touch) {
		position := first + i
		if position+1 < end {
			prefetch.Value(&s.writes[position+1])
			prefetch.Value(&s.stocks[position+1])
		}
		s.stocks[position].warm(&m.atlas)
		m.ledger.announceWrite(t, &s.writes[position], &s.stocks[position], s.base+uint64(position))
		m.desk.warmBacklinks(&s.writes[position], t.inode)
	}
	m.ledger.inTurns(end-first, announce, func(i int) { s.takeTurn(first + i) })
}

func (s *schedule) takeTurn(position int) {
	t := s.clerk
	s.begin(t, position)
	done := &s.tickets[position]
	terms := asUsual
	if done.reply == nil {
		var refusal []byte
		refusal, terms = t.admit()
		if refusal != nil {
			t.machine.report.answer(refusal)
			return
		}
		t.reply = t.reply[:0]
		t.perform()
		done.reply = t.reply
		done.bill = t.bill
	} else {
		t.freeRetries()
		t.trail = t.trail.raw(done.trail)
	}
	t.pay(&done.bill)
	if t.keepsAnswer(meta.Code(done.reply[0]), terms) {
		kept := retry{slot: slotOf(t.Call), id: t.ID, leaseTime: t.leaseTime, reply: done.reply}
		if terms == continuing {
			t.machine.report.noteContinued(t.ledger, retrySlot{t.Session, kept.slot})
			t.ledger.putRetry(t.Session, kept)
		} else {
			replaces := t.ledger.putRetry(t.Session, kept)
			t.machine.report.putRetry(t.Session, kept, replaces)
		}
	}
	t.machine.report.answer(done.reply)
}
