package rules

import "ledgerline/meta"

// This file announces events (§12).

// An event is about an inode at the place that a way and a name give. The root has an empty way.
type event struct {
	kind  meta.EventKind
	inode uint64
	way   way
	name  string
	// isOfDirectory says that it is a change of a directory, which concerns that one's own feeds too.
	isOfDirectory bool
	// isEcho says that it repeats the event before at another link, for the feeds that have not seen that.
	isEcho bool
	// carriesTree says that it is the departure of a directory, with whatever links lie beneath that.
	carriesTree bool

	// The rest is for the audit log.

	isPlaceless bool
	// subject is the inode that the write goes on to change, and former its record before that, or nil if it is new.
	subject *inode
	former  []byte
}

// eventOf returns one at the place by which an inode came. The write must not have saved that yet.
func eventOf(kind meta.EventKind, i *inode) event {
	ev := event{kind: kind, inode: i.number, way: i.way, name: i.name, isPlaceless: i.isOrphan(), subject: i, former: i.record}
	ev.isOfDirectory = kind == meta.EventChanged && i.isDirectory()
	ev.carriesTree = kind == meta.EventMovedFrom && i.isDirectory()
	return ev
}

// echoesOf returns a shared file's change at each of its other places (§12). It returns none,
// and false, if the file is wide or its spread is too much for a light write.
func (t *task) echoesOf(file *inode) (echoes []event, inReach bool) {
	steps := t.spreadLimit()
	// Each other place is at least one step away.
	if file.links-1 > uint64(steps) {
		return nil, false
	}
	for c := t.scan(t.key(backlinkTable, file.number, ""), int(file.links)); !c.isDone(); c.advance() {
		directory, name := c.place()
		if directory == file.directory && name == file.name {
			continue
		}
		w := t.wayInto(directory, min(steps, meta.MaxSteps))
		if w == nil {
			return nil, false
		}
		steps -= len(w)
		echoes = append(echoes, event{kind: meta.EventChanged, inode: file.number, way: w, name: name, isEcho: true})
	}
	return echoes, true
}

// appendPath appends the event's path in the feed of the directory at some depth.
func (ev *event) appendPath(e encoder, depth int) encoder {
	if depth == len(ev.way) {
		return e
	}
	between := ev.way[depth+1:]
	length := len(ev.name)
	for i := range between {
		length += len(between[i].name) + 1
	}
	if length > meta.MaxEventPath {
		return e.byte('/').rest(ev.name)
	}
	for i := range between {
		e = e.rest(between[i].name).byte('/')
	}
	return e.rest(ev.name)
}

// home returns the directory of the event's place.
func (ev *event) home() uint64 {
	if len(ev.way) == 0 {
		return meta.Root
	}
	return ev.way.last().number
}

// particulars are what an event tells of its request, beside the operation and the flags.
type particulars struct {
	detail uint64
	term   int64
	text   string
}

func (e encoder) particulars(p particulars) encoder {
	return e.uint(p.detail).int(p.term).string(p.text)
}

func (t *task) feedParticulars() (p particulars) {
	switch t.Op {
	case meta.OpSetAttr, meta.OpClose:
		p.detail = bit(uint64(t.Set), t.Op == meta.OpSetAttr || t.has(meta.AndSet))
	case meta.OpSetXattr, meta.OpRemoveXattr, meta.OpHold, meta.OpUnhold:
		p.text = t.Name
	case meta.OpRename:
		if t.has(meta.AndRetain) {
			p.detail = uint64(t.RetainMode)
			p.term = t.Until
		}
		if t.has(meta.AndHold) {
			p.text = t.Name
		}
	case meta.OpRetain, meta.OpMakeVault:
		p.detail = uint64(t.RetainMode)
		p.term = int64(t.Period)
		if t.Op == meta.OpRetain && !t.has(meta.Default) {
			p.term = t.Until
		}
	}
	return p
}

// eventBody appends the body of one of the write's events.
func (t *task) eventBody(e encoder, ev *event) encoder {
	op := t.Op
	if op == meta.OpClose {
		op = meta.OpSetAttr
	}
	flags := t.Flags & (meta.Override | meta.Default)
	if t.ledger.jobs.Has(ev.inode) || ev.carriesTree && !t.ledger.jobs.IsEmpty() {
		flags |= meta.Missed
	}
	e = e.byte(byte(ev.kind)).int(t.now).string(t.Caller.Name).id(t.Caller.UID).uint(ev.inode)
	return e.byte(byte(op)).uint(uint64(flags)).particulars(t.feedParticulars())
}

// A post is what announcing some events will do.
type post struct {
	letters []letter
	// bytes is the total length of the letters.
	bytes int
}

// A letter is an event's record for one feed, or nil if the feed is to be ended for not being served.
type letter struct {
	directory uint64
	class     int
	record    []byte
}

func (t *task) isWatched(w way) bool {
	for i := 0; i < len(w) && t.ledger.watches.rows.count > 0; i++ {
		if t.feedsOf(w[i].number) != (feeds{}) {
			return true
		}
	}
	return false
}

// address works out which feeds get which records. It changes nothing.
func (t *task) address(events []event, appendBody func(encoder, *event) encoder) post {
	var p post
	if t.ledger.watches.rows.count == 0 {
		return p
	}
	// told has the feeds that have seen the change, if there are echoes.
	var told map[uint64]bool
	if len(events) > 1 && events[1].isEcho {
		told = map[uint64]bool{}
	}
	for i := range events {
		ev := &events[i]
		var concerned [classes]int
		for depth := range len(ev.way) + int(bit(1, ev.isOfDirectory)) {
			directory := ev.inode
			if depth < len(ev.way) {
				directory = ev.way[depth].number
			}
			for class, w := range t.feedsOf(directory) {
				if w.watcher == nil {
					continue
				}
				concerned[class]++
				if concerned[class] > meta.MaxFeeds {
					p.letters = append(p.letters, letter{directory, class, nil})
				} else if !told[w.feed] && ev.way[depth:].allows(&w.user, mayRead|maySearch) {
					record := t.claim(ev.appendPath(appendBody(t.room(), ev).uint(ev.home()), depth))
					p.letters = append(p.letters, letter{directory, class, record})
					p.bytes += len(record)
					if told != nil {
						told[w.feed] = true
					}
				}
			}
		}
	}
	return p
}

var capacities = [classes]uint64{superuserClass: meta.SuperuserEvents, ownerClass: meta.OwnerEvents}

func (t *task) deliver(p post) {
	for _, l := range p.letters {
		if l.record == nil {
			t.endFeed(l.directory, l.class)
			continue
		}
		w := t.feedsOf(l.directory)[l.class]
		t.jump(&w)
		t.set(t.eventKey(w.feed, w.next), nil, l.record)
		w.next++
		if w.next-w.first > capacities[l.class] {
			t.deleteEvent(w.feed, w.first)
			w.first++
		}
		t.ledger.setWatch(l.directory, l.class, w)
	}
}

func (t *task) deleteEvent(feed, sequence uint64) { t.set(t.eventKey(feed, sequence), unread, nil) }

// endFeed ends a directory's feed of a class, if it has one.
func (t *task) endFeed(directory uint64, class int) {
	w := t.feedsOf(directory)[class]
	if w.watcher == nil {
		return
	}
	if w.next > w.first {
		t.ledger.setEndedFeed(w.feed, endedFeed{exists: true, first: w.first, next: w.next, name: w.name})
	}
	t.ledger.setWatch(directory, class, watch{})
}

// A job is a change that has yet to be announced at a file's other links, or above a directory.
type job struct {
	again bool
	// position is zero before the first place.
	position, origin backlink
	body             []byte
	// record is what it was read from, or nil for a new job.
	record []byte
}

type backlink struct {
	directory uint64
	name      string
}

func (t *task) jobOf(file uint64) job {
	j := job{record: t.get(t.key(jobTable, file, ""))}
	if j.record == nil {
		return j
	}
	d := decoder{j.record}
	j.again = d.byte() != 0
	j.position = backlink{d.uint(), string(d.bytes())}
	j.origin = backlink{d.uint(), string(d.bytes())}
	j.body = d.rest
	return j
}

func (t *task) saveJob(file uint64, j job) {
	e := t.room().byte(byte(bit(1, j.again)))
	e = e.uint(j.position.directory).string(j.position.name)
	value := t.claim(e.uint(j.origin.directory).string(j.origin.name).raw(j.body))
	t.set(t.key(jobTable, file, ""), j.record, value)
	t.ledger.setJob(file, true)
}

func (t *task) putJob(file *inode) {
	j := t.jobOf(file.number)
	j.again = j.position != backlink{}
	j.origin = backlink{file.directory, file.name}
	j.body = t.claim(t.eventBody(t.room(), new(eventOf(meta.EventChanged, file))))
	t.saveJob(file.number, j)
}

// putDirectoryJob has the purge tell the feeds above a directory that they lack a change beneath it.
func (t *task) putDirectoryJob(directory uint64) {
	if t.ledger.jobs.Has(directory) {
		return
	}
	e := t.room().byte(byte(meta.EventChanged)).int(t.now).string("").id(0).uint(directory)
	body := t.claim(e.byte(byte(meta.OpSetAttr)).uint(uint64(meta.Missed)).uint(0).int(0).string(""))
	t.saveJob(directory, job{body: body})
}

func (t *task) deleteJob(inode uint64, j job) {
	t.set(t.key(jobTable, inode, ""), j.record, nil)
	t.ledger.setJob(inode, false)
}
