package rules

import (
	"encoding/binary"
	"errors"
	"strings"

	"ledgerline/internal/variant/btree/prefetch"
	"ledgerline/internal/variant/btree/store"
	"ledgerline/meta"
)

// A surveyor begins a plan. Nearly every call has a path that leads straight down, and needs its route and one to
// three records. One by one, each would wait for twenty cache misses in a row, and change runners for its read.
// The surveyor takes each step for a batch of paths before the next, in loops so short that their loads are in
// flight together, and makes all the reads at the end. What it cannot do so, it leaves to the declarations.
type surveyor struct {
	task  task
	leads []lead
	// keys are those that the leads want next, each with its lead in owners.
	keys   [][]byte
	owners []*lead
	hints  []store.Hint
	// queries are for the records that memory lacks, and each is wanted by the call with its number in askers.
	queries []store.Query
	askers  []int
	batch   []*store.Query
}

// A lead is a path that is being followed.
type lead struct {
	call      int
	at        uint64
	wholePath string
	// The descent's path is all but the last component, and near is the beginning of that whose route is sought.
	descent
	near   string
	hash   uint64
	places *[2]routePlace
	// name is that of the step in hand.
	name string
	// isSeeking says that the atlas may still have a route for it.
	isSeeking bool
	// wantsSubdirectory says that the name is likely not to be a file's, and wantsParent that its directory will change.
	wantsSubdirectory, wantsParent bool
	// lacksEntry says that the last record which it wanted is known not to exist.
	lacksEntry bool
	// isBroken says that the descent has ended at a name which is known to be no subdirectory.
	isBroken bool
}

func (l *lead) start() uint64 { return max(l.at, meta.Root) }

var errNeedsDisk = errors.New("a route needs the disk")

func newSurveyor(m *Machine) *surveyor {
	giveUp := func([]*store.Query) { panic(failure{errNeedsDisk}) }
	return &surveyor{task: task{machine: m, ledger: m.ledger, stage: preparing, fetch: giveUp}}
}

// survey clears the stocks of an errand and begins to fill them. It returns how many queries it put to the store.
func (m *Machine) survey(e *errand) (fetches int, err error) {
	s := m.surveyors.Get().(*surveyor)
	s.task.moment = e.moment
	s.task.arena = e.plan.arena
	for index := range e.plan.stocks {
		if !e.fills(index) {
			continue
		}
		cleared := &e.plan.stocks[index]
		*cleared = stock{seen: e.moment.tick, stored: e.plan.epoch.stored, isWanting: true}
		cleared.starts = cleared.startRoom[:0]
		cleared.records = cleared.recordRoom[:0]
		if index < len(e.calls) {
			s.addLeads(s.turnTo(e, index), index, &e.plan.stops)
		}
		if len(s.leads) >= warmBatch {
			s.follow(e)
		}
	}
	s.follow(e)
	fetches = len(s.queries)
	err = s.fetch(e)
	e.plan.arena = s.task.arena
	s.task.arena = arena{}
	s.task.moment = nil
	s.task.Call = nil
	s.task.stock = nil
	m.surveyors.Put(s)
	return fetches, err
}

func (s *surveyor) addLeads(t *task, index int, room *way) {
	call := t.Call
	add := func(at uint64, path string, wantsSubdirectory, wantsParent bool) {
		if hasComponent(path) {
			directory := directoryPath(path)
			s.leads = append(s.leads, lead{
				call: index, at: at, wholePath: path, descent: descent{path: directory, maxStops: t.maxStopsFor(path), room: room}, near: directory, isSeeking: true,
				wantsSubdirectory: wantsSubdirectory, wantsParent: wantsParent,
			})
		}
	}
	if call.Handle != 0 {
		return
	}
	switch call.Op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpRmdir:
		add(call.At, call.Path, true, true)
	case meta.OpUnlink:
		add(call.At, call.Path, false, true)
	case meta.OpRename, meta.OpLink:
		add(call.At, call.Path, false, call.Op == meta.OpRename)
		add(call.ToAt, call.ToPath, true, true)
	case meta.OpList:
		add(call.At, call.Path, true, false)
	case meta.OpStat, meta.OpReadlink, meta.OpGetXattr, meta.OpListXattr, meta.OpSetAttr, meta.OpSetXattr, meta.OpRemoveXattr, meta.OpOpen, meta.OpAcquire:
		add(call.At, call.Path, false, false)
	}
}

// turnTo makes a call the task's.
func (s *surveyor) turnTo(e *errand, call int) *task {
	s.task.Call = &e.calls[call]
	s.task.stock = &e.plan.stocks[call]
	return &s.task
}

// follow takes the leads as far as memory goes.
func (s *surveyor) follow(e *errand) {
	if len(s.leads) == 0 {
		return
	}
	s.task.stock = nil
	for tries := 0; s.recallRoutes(tries); tries++ {
	}
	for s.descendAll() {
	}
	for i := range s.leads {
		s.arrive(s.turnTo(e, s.leads[i].call), &s.leads[i])
	}
	s.peekAll(e)
	for i := range s.leads {
		if l := &s.leads[i]; l.lacksEntry && !l.wantsSubdirectory {
			s.want(l, directoryTable, l.route.end, l.name)
		}
	}
	s.peekAll(e)
	clear(s.leads)
	s.leads = s.leads[:0]
}

// peekAll stocks the records that the leads want, or else notes that they must be read.
func (s *surveyor) peekAll(e *errand) {
	s.warmKeys()
	for i, key := range s.keys {
		l := s.owners[i]
		t := s.turnTo(e, l.call)
		value, known := t.peekBy(&s.hints[i], key)
		if known {
			l.lacksEntry = value == nil
			t.settleFor(key, value)
		} else {
			s.queries = append(s.queries, store.Query{Key: key, Hint: s.hints[i]})
			s.askers = append(s.askers, l.call)
		}
	}
	s.forgetKeys()
}

// recallRoutes looks in the atlas for each lead that is seeking, and reports whether any still is.
func (s *surveyor) recallRoutes(tries int) (more bool) {
	t := &s.task
	seeking := make([]*lead, 0, warmBatch+1)
	for i := range s.leads {
		l := &s.leads[i]
		if l.isSeeking {
			l.hash, l.places = t.placesOf(l.start(), l.near)
			prefetch.Value(l.places)
			seeking = append(seeking, l)
		}
	}
	found := make([]*route, 0, warmBatch+1)
	for _, l := range seeking {
		for i := range l.places {
			if l.places[i].hash.Load() == l.hash {
				l.route = l.places[i].route.Load()
			}
		}
		if l.route != nil {
			prefetch.Value(l.route)
			found = append(found, l.route)
		}
	}
	t.machine.atlas.warm(found)
	for _, l := range seeking {
		switch {
		case t.isRouteOf(l.route, l.start(), l.near):
			l.isSeeking = false
		case l.near == "":
			l.isSeeking = false
			l.route = s.startRoute(l)
		default:
			l.route = nil
			l.near = shortened(l.near, tries)
			more = true
		}
	}
	return more
}

// startRoute returns nil if that needs the disk, or if the records do not fit together, as those of a store that moves may not.
func (s *surveyor) startRoute(l *lead) *route {
	var ignored error
	defer catch(&ignored)
	return s.task.nearestRoute(l.start(), "", l.maxStops)
}

// descendAll takes one step for each lead that has one left, and reports whether any had.
func (s *surveyor) descendAll() (more bool) {
	// A record that cannot be decoded is for Apply to report.
	var ignored error
	defer catch(&ignored)
	defer s.forgetKeys()
	for i := range s.leads {
		l := &s.leads[i]
		if l.ended {
			continue
		}
		l.name = l.next()
		l.ended = l.name == ""
		if !l.ended {
			s.want(l, directoryTable, l.route.end, l.name)
		}
	}
	s.warmKeys()
	for i, key := range s.keys {
		l := s.owners[i]
		// A step that needs the disk ends the descent too.
		value, known := s.task.peekBy(&s.hints[i], key)
		l.isBroken = known && value == nil
		s.task.descend(&l.descent, l.name, value)
	}
	return len(s.keys) > 0
}

// arrive gives a lead's call its head start, and wants the records at the end of the path.
func (s *surveyor) arrive(t *task, l *lead) {
	r := l.route
	isShort := r == nil || len(r.path) < len(l.path)
	if isShort && !l.isBroken {
		return
	}
	// The declaration goes on from a path's break, and need not find the way there again.
	h, found := t.headStartBy(r, l.at, l.wholePath)
	if !found || isShort {
		return
	}
	name := strings.TrimRight(l.wholePath[h.restStart:], "/")
	if len(name) > meta.MaxName {
		return
	}
	l.name = name
	s.want(l, entryTable, r.end, name)
	if l.wantsSubdirectory {
		s.want(l, directoryTable, r.end, name)
	}
	if l.wantsParent {
		s.want(l, directoryTable, t.parentOfLast(r.way), r.way.last().name)
	}
}

func (s *surveyor) want(l *lead, table byte, directory uint64, name string) {
	s.keys = append(s.keys, s.task.key(table, directory, name))
	s.owners = append(s.owners, l)
	s.hints = append(s.hints, store.Hint{})
}

func (s *surveyor) forgetKeys() {
	clear(s.keys)
	s.keys = s.keys[:0]
	s.owners = s.owners[:0]
	clear(s.hints)
	s.hints = s.hints[:0]
}

func (s *surveyor) warmKeys() {
	m := s.task.machine
	changed := &m.overlay.versions
	for i, key := range s.keys {
		prefetch.Value(changed.bucket(m.tree.HashBy(&s.hints[i], key)))
	}
	m.tree.Warm(s.keys, s.hints)
	for i, key := range s.keys {
		serial := changed.chain(m.tree.HashBy(&s.hints[i], key))
		prefetch.Value(changed.kept.Load().at(serial))
	}
}

// fetch reads the records that memory lacked.
func (s *surveyor) fetch(e *errand) error {
	for i := range s.queries {
		s.batch = append(s.batch, &s.queries[i])
	}
	err := s.task.machine.tree.Fetch(s.batch)
	for i := 0; i < len(s.queries) && err == nil; i++ {
		q := &s.queries[i]
		t := s.turnTo(e, s.askers[i])
		t.keep(&q.Hint, q.Key, q.Value, 0)
		t.settleFor(q.Key, q.Value)
	}
	clear(s.queries)
	s.queries = s.queries[:0]
	s.askers = s.askers[:0]
	s.batch = s.batch[:0]
	return err
}

// settleFor is given a record at the end of a call's path. It spares the commonest calls
// their declaration, if that would fetch no more than the survey has asked for.
func (t *task) settleFor(key, value []byte) {
	var parts, number uint64
	isFile := len(value) > 0 && meta.Type(value[0]) == meta.TypeFile
	if isFile {
		parts, number = partsAndNumberOf(value)
	}
	var needsNoMore bool
	switch t.Op {
	case meta.OpStat:
		needsNoMore = isFile || key[0] == directoryTable
	case meta.OpOpen, meta.OpAcquire:
		needsNoMore = isFile
	case meta.OpGetXattr, meta.OpSetXattr, meta.OpSetAttr, meta.OpUnlink:
		needsNoMore = isFile && parts&^plainParts == 0
	case meta.OpCreate:
		needsNoMore = key[0] == entryTable && value == nil
	}
	if !needsNoMore || t.Cached != 0 {
		return
	}
	t.stock.isWanting = false
	t.stock.directory = binary.BigEndian.Uint64(key[1:])
	t.stock.inode = number
	if t.Op == meta.OpOpen || t.Op == meta.OpAcquire || t.has(meta.AndOpen) || t.Lease != 0 {
		t.stock.pace = inTurn
	}
}
