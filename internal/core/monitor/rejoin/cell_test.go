package rejoin

import (
	"fmt"
	"math/bits"
)

// This file is the model: the real Gate, Roster, Starts and Stints, driven as package monitor
// drives them, over a small Raft.
//
// A request and its answer are one move, and no move is ever forced. So every partition,
// pause and loss of messages is covered. What a leader or candidate has counted stays with
// it, and it may act on that at any later time, which covers answers that are slow.

const (
	maxEntries = 10
	maxBackups = 2
	// forgetful is the monitor whose disk may be rolled back.
	forgetful   ID   = 1
	genesisTerm Term = 1
)

type kind uint8

const (
	election kind = iota
	write
	membership
)

type entry struct {
	term   uint8
	kind   kind
	change Change
}

// log is zero beyond its length, so that equal logs compare equal.
type log struct {
	entries [maxEntries]entry
	length  uint8
}

func (l *log) add(e entry) {
	l.entries[l.length] = e
	l.length++
}

func (l *log) cut(length uint8) {
	clear(l.entries[length:])
	l.length = length
}

func (l *log) last() Position {
	if l.length == 0 {
		return Position{genesisTerm, GenesisIndex}
	}
	return Position{Term(l.entries[l.length-1].term), GenesisIndex + Index(l.length)}
}

// shared counts the entries with which both logs begin.
func (l *log) shared(other *log) (n uint8) {
	for n < min(l.length, other.length) && l.entries[n] == other.entries[n] {
		n++
	}
	return n
}

// disk is what outlasts an instance.
type disk struct {
	log       log
	committed uint8
	vote      ID
	term      Term
	refilling bool
}

var emptyDisk = disk{term: genesisTerm, refilling: true}

type role uint8

const (
	follower role = iota
	candidate
	leader
)

type monitor struct {
	disk
	role role
	// unsaved says that a leader's last entry is not yet on its disk, although it may have been sent.
	unsaved bool
	// votes has a bit for each monitor, and matched what each has acknowledged.
	votes   uint8
	matched [MaxMonitors + 1]uint8

	id       ID
	instance Nonce
	gate     Gate
	starts   Starts
	// stints is zero unless the model has a twin.
	stints Stints
	// note is zero if the warden has none.
	note Note
}

func (m *monitor) folder() Folder {
	saved := m.log
	if m.unsaved {
		saved.cut(saved.length - 1)
	}
	return Folder{Term: m.term, Vote: m.vote, Last: saved.last()}
}

func (m *monitor) save() {
	m.unsaved = false
	m.note = m.gate.Saved(m.folder())
	m.refilling = m.refilling && !m.gate.Settled()
}

func (m *monitor) roster() (r Roster) {
	for i, e := range m.log.entries[:m.log.length] {
		if e.kind == membership {
			r = Roster{Last: e.change, Pending: uint8(i) >= m.committed}
		}
	}
	return r
}

func (m *monitor) standing() Standing {
	s := Standing{Term: m.term, Last: m.log.last(), Roster: m.roster(), Blank: m.disk == emptyDisk, Refilling: m.refilling}
	for _, e := range m.log.entries[:m.log.length] {
		s.Used = s.Used || e.kind != election
	}
	return s
}

func (m *monitor) follow(term Term) {
	if term > m.term {
		m.term = term
		m.vote = Nobody
	}
	m.role = follower
	m.votes = 0
	clear(m.matched[:])
}

func (m *monitor) campaign(term Term) {
	m.follow(term)
	m.role = candidate
	m.vote = m.id
	m.votes = 1 << m.id
	m.save()
}

// startOver leaves the campaign that follows to a move of its own.
func (m *monitor) startOver() {
	if m.role != follower {
		m.follow(m.term + 1)
		m.save()
	}
}

func (m *monitor) propose(k kind, change Change) {
	m.save()
	m.log.add(entry{term: uint8(m.term), kind: k, change: change})
	m.unsaved = true
}

// hearsStints reports whether a message is heeded. A copy that is outbid takes no part until it restarts.
func (m *monitor) hearsStints(from *monitor) bool {
	m.stints.Learn(from.stints, &m.gate)
	return !m.stints[m.id].Before(from.stints[m.id]) && m.stints.Heeds(from.id, from.stints)
}

// receives reports whether a message of Raft's from a peer gets as far as Raft.
func (m *monitor) receives(from *monitor) bool {
	if !m.hearsStints(from) {
		return false
	}
	if m.starts.Relays() {
		startOver := m.starts.Told(from.id, from.starts.Answered())
		if startOver {
			m.startOver()
		}
	}
	return m.gate.Admitted() && m.gate.Heard(from.id)
}

// counts reports whether a peer's vote or acknowledgement in a term counts.
func (m *monitor) counts(from *monitor, term Term) bool {
	return m.receives(from) && m.term == term && m.gate.Counts(from.id, m.roster())
}

// grants is a monitor's answer to a candidate.
func (m *monitor) grants(c *monitor) bool {
	if !m.receives(c) || !m.gate.Fit(c.log.last()) || c.term < m.term {
		return false
	}
	if c.term > m.term {
		m.follow(c.term)
	}
	granted := (m.vote == Nobody || m.vote == c.id) && !c.log.last().Before(m.log.last())
	if granted {
		m.vote = c.id
	}
	m.save()
	return granted
}

// budget bounds what may still happen. All other moves are unbounded.
type budget struct {
	elections, writes, changes uint8
	// rollbacks counts the restarts of the forgetful monitor, on any disk, and crashes those of the others.
	rollbacks, crashes uint8
	backups            uint8
	// admissions counts the monitors that take an operator's word, or the setting's. The word
	// must be true, so such a model has no backups. Disks are still lost.
	admissions uint8
}

// history is what an observer of the whole cell knows.
type history struct {
	left    budget
	backups [maxBackups]disk
	// chosen has every entry that was ever committed, and chosenIn the term in which it first was.
	chosen   log
	chosenIn [maxEntries]uint8
	// led has a bit for each term that has had a leader.
	led uint64
}

// cell is one state of the model. States share the monitors that a move did not touch.
type cell struct {
	history
	size int
	// monitors has the first copy of each by its ID, and then the successor of one that has moved.
	monitors  [MaxMonitors + 2]*monitor
	violation string
}

func (c *cell) moved() bool { return c.monitors[c.size+1] != nil }

// all returns every copy. The old one of a monitor that has moved runs on, and anybody may meet either.
func (c *cell) all() []*monitor {
	if c.moved() {
		return c.monitors[1 : c.size+2]
	}
	return c.monitors[1 : c.size+1]
}

func newMonitor(id ID, generation Generation, monitors int) *monitor {
	return &monitor{disk: emptyDisk, id: id, instance: 1 + 100*Nonce(generation), gate: NewGate(id, generation, monitors), starts: NewStarts(monitors)}
}

func (m *monitor) generation() Generation { return m.gate.met[m.id] }

// heeds reports whether a peer is the latest copy that this instance has met.
func (m *monitor) heeds(peer *monitor) bool {
	return peer.id != m.id && peer.generation() >= m.gate.met[peer.id]
}

func (m *monitor) meet(peer *monitor) {
	_, succeeds := m.gate.Meet(peer.id, peer.generation())
	if succeeds && m.matched[peer.id] > 0 {
		m.startOver()
	}
}

func (m *monitor) forgets() bool { return m.id == forgetful && m.generation() == 0 }

func (m *monitor) mayStand() bool {
	return m.gate.Admitted() && m.gate.MayStand(m.log.last()) && m.gate.Listed(m.roster())
}

// edit returns a monitor that may be changed.
func (c *cell) edit(id ID) *monitor {
	copied := *c.monitors[id]
	c.monitors[id] = &copied
	return &copied
}

func (c *cell) win(m *monitor) {
	if c.led&(1<<m.term) != 0 {
		c.violation = fmt.Sprintf("term %d has two leaders", m.term)
	}
	c.led |= 1 << m.term
	m.role = leader
	m.votes = 0
	m.propose(election, Change{})
	c.checkLeaders()
}

func (c *cell) checkLeaders() {
	for _, m := range c.all() {
		lacked := m.log.shared(&c.chosen)
		if m.role == leader && lacked < c.chosen.length && Term(c.chosenIn[lacked]) <= m.term {
			c.violation = fmt.Sprintf("a committed entry is lost: m%d leads without entry %d", m.id, lacked+1)
		}
	}
}

// replicate has a leader send a follower its log through a length. The answer may be lost.
func (c *cell) replicate(l, f *monitor, length uint8, answered bool) {
	if !f.receives(l) || f.term > l.term {
		return
	}
	shared := f.log.shared(&l.log)
	if shared < l.matched[f.id] {
		c.violation = fmt.Sprintf("m%d counts on entries that m%d has forgotten", l.id, f.id)
	}
	if !l.gate.Counts(f.id, l.roster()) {
		return
	}
	f.follow(l.term)
	if shared < length {
		f.log = l.log
		f.log.cut(length)
	}
	f.committed = max(f.committed, min(l.committed, length))
	f.save()
	if answered && l.counts(f, f.term) {
		l.matched[f.id] = max(l.matched[f.id], length)
		c.commit(l)
	}
}

func (c *cell) commit(l *monitor) {
	for length := l.log.length; length > l.committed && Term(l.log.entries[length-1].term) == l.term; length-- {
		copies := 0
		if length < l.log.length || !l.unsaved {
			copies++
		}
		for _, matched := range l.matched {
			if matched >= length {
				copies++
			}
		}
		if copies >= majority(c.size) {
			l.committed = length
		}
	}
	if l.log.shared(&c.chosen) < min(l.committed, c.chosen.length) {
		c.violation = fmt.Sprintf("a committed entry is lost: m%d commits another in its place", l.id)
		return
	}
	for c.chosen.length < l.committed {
		c.chosenIn[c.chosen.length] = uint8(l.term)
		c.chosen.add(l.log.entries[c.chosen.length])
	}
	c.checkLeaders()
}

func (c *cell) inquire(asker, peer *monitor) {
	if !peer.hearsStints(asker) {
		return
	}
	var acknowledged Position
	if matched := peer.matched[asker.id]; matched > 0 {
		acknowledged = Position{peer.term, GenesisIndex + Index(matched)}
	}
	startOver := peer.starts.Asked(asker.id, asker.instance, asker.folder().Last, acknowledged)
	if startOver {
		peer.startOver()
	}
	if peer.unsaved {
		peer.save()
		c.commit(peer)
	}
	repeated := asker.gate.Repeats(asker.standing())
	if !asker.hearsStints(peer) {
		return
	}
	asker.gate.Hear(peer.id, peer.standing(), repeated)
	asker.join(asker.gate.Decide(asker.standing()))
}

func (m *monitor) join(through Term, admits bool) {
	if admits {
		m.term = through
		m.vote = m.id
		m.save()
	}
}

// admissions has a monitor that waits take an operator's word, with any one peer gone since it answered.
func (c *cell) admissions(m *monitor, try func(string, func(*cell, *monitor))) {
	if c.left.admissions == 0 || m.gate.Admitted() && m.gate.MayStand(m.log.last()) {
		return
	}
	for gone := Nobody; int(gone) <= c.size; gone++ {
		gate := m.gate
		gate.Forget(gone)
		if gate.Hindrance(m.standing()) != NoHindrance {
			continue
		}
		try("takes an operator's word", func(next *cell, m *monitor) {
			next.left.admissions--
			m.gate = gate
			m.join(m.gate.Waive(m.standing()))
		})
	}
}

// restart ends an instance, and begins the next on another disk if one is given.
func (c *cell) restart(m *monitor, on *disk, wardenStays bool) {
	if m.unsaved {
		m.log.cut(m.log.length - 1)
		m.committed = min(m.committed, m.log.length)
	}
	next := monitor{disk: m.disk, id: m.id, instance: m.instance + 1, gate: NewGate(m.id, m.generation(), c.size), starts: NewStarts(c.size)}
	if on != nil {
		next.disk = *on
	}
	if wardenStays && m.note != (Note{}) {
		next.note = m.note
		vouched := next.gate.Vouch(next.note, next.folder())
		next.refilling = next.refilling || !vouched
	}
	if on == nil || next.note != (Note{}) {
		next.stints = m.stints
	}
	if next.note == (Note{}) && m.stints != (Stints{}) {
		// What is left of the budget serves as the clock.
		next.stints[m.id] = Stint{Rank: uint64(100 - c.left.rollbacks - c.left.crashes)}
	}
	*m = next
}

// move is one thing that happens, to one or two monitors.
type move struct {
	what     string
	by, with ID
}

// moves yields every state that can follow.
func (c *cell) moves(yield func(move, *cell)) {
	for by := ID(1); int(by) <= len(c.all()); by++ {
		alone := func(what string, do func(next *cell, m *monitor)) {
			next := *c
			do(&next, next.edit(by))
			yield(move{what, by, Nobody}, &next)
		}
		c.raftMoves(c.monitors[by], alone)
		c.faults(c.monitors[by], alone)
		c.admissions(c.monitors[by], alone)
		for with := ID(1); int(with) <= len(c.all()); with++ {
			c.dealings(c.monitors[by], c.monitors[with], func(what string, do func(next *cell, m, peer *monitor)) {
				next := *c
				do(&next, next.edit(by), next.edit(with))
				yield(move{what, by, with}, &next)
			})
		}
	}
}

func (c *cell) raftMoves(m *monitor, try func(string, func(*cell, *monitor))) {
	if c.left.elections > 0 && m.mayStand() {
		try("campaigns", func(next *cell, m *monitor) {
			next.left.elections--
			m.campaign(m.term + 1)
		})
	}
	if bits.OnesCount8(m.votes) >= majority(c.size) {
		try("wins", (*cell).win)
	}
	if m.unsaved {
		try("saves", func(next *cell, m *monitor) {
			m.save()
			next.commit(m)
		})
	}
	if m.role != leader || m.committed == 0 || Term(m.log.entries[m.committed-1].term) != m.term {
		return
	}
	if c.left.writes > 0 {
		try("proposes a write", func(next *cell, m *monitor) {
			next.left.writes--
			m.propose(write, Change{})
			next.commit(m)
		})
	}
	change, due := m.roster().Next(m.gate.Met())
	if due && c.left.changes > 0 {
		try("proposes a succession", func(next *cell, m *monitor) {
			next.left.changes--
			m.propose(membership, change)
			next.commit(m)
		})
	}
}

func (c *cell) faults(m *monitor, try func(string, func(*cell, *monitor))) {
	left := func(c *cell) *uint8 {
		if m.forgets() {
			return &c.left.rollbacks
		}
		return &c.left.crashes
	}
	if *left(c) == 0 {
		return
	}
	restart := func(what string, on *disk) {
		for _, wardenStays := range []bool{true, false} {
			try(what, func(next *cell, m *monitor) {
				*left(next)--
				next.restart(m, on, wardenStays)
			})
		}
	}
	restart("restarts", nil)
	if !m.forgets() {
		return
	}
	restart("restarts with an empty disk", &emptyDisk)
	for i := range c.backups {
		if c.backups[i] != (disk{}) {
			restart("restarts from a backup", &c.backups[i])
		}
	}
	// A backup may be taken in any state, so the disk can be rolled back to any.
	if c.left.backups > 0 && !m.unsaved {
		try("is backed up", func(next *cell, m *monitor) {
			next.left.backups--
			next.backups[next.left.backups] = m.disk
		})
	}
}

// gainsByAsking reports whether another answer could allow more than the last. Others need not be explored.
func (c *cell) gainsByAsking(m, peer *monitor) bool {
	last := m.gate.answers[peer.id]
	next := peer.standing()
	repeats := !last.repeated && m.gate.Repeats(m.standing())
	if (c.left.admissions > 0 || c.moved() || m.refilling) && next.Refilling != last.Refilling {
		return true
	}
	if m.refilling && next.Refilling && last.Last.Index == GenesisIndex && next.Last.Index > GenesisIndex {
		return true
	}
	if (c.left.admissions > 0 || c.moved()) && next.Roster != last.Roster {
		return true
	}
	return repeats || next.Last.Before(last.Last) || next.Roster.Last != last.Roster.Last || next.Blank != last.Blank
}

func (s Starts) wouldLearn(from *monitor) bool { return s.Told(from.id, from.starts.Answered()) }

// dealings has two copies meet before they exchange anything.
func (c *cell) dealings(m, peer *monitor, try func(string, func(*cell, *monitor, *monitor))) {
	switch {
	case !m.heeds(peer) || !peer.heeds(m):
	case peer.generation() > m.gate.met[peer.id]:
		try("meets", func(_ *cell, m, peer *monitor) { m.meet(peer) })
	case m.generation() == peer.gate.met[m.id]:
		c.exchanges(m, peer, try)
	}
}

func (c *cell) exchanges(m, peer *monitor, try func(string, func(*cell, *monitor, *monitor))) {
	if !m.gate.Heard(peer.id) || m.gate.Asks(peer.id, m.log.last()) && c.gainsByAsking(m, peer) {
		try("inquires of", (*cell).inquire)
	}
	// A lost answer differs from one that is never used only if it carries instances.
	outcomes := []bool{true}
	if m.starts.Relays() && m.starts.wouldLearn(peer) {
		outcomes = append(outcomes, false)
	}
	for _, answered := range outcomes {
		if m.role == candidate && m.votes&(1<<peer.id) == 0 {
			try("asks the vote of", func(_ *cell, m, peer *monitor) {
				granted := peer.grants(m)
				if granted && answered && m.counts(peer, peer.term) {
					m.votes |= 1 << peer.id
				}
			})
		}
		for length := max(m.log.shared(&peer.log), 1); m.role == leader && length <= m.log.length; length++ {
			try("replicates to", func(next *cell, m, peer *monitor) { next.replicate(m, peer, length, answered) })
		}
	}
}

// inquireOfAll has every monitor ask all that it would.
func (c *cell) inquireOfAll() {
	all := c.monitors[1 : c.size+1]
	for range 3 {
		for _, m := range all {
			for _, peer := range all {
				if peer != m && m.gate.Asks(peer.id, m.log.last()) {
					c.inquire(m, peer)
				}
			}
		}
	}
}

// canElect reports whether the monitors elect a leader without an operator, once all hear each other.
// An old copy has then been stopped. A move is one absence, so with any other fault the cell may wait.
func (c cell) canElect() bool {
	if c.moved() {
		for _, m := range c.all() {
			if m.instance%100 > 1 {
				return true
			}
		}
		successor := c.monitors[c.size+1]
		c.monitors[successor.id] = successor
	}
	var all []*monitor
	for id := ID(1); int(id) <= c.size; id++ {
		all = append(all, c.edit(id))
	}
	for _, m := range all {
		for _, peer := range all {
			m.meet(peer)
		}
	}
	c.inquireOfAll()
	var term Term
	for _, m := range all {
		m.follow(m.term)
		term = max(term, m.term)
	}
	for _, m := range all {
		if !m.mayStand() {
			continue
		}
		standing := *m
		standing.campaign(term + 1)
		votes := 1
		for _, peer := range all {
			voter := *peer
			if peer != m && m.gate.Counts(peer.id, m.roster()) && voter.grants(&standing) {
				votes++
			}
		}
		if votes >= majority(c.size) {
			return true
		}
	}
	return false
}
