package bolt

import "ledgerline/meta"

// The tags of a reply's sections.
const (
	tagAttr = iota + 1
	tagEntry
	tagMore
	tagSession
	tagHandle
	tagLease
	tagValue
	tagName
	tagEvent
	tagCursor
	tagRange
)

// reply builds one reply at the end of a buffer.
type reply struct {
	buffer []byte
	start  int
}

func beginReply(buffer []byte) reply {
	return reply{buffer: append(buffer, byte(meta.OK)), start: len(buffer)}
}

// end sets the code, drops the sections if it is an error, and returns the buffer.
func (r *reply) end(code meta.Code) []byte {
	if code != meta.OK {
		r.buffer = append(r.buffer[:r.start], byte(code))
	}
	return r.buffer
}

// bytes returns the reply so far.
func (r *reply) bytes() []byte { return r.buffer[r.start:] }

func (r *reply) sections() []byte { return r.buffer[r.start+1:] }

// full reports whether a page that has so many items takes no more.
func (r *reply) full(items int, limit uint32) bool {
	return items == pageLimit(limit) || len(r.bytes()) >= meta.PageBytes
}

func pageLimit(limit uint32) int {
	if limit == 0 {
		return meta.MaxList
	}
	return int(limit)
}

// numbers adds a section that consists of uints.
func (r *reply) numbers(tag byte, numbers ...uint64) {
	r.buffer = appendUints(append(r.buffer, tag), numbers...)
}

// text adds a section that consists of one string.
func (r *reply) text(tag byte, text []byte) { r.buffer = appendBytes(append(r.buffer, tag), text) }

func (r *reply) attr(n *node) {
	r.numbers(tagAttr, n.number)
	r.buffer = appendBytes(r.buffer, n.record)
}

func (r *reply) entry(name []byte, inode uint64, record []byte) {
	r.text(tagEntry, name)
	r.buffer = appendBytes(appendUints(r.buffer, inode), record)
}

func (r *reply) lease(l *timerSlot) {
	r.numbers(tagLease, l.ID, l.inode)
	r.buffer = appendUints(append(r.buffer, byte(l.mode)), l.Deadline)
}
