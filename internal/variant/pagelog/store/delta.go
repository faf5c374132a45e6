package store

import (
	"encoding/binary"
	"strings"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

// delta is the changes that one page lacks, and never changes itself. Unless it is empty, it is some changes in any order and then their
// index, in the order of their keys: the stamp of each, the offset of each, a byte of each key's hash, their size, how many are deletions, and how many
// there are. Numbers have four bytes. A later delta may extend it, so replaced changes and earlier indexes can lie among the changes.
type delta string

const (
	wordBytes = 4
	// indexBytes are a change's stamp, offset and tag.
	indexBytes = 1 + wordBytes + 1
	// These are counted back from a delta's end.
	countAt     = wordBytes
	deletionsAt = 2 * wordBytes
	sizeAt      = 3 * wordBytes
	// maxTagged is the most changes among which tags are quicker than halving.
	maxTagged = 256
	// A delta that is copied gets room for so many more merges like the last, within this fraction of its size.
	roomMerges   = 4
	roomFraction = 3
)

func (d delta) word(fromEnd int) int {
	if d == "" {
		return 0
	}
	return int(binary.LittleEndian.Uint32(text.Bytes(string(d[len(d)-fromEnd:]))))
}

func (d delta) count() int { return d.word(countAt) }

func (d delta) deletions() int { return d.word(deletionsAt) }

// size is the length that it would have if it were copied.
func (d delta) size() int { return d.word(sizeAt) }

// index is for a delta that is not empty.
func (d delta) index() (offsets []byte, tags string) {
	count := d.count()
	index := string(d[len(d)-sizeAt-count*(wordBytes+1) : len(d)-sizeAt])
	return text.Bytes(index[:count*wordBytes]), index[count*wordBytes:]
}

// stamps says of each change which pass will save it.
func (d delta) stamps() string {
	count := d.count()
	if count == 0 {
		return ""
	}
	return string(d[len(d)-sizeAt-count*indexBytes:][:count])
}

func offsetIn(offsets []byte, i int) int {
	return int(binary.LittleEndian.Uint32(offsets[i*wordBytes:]))
}

// from returns a batch of which only the first change counts.
func (d delta) from(i int) record.Batch {
	offsets, _ := d.index()
	return text.Bytes(string(d[offsetIn(offsets, i):]))
}

func firstChange(changes record.Batch) record.Batch {
	if changes[0]|changes[1] < 0x80 { // nearly always
		return changes[:1+int(changes[0])+int(max(changes[1], 1))]
	}
	_, rest, _ := changes.Next()
	return changes[:len(changes)-len(rest)]
}

func (d delta) at(i int) shelf.Entry {
	change, _, _ := d.from(i).Next()
	return entryOf(change)
}

func tagOf(mixer *keyed.Mixer, key string) byte { return byte(mixer.Key(key)) }

// prefetch is for the change that get will probably return.
func (d delta) prefetch(mixer *keyed.Mixer, key string) {
	const usualValueBytes = 64
	count := d.count()
	if count == 0 || count > maxTagged {
		return
	}
	_, tags := d.index()
	i := strings.IndexByte(tags, tagOf(mixer, key))
	if i >= 0 {
		change := d.from(i)
		text.Prefetch(text.Of(change[:min(len(change), len(key)+usualValueBytes)]))
	}
}

// get returns the change to a key. Telling that there is none usually takes one line of the processor's cache.
func (d delta) get(mixer *keyed.Mixer, key string) (shelf.Entry, bool) {
	count := d.count()
	if count == 0 {
		return shelf.Entry{}, false
	}
	first := 0
	if count > maxTagged {
		first, _ = d.search(0, key)
		count = min(count, first+1)
	}
	_, tags := d.index()
	tag := tagOf(mixer, key)
	for i := first; ; i++ {
		skipped := strings.IndexByte(tags[i:count], tag)
		if skipped < 0 {
			return shelf.Entry{}, false
		}
		i += skipped
		change := d.at(i)
		if change.Key == key {
			return change, true
		}
	}
}

func entryOf(change record.Change) shelf.Entry {
	return shelf.Entry{Key: text.Of(change.Key), Value: text.Of(change.Value), Deleted: change.Deleted}
}

// search returns the first change from low on whose key is at or above the one given, and whether it is equal.
func (d delta) search(low int, key string) (int, bool) {
	count := d.count()
	if low >= count {
		return low, false
	}
	offsets, _ := d.index()
	changes := text.Bytes(string(d))
	for high := count; low < high; {
		middle := (low + high) / 2
		switch strings.Compare(firstKey(changes[offsetIn(offsets, middle):]), key) {
		case -1:
			low = middle + 1
		case 0:
			return middle, true
		default:
			high = middle
		}
	}
	return low, false
}

// appendSince appends, in order, the changes that an earlier delta of the same page did not have.
func (d delta) appendSince(later record.Batch, earlier delta) record.Batch {
	if d == earlier {
		return later
	}
	from := 0
	for i := range d.count() {
		change := d.at(i)
		var found bool
		from, found = earlier.search(from, change.Key)
		if !found || earlier.at(from) != change {
			later = append(later, firstChange(d.from(i))...)
		}
	}
	return later
}

// appendStamped appends, in order, the changes that have a stamp.
func (d delta) appendStamped(changes record.Batch, wanted stamp) record.Batch {
	stamps := d.stamps()
	for i := range len(stamps) {
		if stamp(stamps[i]) == wanted {
			changes = append(changes, firstChange(d.from(i))...)
		}
	}
	return changes
}

// deltaBuilder is room in which deltas are made.
type deltaBuilder struct {
	mixer *keyed.Mixer
	// stamp is given to every change that is added.
	stamp                          stamp
	changes, stamps, offsets, tags []byte
	// addedBytes counts how much the deltas have grown, and heldBytes how much their memory has. Its user resets them.
	addedBytes, heldBytes int64
}

// merge adds to the delta in a cell a sorted batch. It copies the old changes only if there is no room after them.
func (b *deltaBuilder) merge(cell *text.Atomic, changes record.Batch) {
	old := delta(cell.Load())
	size, deletions := b.index(old, changes)
	var numbers [sizeAt]byte
	binary.LittleEndian.PutUint32(numbers[:], uint32(size))
	binary.LittleEndian.PutUint32(numbers[sizeAt-deletionsAt:], uint32(deletions))
	binary.LittleEndian.PutUint32(numbers[sizeAt-countAt:], uint32(len(b.tags)))
	b.addedBytes += int64(size - old.size())
	extended := cell.Extend(changes, b.stamps, b.offsets, b.tags, numbers[:])
	if extended {
		return
	}
	b.gather(old, changes)
	mergeBytes := len(changes) + len(b.tags)*indexBytes + sizeAt + text.TrailerBytes
	roomBytes := min(roomMerges, size/roomFraction/mergeBytes) * mergeBytes
	b.heldBytes -= int64(cell.Footprint())
	cell.Store(roomBytes, b.changes, b.stamps, b.offsets, b.tags, numbers[:])
	b.heldBytes += int64(cell.Footprint())
}

// index makes the stamps, offsets and tags for a delta that a batch extends.
func (b *deltaBuilder) index(old delta, changes record.Batch) (size, deletions int) {
	b.stamps = b.stamps[:0]
	b.offsets = b.offsets[:0]
	b.tags = b.tags[:0]
	size, deletions = max(old.size(), sizeAt), old.deletions()
	kept := 0
	for offset := len(old) + text.TrailerBytes; len(changes) > 0; {
		change, after, _ := changes.Next()
		at, replaces := old.search(kept, text.Of(change.Key))
		b.keep(old, kept, at)
		kept = at
		if replaces {
			kept++
			from := old.from(at)
			replaced, rest, _ := from.Next()
			size -= len(from) - len(rest) + indexBytes
			if replaced.Deleted {
				deletions--
			}
		}
		if change.Deleted {
			deletions++
		}
		b.stamps = append(b.stamps, byte(b.stamp))
		b.tags = append(b.tags, tagOf(b.mixer, text.Of(change.Key)))
		b.offsets = binary.LittleEndian.AppendUint32(b.offsets, uint32(offset))
		offset += len(changes) - len(after)
		size += len(changes) - len(after) + indexBytes
		changes = after
	}
	b.keep(old, kept, old.count())
	return size, deletions
}

func (b *deltaBuilder) keep(old delta, from, to int) {
	if from < to {
		offsets, tags := old.index()
		b.stamps = append(b.stamps, old.stamps()[from:to]...)
		b.offsets = append(b.offsets, offsets[from*wordBytes:to*wordBytes]...)
		b.tags = append(b.tags, tags[from:to]...)
	}
}

// gather copies the changes that the offsets name, and makes those name the copies.
func (b *deltaBuilder) gather(old delta, changes record.Batch) {
	gathered := b.changes[:0]
	for i := range b.tags {
		source, offset := text.Bytes(string(old)), offsetIn(b.offsets, i)
		if offset > len(old) {
			source, offset = changes, offset-len(old)-text.TrailerBytes
		}
		binary.LittleEndian.PutUint32(b.offsets[i*wordBytes:], uint32(len(gathered)))
		gathered = append(gathered, firstChange(source[offset:])...)
	}
	b.changes = gathered
}
