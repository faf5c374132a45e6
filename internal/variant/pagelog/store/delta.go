package store

import (
	"encoding/binary"
	"strings"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

// delta is the changes that one page lacks, and never changes itself. Unless it is empty, it is how many changes it has, how many of
// those are deletions, a byte of each key's hash, the offset of each change and of their end, and a sorted batch. Numbers have four bytes.
type delta string

const (
	wordBytes = 4
	tagsAt    = 2 * wordBytes
	// maxTagged is the most changes among which tags are quicker than halving.
	maxTagged = 256
)

func (d delta) word(at int) int {
	if d == "" {
		return 0
	}
	return int(binary.LittleEndian.Uint32(text.Bytes(string(d[at:]))))
}

func (d delta) count() int { return d.word(0) }

func (d delta) deletions() int { return d.word(wordBytes) }

// offset is counted from the start of the batch.
func (d delta) offset(i int) int { return d.word(tagsAt + d.count() + i*wordBytes) }

// changes returns those from one up to but not including another.
func (d delta) changes(from, to int) record.Batch {
	batch := d[tagsAt+d.count()*(1+wordBytes)+wordBytes:]
	return text.Bytes(string(batch[d.offset(from):d.offset(to)]))
}

func (d delta) at(i int) shelf.Entry {
	change, _, _ := d.changes(i, i+1).Next()
	return entryOf(change)
}

func tagOf(mixer *keyed.Mixer, key string) byte { return byte(mixer.Name(0, key)) }

// prefetch is for the change that get will probably return.
func (d delta) prefetch(mixer *keyed.Mixer, key string) {
	count := d.count()
	if count == 0 || count > maxTagged {
		return
	}
	i := strings.IndexByte(string(d[tagsAt:tagsAt+count]), tagOf(mixer, key))
	if i >= 0 {
		text.Prefetch(text.Of(d.changes(i, i+1)))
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
	tag := tagOf(mixer, key)
	for i := first; ; i++ {
		skipped := strings.IndexByte(string(d[tagsAt+i:tagsAt+count]), tag)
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
	offsets, batch := text.Bytes(string(d[tagsAt+count:])), d.changes(0, count)
	for high := count; low < high; {
		middle := (low + high) / 2
		switch strings.Compare(firstKey(batch[binary.LittleEndian.Uint32(offsets[middle*wordBytes:]):]), key) {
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

// since returns the changes that an earlier delta of the same page did not have.
func (d delta) since(earlier delta) (later record.Batch) {
	if d == earlier {
		return nil
	}
	from := 0
	for i := range d.count() {
		change := d.at(i)
		var found bool
		from, found = earlier.search(from, change.Key)
		if !found || earlier.at(from) != change {
			later = append(later, d.changes(i, i+1)...)
		}
	}
	return later
}

// deltaBuilder is room in which deltas are made.
type deltaBuilder struct {
	mixer *keyed.Mixer
	// head is all that comes before the offsets.
	head, offsets, batch []byte
}

// merge adds to the delta in a cell a sorted batch.
func (b *deltaBuilder) merge(cell *text.Atomic, changes record.Batch) {
	old := delta(cell.Load())
	b.head = append(b.head[:0], make([]byte, tagsAt)...)
	b.batch = b.batch[:0]
	b.offsets = b.offsets[:0]
	deletions := old.deletions()
	copied := 0
	for len(changes) > 0 {
		change, after, _ := changes.Next()
		at, replaces := old.search(copied, text.Of(change.Key))
		b.copy(old, copied, at)
		copied = at
		if replaces {
			copied++
		}
		if replaces && old.at(at).Deleted {
			deletions--
		}
		if change.Deleted {
			deletions++
		}
		b.head = append(b.head, tagOf(b.mixer, text.Of(change.Key)))
		b.addWord(len(b.batch))
		b.batch = append(b.batch, changes[:len(changes)-len(after)]...)
		changes = after
	}
	b.copy(old, copied, old.count())
	b.addWord(len(b.batch))
	binary.LittleEndian.PutUint32(b.head, uint32(len(b.head)-tagsAt))
	binary.LittleEndian.PutUint32(b.head[wordBytes:], uint32(deletions))
	cell.Store(b.head, b.offsets, b.batch)
}

func (b *deltaBuilder) addWord(n int) {
	b.offsets = binary.LittleEndian.AppendUint32(b.offsets, uint32(n))
}

func (b *deltaBuilder) copy(old delta, from, to int) {
	if from == to {
		return
	}
	shift := len(b.batch) - old.offset(from)
	added := len(b.offsets)
	b.offsets = append(b.offsets, old[tagsAt+old.count():][from*wordBytes:to*wordBytes]...)
	for words := b.offsets[added:]; shift != 0 && len(words) >= wordBytes; words = words[wordBytes:] {
		binary.LittleEndian.PutUint32(words, binary.LittleEndian.Uint32(words)+uint32(shift))
	}
	b.head = append(b.head, old[tagsAt+from:tagsAt+to]...)
	b.batch = append(b.batch, old.changes(from, to)...)
}
