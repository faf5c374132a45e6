package store

import (
	"errors"
	"slices"
	"sync/atomic"

	"ledgerline/internal/core/record"
)

// A journal is closed at this fraction of what all may hold, so that they can be dropped one by one as the lap goes round.
const journalFraction = 16

// journals are the open journal and those before it. They are used under Store.logMu.
type journals struct {
	store  *Store
	open   *journal // nil until there is something to write
	closed []closedJournal
	// spare, unless 0, is a dropped journal that the next will overwrite, since freeing blocks can cost a disk as much as writing them.
	spare fileNumber
	// needed has the numbers of the open and the closed ones. Any goroutine may read it.
	needed atomic.Pointer[[]fileNumber]
}

type closedJournal struct {
	extent
	// until is where the lap will have been to every page since the journal was closed.
	until lapPlace
}

// write names the end of the log in each frame. So no page may have been written since the changes were read.
func (js *journals) write(changes record.Batch) error {
	if len(changes) == 0 {
		return nil
	}
	s := js.store
	if js.open == nil {
		number := s.nextFile()
		file, err := js.create(number.name(journalSuffix))
		if err != nil {
			return err
		}
		js.open = &journal{number: number, file: file}
		js.publish()
	}
	return js.open.append(changes, s.log.end())
}

func (js *journals) create(name string) (Appender, error) {
	disk := js.store.disk
	if js.spare == 0 {
		return disk.Create(name)
	}
	err := disk.Rename(js.spare.name(journalSuffix), name)
	if err != nil {
		return nil, err
	}
	js.spare = 0
	return disk.Overwrite(name)
}

func (js *journals) publish() {
	var numbers []fileNumber
	for _, e := range js.extents() {
		numbers = append(numbers, e.file)
	}
	js.needed.Store(&numbers)
}

func (js *journals) extents() (all []extent) {
	for _, j := range js.closed {
		all = append(all, j.extent)
	}
	if js.open != nil {
		all = append(all, js.open.extent())
	}
	return all
}

func (js *journals) openBytes() int64 {
	if js.open == nil {
		return 0
	}
	return js.open.bytes
}

// neededBytes leaves out those that the lap has outrun.
func (js *journals) neededBytes() int64 {
	bytes := js.openBytes()
	for _, j := range js.closed[js.outrun():] {
		bytes += j.end
	}
	return bytes
}

// outrun returns how many of the closed ones will be of no use once all that was written is durable.
func (js *journals) outrun() (count int) {
	for count < len(js.closed) && !js.store.lap.isBefore(js.closed[count].until) {
		count++
	}
	return count
}

func (js *journals) sync() error {
	if js.open == nil {
		return nil
	}
	return js.open.sync()
}

// close has later frames go to a new file.
func (js *journals) close() error {
	open := js.open
	if open == nil {
		return nil
	}
	js.open = nil
	js.closed = append(js.closed, closedJournal{open.extent(), js.store.lap.oneLapOn()})
	return errors.Join(open.sync(), open.file.Close())
}

// unlist takes those that the lap has outrun out of the next manifest.
func (js *journals) unlist() (unlisted []closedJournal) {
	count := js.outrun()
	unlisted = slices.Clone(js.closed[:count])
	js.closed = js.closed[count:]
	js.publish()
	return unlisted
}

// setSpare removes the spare that was. No durable manifest lists either.
func (js *journals) setSpare(number fileNumber) error {
	unused := js.spare
	js.spare = number
	if unused == 0 {
		return nil
	}
	return js.store.disk.Remove(unused.name(journalSuffix))
}
