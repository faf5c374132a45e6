package mount

import (
	"bytes"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// This file has the scenes of TestAgainstADisk. Each begins and ends with everything saved, and no lock held.
//
// A save gives up once other machines have overtaken it maxCommits times. No scene has that many saves race, however slow a mount is.

var diskSceneList = []struct {
	name string
	play func(*diskTrial)
}{
	{"turns", (*diskTrial).takeTurns},
	{"growth", (*diskTrial).growMapping},
	{"stripes", func(d *diskTrial) { d.writeStripes(false) }},
	{"tails", func(d *diskTrial) { d.writeStripes(true) }},
	{"header", (*diskTrial).appendBehindHeader},
	{"sums", (*diskTrial).addUnderLocks},
	{"log", (*diskTrial).appendToLog},
	{"unseen", (*diskTrial).writeOverUnseen},
	{"replace", (*diskTrial).replaceByRename},
}

const (
	// keptSlot has the trial's file open and mapped at all times.
	keptSlot = iota
	// briefSlot and lockSlot are closed between scenes.
	briefSlot
	lockSlot
)

const (
	// diskReach bounds random offsets, and so keeps calls close enough to meet.
	diskReach = 48 << 10
	// keptMapping is longer than the trial's file ever gets.
	keptMapping = 4 << 20
	punchesHole = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
)

func openMapped(name string, flags int) []action {
	return []action{{Verb: doOpen, Slot: keptSlot, Name: name, Flags: os.O_RDWR | flags}, {Verb: doMap, Length: keptMapping}}
}

func reopenMapped(name string, flags int) []action {
	return append([]action{{Verb: doClose}}, openMapped(name, flags)...)
}

// briefly makes calls through a descriptor that is opened for them.
func briefly(name string, flags int, actions ...action) []action {
	script := slices.Concat([]action{{Verb: doOpen, Name: name, Flags: flags}}, actions, []action{{Verb: doClose}})
	for i := range script {
		script[i].Slot = briefSlot
	}
	return script
}

func drawOne[T any](d *diskTrial, choices ...T) T { return choices[d.IntN(len(choices))] }

// offset favours the ends of pages.
func (d *diskTrial) offset(limit int) int {
	at := d.IntN(limit)
	if d.IntN(2) == 0 {
		at = max(0, at-at%os.Getpagesize()-drawOne(d, 0, 1, d.IntN(200)))
	}
	return at
}

func (d *diskTrial) length() int { return 1 + d.IntN(drawOne(d, 8, 400, 400, 10_000)) }

// within returns an action on some of the bytes below a limit.
func (d *diskTrial) within(limit int, v verb) action {
	at := d.offset(limit)
	return action{Verb: v, At: at, Length: min(d.length(), limit-at), Value: d.Uint64()}
}

// neighbour returns any process of the same mount as another.
func (d *diskTrial) neighbour(process int) int {
	return (process + d.mounts*d.IntN(actorCount)) % actorCount
}

// size asks only the disk, since a stat would tell a mount what it should find out by itself.
func (d *diskTrial) size() int {
	return int(d.onDisk[0].play([]action{{Verb: doStat, Name: d.file}})[0].Number)
}

// underLock lets all processes of a mount work for one that has locked the file, as under flock(1).
func (d *diskTrial) underLock(holder int, work func()) {
	d.alone(holder, action{Verb: doOpen, Slot: lockSlot, Name: d.file, Flags: drawOne(d, os.O_RDWR, os.O_WRONLY)},
		action{Verb: doFlock, Slot: lockSlot, Flags: unix.LOCK_EX})
	work()
	d.alone(holder, action{Verb: doFlock, Slot: lockSlot, Flags: unix.LOCK_UN})
	if d.IntN(2) == 0 {
		d.compareSaved(d.file)
	}
	d.alone(holder, action{Verb: doClose, Slot: lockSlot})
}

// takeTurns makes calls of every kind, one at a time. The mounts pass a lock between them.
func (d *diskTrial) takeTurns() {
	for range 5 {
		holder := d.IntN(actorCount)
		d.underLock(holder, func() {
			for range 1 + d.IntN(20) {
				d.alone(d.neighbour(holder), d.anyCalls()...)
			}
		})
	}
	d.compareSaved(d.file)
}

func (d *diskTrial) anyCalls() []action {
	size := d.size()
	switch kind := d.IntN(16); {
	case kind < 5 && size > 0:
		return []action{d.within(size, drawOne(d, doStore, doStore, doLoad, doRead))}
	case kind < 8:
		return []action{d.within(diskReach, doWrite)}
	case kind == 8:
		return briefly(d.file, os.O_WRONLY|os.O_APPEND, action{Verb: doAppend, Length: d.length(), Value: d.Uint64()})
	case kind == 9:
		return []action{{Verb: doAppend, Flags: unix.RWF_APPEND, Length: d.length(), Value: d.Uint64()}}
	case kind == 10:
		return []action{{Verb: drawOne(d, doResize, doResize, doTruncate), Name: d.file, At: d.offset(diskReach)}}
	case kind == 11:
		return drawOne(d, reopenMapped(d.file, 0), reopenMapped(d.file, 0), reopenMapped(d.file, os.O_TRUNC), briefly(d.file, os.O_WRONLY|os.O_TRUNC))
	case kind == 12:
		allocation := d.within(diskReach, doAllocate)
		allocation.Flags = drawOne(d, 0, punchesHole)
		return []action{allocation}
	case kind == 13:
		former := d.file
		d.file = d.newName()
		return []action{{Verb: doRename, Name: former, NewName: d.file}}
	}
	return []action{{Verb: drawOne(d, doSync, doSyncMap, doSeekEnd, doStat, doReadFile, doRead), Name: d.file, Length: size + 1}}
}

// growMapping adds records to the file, each by making it longer and writing to the new end of a mapping.
func (d *diskTrial) growMapping() {
	grower, size, remaps := d.IntN(actorCount), d.size(), d.IntN(3) == 0
	var script []action
	for range 30 {
		record := action{Verb: doStore, At: size, Length: 1 + d.IntN(400), Value: d.Uint64()}
		size += record.Length
		script = append(script, action{Verb: doResize, At: size})
		if remaps {
			script = append(script, action{Verb: doMap, Length: size})
		}
		script = append(script, record)
	}
	script = append(script, action{Verb: doSyncMap}, action{Verb: doMap, Length: keptMapping})
	if d.IntN(2) == 0 {
		d.underLock(grower, func() { d.alone(grower, script...) })
	} else {
		d.alone(grower, append(reopenMapped(d.file, 0), script...)...)
	}
	d.compareSaved(d.file)
}

// resizeForAll leaves the file with a size that every process may rely on after its next lock.
func (d *diskTrial) resizeForAll(size int) {
	p := d.IntN(actorCount)
	d.underLock(p, func() { d.alone(p, action{Verb: doResize, At: size}) })
}

// writeStripes has the processes of one mount work at once, each on bytes of its own in pages that they share.
// All beyond the stripes, and so the size, is the holder's.
func (d *diskTrial) writeStripes(changesSize bool) {
	const stripesEach = 3
	width, holder := 1+d.IntN(drawOne(d, 500, 5000)), d.IntN(actorCount)
	striped := width * stripesEach * actorCount
	d.resizeForAll(striped)
	var scripts ensemble
	for range 200 {
		p := d.neighbour(holder)
		a := d.within(width, drawOne(d, doWrite, doWrite, doStore, doStore, doRead, doLoad, doAllocate))
		a.At += width * (p + actorCount*d.IntN(stripesEach))
		if a.Verb == doAllocate {
			a.Flags = punchesHole
		}
		scripts.add(p, a)
		if changesSize && p == holder {
			scripts.add(p, d.changeTail(striped)...)
		} else if changesSize && a.Verb == doStore {
			for range 40 {
				a.Value++
				scripts.add(p, action{Verb: doWriteBack}, a)
			}
		}
		if d.IntN(15) == 0 {
			scripts.add(p, drawOne(d, reopenMapped(d.file, 0), []action{{Verb: drawOne(d, doSync, doSyncMap)}})...)
		}
	}
	d.underLock(holder, func() { d.together(scripts) })
	d.compareSaved(d.file)
}

// changeTail returns calls that change the size, and no byte before some offset.
func (d *diskTrial) changeTail(from int) []action {
	length, value := d.length(), d.Uint64()
	return drawOne(d,
		[]action{{Verb: doAppend, Flags: unix.RWF_APPEND, Length: length, Value: value}},
		[]action{{Verb: doResize, At: from + length}, {Verb: doStore, At: from, Length: length, Value: value}},
		[]action{{Verb: doStat, Name: d.file}, {Verb: doRead, At: from, Length: diskReach}})
}

// appendBehindHeader has one process write to a locked and mapped header, while another appends in that page and a third watches the size.
func (d *diskTrial) appendBehindHeader() {
	name, header, mapper := d.newName(), 1+d.IntN(500), d.IntN(actorCount)
	appender, watcher := (mapper+1)%actorCount, (mapper+2)%actorCount
	open, closing := action{Verb: doOpen, Slot: briefSlot, Name: name, Flags: os.O_RDWR}, action{Verb: doClose, Slot: briefSlot}
	d.alone(mapper, briefly(name, os.O_WRONLY|os.O_CREATE, action{Verb: doWrite, Length: header, Value: d.Uint64()})...)
	d.alone(mapper, open, action{Verb: doMap, Slot: briefSlot, Length: header}, action{Verb: doLock, Slot: briefSlot, Flags: unix.F_WRLCK, Length: header})
	d.alone(watcher, open)
	var scripts ensemble
	var appends []action
	for range 30 {
		appends = append(appends, action{Verb: doAppend, Length: 1 + d.IntN(100), Value: d.Uint64()}, action{Verb: doSync})
		for range 30 {
			rest := action{Verb: doRest, Value: drawOne(d, 0, d.Uint64N(500))}
			scripts.add(mapper, action{Verb: doStore, Slot: briefSlot, Length: header, Value: d.Uint64()}, action{Verb: doWriteBack, Slot: briefSlot}, rest)
			scripts.add(watcher, action{Verb: doSeekEnd, Slot: briefSlot}, rest)
		}
	}
	scripts.add(appender, briefly(name, os.O_WRONLY|os.O_APPEND, appends...)...)
	scripts.add(mapper, closing)
	scripts.add(watcher, closing)
	d.racing(scripts)
	playTogether(d.onDisk, scripts)
	d.compareSaved(name)
}

// addUnderLocks has all processes at once lock some bytes and add to them. The sums are the same in any order.
func (d *diskTrial) addUnderLocks() {
	size, byRanges := 1+d.IntN(diskReach/2), d.IntN(4) > 0
	d.resizeForAll(size)
	var scripts ensemble
	for i := range 8 * actorCount {
		p, sum := i%actorCount, d.within(size, drawOne(d, doAdd, doAddInMap))
		take, release := action{Verb: doFlock, Flags: unix.LOCK_EX}, action{Verb: doFlock, Flags: unix.LOCK_UN}
		if byRanges {
			take, release = action{Verb: doLock, Flags: unix.F_WRLCK, At: sum.At, Length: sum.Length}, action{Verb: doLock, Flags: unix.F_UNLCK}
		}
		scripts.add(p, take, sum, release)
		if d.IntN(8) == 0 {
			scripts.add(p, reopenMapped(d.file, 0)...)
		}
	}
	d.together(scripts)
	d.compareSaved(d.file)
}

// appendToLog has all processes append at once. On a lone mount one of them also empties the log, which on two would be a conflict.
func (d *diskTrial) appendToLog() {
	const linesEach = 60
	name, emptier := d.newName(), -1
	if d.mounts == 1 && d.IntN(4) > 0 {
		emptier = d.IntN(actorCount)
	}
	var scripts ensemble
	var lines [actorCount][][]byte
	var leastKept, mostKept [actorCount]int
	for p := range actorCount {
		open := action{Verb: doOpen, Slot: briefSlot, Name: name, Flags: os.O_CREATE | os.O_APPEND | drawOne(d, os.O_WRONLY, os.O_RDWR)}
		closing := action{Verb: doClose, Slot: briefSlot}
		scripts.add(p, open)
		for i := range linesEach {
			line := action{Verb: doAppend, Slot: briefSlot, Length: 16 + d.IntN(3000), Value: d.Uint64()}
			lines[p] = append(lines[p], line.data())
			mostKept[p]++
			scripts.add(p, line)
			if p == emptier && i < linesEach/3 && d.IntN(4) == 0 {
				scripts.add(p, action{Verb: doOpen, Slot: lockSlot, Name: name, Flags: os.O_WRONLY | os.O_TRUNC}, action{Verb: doClose, Slot: lockSlot})
				mostKept[p] = 0
			}
			if i%6 == 0 && d.IntN(2) == 0 {
				scripts.add(p, drawOne(d, []action{closing, open}, []action{{Verb: doSync, Slot: briefSlot}})...)
			}
		}
		scripts.add(p, closing)
		if emptier < 0 || p == emptier {
			leastKept[p] = mostKept[p]
		}
	}
	d.racing(scripts)
	read := []action{{Verb: doReadFile, Name: name}}
	logs := d.racing(ensemble{read, read})
	if !bytes.Equal(logs[0][0].Data, logs[1][0].Data) {
		d.failf("two processes read different logs")
	}
	for p, kept := range d.countLastLines(logs[0][0].Data, lines) {
		if kept < leastKept[p] || kept > mostKept[p] {
			d.failf("the log has %d lines of process %d, want %d to %d", kept, p, leastKept[p], mostKept[p])
		}
	}
}

// countLastLines demands what a disk gives in any order of the appends: the last lines of each process, whole and in their order.
func (d *diskTrial) countLastLines(log []byte, lines [actorCount][][]byte) (counts [actorCount]int) {
	for len(log) > 0 {
		p := slices.IndexFunc(lines[:], func(own [][]byte) bool { return len(own) > 0 && bytes.HasSuffix(log, own[len(own)-1]) })
		if p < 0 {
			d.failf("a line is torn, missing or out of order before byte %d of the log, which %v whole lines follow", len(log), counts)
		}
		last := len(lines[p]) - 1
		log, lines[p] = log[:len(log)-len(lines[p][last])], lines[p][:last]
		counts[p]++
	}
	return counts
}

// writeOverUnseen has a process write, with no lock, to a file that another has changed since it was read. That goes as on
// a disk, unless it would undo another mount's change. The write or the close must then give ESTALE, and the change must stand.
func (d *diskTrial) writeOverUnseen() {
	for range 4 {
		name, late := d.newName(), d.IntN(actorCount)
		whole := action{Verb: doWrite, Length: diskReach, Value: d.Uint64()}
		d.alone(late, briefly(name, os.O_WRONLY|os.O_CREATE, whole)...)
		d.alone(late, action{Verb: doOpen, Slot: briefSlot, Name: name, Flags: os.O_RDWR}, action{Verb: doRead, Slot: briefSlot, Length: diskReach})

		write := action{Verb: doWrite, Slot: briefSlot, At: d.offset(diskReach / 2), Length: 1 + d.IntN(10_000), Value: d.Uint64()}
		change := action{Verb: doAdd, At: write.At + d.IntN(write.Length*3/2), Length: 1 + d.IntN(100), Value: 1}
		overlaps := change.At < write.At+write.Length
		// Writing the value that a byte has, or had, is no change.
		for overlaps && write.data()[change.At-write.At]-whole.data()[change.At] <= 1 {
			write.Value++
		}
		d.alone((late+1)%actorCount, briefly(name, os.O_RDWR, change)...)
		if d.IntN(3) > 0 {
			d.alone(d.neighbour(late), action{Verb: doStat, Name: name})
		}

		var scripts ensemble
		scripts.add(late, write, action{Verb: doClose, Slot: briefSlot})
		if d.mounts == 1 || !overlaps {
			d.together(scripts)
		} else if !slices.ContainsFunc(d.onMounts(scripts)[late], func(r reaction) bool { return r.Failure == unix.ESTALE.Error() }) {
			d.failf("process %d wrote over another mount's change at %d, and got no ESTALE", late, change.At)
		}
		d.compareSaved(name)
	}
}

// replaceByRename has all processes at once rename files of their own over one name, and read that. Each read must give one whole file.
func (d *diskTrial) replaceByRename() {
	const filesEach = 3
	name := d.newName()
	var scripts ensemble
	var files [actorCount][][]byte
	for i := range filesEach * actorCount {
		p, temporary := i%actorCount, d.newName()
		write := action{Verb: doWrite, Length: 16 + d.length(), Value: d.Uint64()}
		files[p] = append(files[p], write.data())
		scripts.add(p, briefly(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, write)...)
		scripts.add(p, action{Verb: doRename, Name: temporary, NewName: name}, action{Verb: doReadFile, Name: name})
	}
	for p, reactions := range d.racing(scripts) {
		reads := slices.DeleteFunc(reactions, func(r reaction) bool { return r.Data == nil })
		if len(reads) != filesEach {
			d.failf("process %d read an empty file", p)
		}
		for i, read := range reads {
			possible := files
			possible[p] = files[p][i : i+1]
			if !slices.ContainsFunc(slices.Concat(possible[:]...), func(file []byte) bool { return bytes.Equal(file, read.Data) }) {
				d.failf("read %d of process %d gave neither its own latest file nor another's", i, p)
			}
		}
	}
}
