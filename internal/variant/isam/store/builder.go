package store

import (
	"encoding/binary"
	"slices"
)

// builder lays rows out in pages, from which areas are cut. Rows come in key order.
//
// data holds every page in pages, of which only the last may be open.
type builder struct {
	secret secret
	form
	unpacker

	data    []byte
	pages   []draftPage
	open    bool
	lastKey []byte
	// model is that of the open page, and points into firstValue.
	model                      model
	firstValue, packed, suffix []byte
	// hashes has one for each row, if the table has filters.
	hashes []uint64
	// image is the area that was cut last, as it goes to the disk.
	image []byte
}

type draftPage struct {
	offset int
	rows   int
	fence  []byte
}

// reset readies an empty builder for another section.
func (b *builder) reset(t *Tables, of *section) {
	b.secret = t.secret
	b.form = t.schema.formOf(of)
	b.lastKey = b.lastKey[:0]
}

// add takes a value that is packed against a model, unless that is nil.
func (b *builder) add(key, value []byte, from *model) {
	const mostLengthBytes = 7
	shared := commonPrefix(b.lastKey, key)
	sharing, suffix := b.abbreviate(key, shared)
	packed := b.pack(value, from)
	if b.open && len(b.data)-b.page().offset+mostLengthBytes+len(suffix)+len(packed) > b.pageBytes {
		b.closePage()
	}
	if b.open {
		b.data = appendRow(b.data, sharing, suffix, packed)
	} else {
		b.openPage(key, shared)
		b.data = appendRow(b.data, 0, key, b.packFirst(b.unpack(value, from)))
	}
	b.page().rows++
	b.lastKey = append(b.lastKey[:shared], key[shared:]...)
	if b.filtered {
		b.hashes = append(b.hashes, b.secret.hash(key))
	}
}

func (b *builder) abbreviate(key []byte, shared int) (sharing int, suffix []byte) {
	mayRepeat := !b.filtered && shared < secondNumberAt && min(len(key), len(b.lastKey)) >= secondNumberEnd
	if !mayRepeat || string(key[secondNumberAt:secondNumberEnd]) != string(b.lastKey[secondNumberAt:secondNumberEnd]) {
		return 2 * shared, key[shared:]
	}
	b.suffix = append(b.suffix[:0], key[shared:secondNumberAt]...)
	b.suffix = append(b.suffix, key[secondNumberEnd:]...)
	return 2*shared + 1, b.suffix
}

func (b *builder) pack(value []byte, from *model) []byte {
	switch {
	case b.columns == nil || value == nil:
		return value
	case from != nil && b.model.canRepack(value, from):
		b.packed = b.model.repack(b.packed[:0], value, from)
	default:
		b.packed = b.model.pack(b.packed[:0], b.unpack(value, from))
	}
	return b.packed
}

// packFirst packs a value against nothing, and makes it the model.
func (b *builder) packFirst(value []byte) []byte {
	b.model = model{}
	packed := b.pack(value, nil)
	b.firstValue = append(b.firstValue[:0], value...)
	b.model.set(b.columns, b.firstValue)
	return packed
}

func (b *builder) page() *draftPage { return &b.pages[len(b.pages)-1] }

func (b *builder) openPage(key []byte, shared int) {
	fence := key
	if len(b.lastKey) > 0 {
		fence = key[:shared+1]
	}
	b.pages = append(b.pages, draftPage{offset: len(b.data), fence: slices.Clone(fence)})
	b.data = append(b.data, make([]byte, pageHeaderBytes)...)
	b.open = true
}

func (b *builder) closePage() {
	if b.open {
		b.data = endPage(b.data, b.page().offset)
		b.open = false
	}
}

// endPage gives the last page of data its length and its padding.
func endPage(data []byte, offset int) []byte {
	binary.LittleEndian.PutUint32(data[offset+4:], uint32(len(data)-offset-pageHeaderBytes))
	return append(data, make([]byte, -len(data)&(blockBytes-1))...)
}

// cut takes away the first pages, which are closed, as an area whose bytes it leaves in image.
func (b *builder) cut(id areaID, pages int) *area {
	end := len(b.data)
	if pages < len(b.pages) {
		end = b.pages[pages].offset
	}
	a := &area{id: id, form: b.form, pageBlocks: end / blockBytes}
	if pages == len(b.pages) {
		a.lastKey = slices.Clone(b.lastKey)
	}
	var draft outline
	for i, page := range b.pages[:pages] {
		pageID{id, i}.seal(b.data[page.offset:])
		draft.mark(page.offset / blockBytes)
		draft.fences = append(draft.fences, page.fence...)
		a.rows += page.rows
	}
	draft.mark(a.pageBlocks)
	if b.filtered {
		draft.filter = newFilter(b.hashes[:a.rows])
		b.hashes = slices.Delete(b.hashes, 0, a.rows)
	}

	b.image = append(b.image[:0], b.data[:end]...)
	b.image = append(b.image, make([]byte, pageHeaderBytes)...)
	b.image = endPage(draft.appendTo(b.image), end)
	a.outlineID().seal(b.image[end:])
	a.outline = parseOutline(pageBody(b.image[end:]))
	a.blocks = len(b.image) / blockBytes

	b.data = b.data[:copy(b.data, b.data[end:])]
	b.pages = slices.Delete(b.pages, 0, pages)
	for i := range b.pages {
		b.pages[i].offset -= end
	}
	return a
}
