package meta

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// ErrMalformed is the error for bytes that are not a valid encoding.
var ErrMalformed = fmt.Errorf("%w: malformed encoding", Invalid)

// requestFields is the number of fields in the wire form of a request.
const requestFields = 43

// Append appends the wire form of r: the operation, a uint with a bit for each
// field that is not zero, and those fields. Numbers are uints (times as their
// two's complement), and strings and the digest are bytes.
func (r *Request) Append(dst []byte) []byte {
	w := fieldWriter{body: append(dst, byte(r.Op))}
	w.str(r.Path)
	w.uint(r.Session)
	w.uint(r.ID)
	w.uint(uint64(r.TTL))
	w.uint(uint64(r.LeaseMode))
	w.uint(uint64(r.Limit))
	w.uint(uint64(r.Flags))
	w.uint(r.At)
	w.uint(r.Handle)
	w.uint(r.Lease)
	w.uint(uint64(r.Access))
	w.str(r.Name)
	w.str(r.Value)
	w.uint(uint64(r.Mode))
	w.uint(r.Size)
	w.digest(&r.Digest)
	w.uint(uint64(r.Set))
	w.uint(r.ToAt)
	w.str(r.ToPath)
	w.uint(r.IfInode)
	w.uint(r.IfVersion)
	w.uint(uint64(r.Type))
	w.uint(uint64(r.UID))
	w.uint(uint64(r.GID))
	w.uint(r.Device)
	w.uint(uint64(r.Atime))
	w.uint(uint64(r.Mtime))
	w.uint(r.Cursor)
	w.uint(uint64(r.RetainMode))
	w.uint(uint64(r.Until))
	w.uint(r.Period)
	w.user(r.As)
	w.uint(uint64(r.Space))
	w.uint(r.Start)
	w.uint(r.Length)
	w.uint(r.HintAt)
	w.str(r.HintName)
	w.uint(uint64(r.Prefix))
	w.uint(r.Files)
	w.uint(r.Cached)
	w.uint(r.IfTarget)
	w.uint(r.IfTargetVersion)
	w.uint(r.Unanswered)
	var bits [binary.MaxVarintLen64]byte
	return slices.Insert(w.body, len(dst)+1, binary.AppendUvarint(bits[:0], w.present)...)
}

// Decode fills r from its wire form and checks it. The strings of r share the
// memory of src.
func (r *Request) Decode(src string) error {
	f := fieldReader{reader: reader{rest: src}}
	r.Op = Op(f.byte())
	f.present = f.reader.uint(1<<requestFields - 1)
	r.Path = f.str()
	r.Session = f.uint(math.MaxUint64)
	r.ID = f.uint(math.MaxUint64)
	r.TTL = uint32(f.uint(math.MaxUint32))
	r.LeaseMode = LeaseMode(f.uint(math.MaxUint8))
	r.Limit = uint32(f.uint(math.MaxUint32))
	r.Flags = Flags(f.uint(math.MaxUint32))
	r.At = f.uint(math.MaxUint64)
	r.Handle = f.uint(math.MaxUint64)
	r.Lease = f.uint(math.MaxUint64)
	r.Access = Access(f.uint(math.MaxUint8))
	r.Name = f.str()
	r.Value = f.str()
	r.Mode = uint32(f.uint(math.MaxUint32))
	r.Size = f.uint(math.MaxUint64)
	r.Digest = Digest{}
	digest := f.str()
	if digest != "" && len(digest) != len(r.Digest) {
		f.fail()
	}
	copy(r.Digest[:], digest)
	r.Set = Set(f.uint(math.MaxUint32))
	r.ToAt = f.uint(math.MaxUint64)
	r.ToPath = f.str()
	r.IfInode = f.uint(math.MaxUint64)
	r.IfVersion = f.uint(math.MaxUint64)
	r.Type = Type(f.uint(math.MaxUint8))
	r.UID = uint32(f.uint(math.MaxUint32))
	r.GID = uint32(f.uint(math.MaxUint32))
	r.Device = f.uint(math.MaxUint64)
	r.Atime = int64(f.uint(math.MaxUint64))
	r.Mtime = int64(f.uint(math.MaxUint64))
	r.Cursor = f.uint(math.MaxUint64)
	r.RetainMode = RetainMode(f.uint(math.MaxUint8))
	r.Until = int64(f.uint(math.MaxUint64))
	r.Period = f.uint(math.MaxUint64)
	r.As = nil
	if f.has() {
		r.As = new(User)
		r.As.read(&f.reader)
	}
	r.Space = LockSpace(f.nonzero(math.MaxUint8))
	r.Start = f.nonzero(math.MaxUint64)
	r.Length = f.nonzero(math.MaxUint64)
	r.HintAt = f.nonzero(math.MaxUint64)
	r.HintName = f.nonempty()
	r.Prefix = uint8(f.nonzero(math.MaxUint8))
	r.Files = f.nonzero(math.MaxUint64)
	r.Cached = f.nonzero(math.MaxUint64)
	r.IfTarget = f.nonzero(math.MaxUint64)
	r.IfTargetVersion = f.nonzero(math.MaxUint64)
	r.Unanswered = f.nonzero(math.MaxUint64)
	if f.failed || f.rest != "" {
		return ErrMalformed
	}
	return r.Check()
}

func (u *User) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(u.UID))
	dst = binary.AppendUvarint(dst, uint64(u.GID))
	dst = binary.AppendUvarint(dst, uint64(len(u.Groups)))
	for _, group := range u.Groups {
		dst = binary.AppendUvarint(dst, uint64(group))
	}
	return dst
}

func (u *User) read(r *reader) {
	u.UID = uint32(r.uint(math.MaxUint32))
	u.GID = uint32(r.uint(math.MaxUint32))
	u.Groups = nil
	for range r.uint(MaxGroups) {
		u.Groups = append(u.Groups, uint32(r.uint(math.MaxUint32)))
	}
}

// Append appends the wire form of c. A caller followed by a request is a Call.
func (c *Caller) Append(dst []byte) []byte {
	var admin byte
	if c.Admin {
		admin = 1
	}
	return c.User.append(append(appendString(dst, c.Name), admin))
}

// Decode fills c from a caller followed by a request, checks it, and lets an
// administrator's As take effect. The strings of c share the memory of src.
func (c *Call) Decode(src string) error {
	r := reader{rest: src}
	c.Caller.Name = r.str()
	c.Caller.Admin = r.uint(1) == 1
	c.Caller.User.read(&r)
	if r.failed || len(c.Caller.Name) > MaxName {
		return ErrMalformed
	}
	if err := c.Request.Decode(r.rest); err != nil {
		return err
	}
	if c.As != nil {
		if !c.Caller.Admin {
			return fmt.Errorf("%w: only an administrator can act for another user", NotPermitted)
		}
		c.Caller.User, c.As = *c.As, nil
	}
	return nil
}

func appendString(dst []byte, s string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

// fieldWriter writes the fields that are not zero, and notes which they were.
type fieldWriter struct {
	body    []byte
	present uint64
	next    uint
}

func (w *fieldWriter) mark(set bool) bool {
	if set {
		w.present |= 1 << w.next
	}
	w.next++
	return set
}

func (w *fieldWriter) uint(v uint64) {
	if w.mark(v != 0) {
		w.body = binary.AppendUvarint(w.body, v)
	}
}

func (w *fieldWriter) str(s string) {
	if w.mark(s != "") {
		w.body = appendString(w.body, s)
	}
}

func (w *fieldWriter) digest(d *Digest) {
	if w.mark(*d != Digest{}) {
		w.body = append(append(w.body, byte(len(d))), d[:]...)
	}
}

func (w *fieldWriter) user(u *User) {
	if w.mark(u != nil) {
		w.body = u.append(w.body)
	}
}

// fieldReader undoes fieldWriter.
type fieldReader struct {
	reader
	present uint64
}

func (f *fieldReader) has() bool {
	set := f.present&1 != 0
	f.present >>= 1
	return set
}

func (f *fieldReader) uint(most uint64) uint64 {
	if !f.has() {
		return 0
	}
	return f.reader.uint(most)
}

// nonzero reads a field that older rules lack. It refuses a zero that is written
// out, which Needs would miss although an older program cannot decode it.
func (f *fieldReader) nonzero(most uint64) uint64 {
	if !f.has() {
		return 0
	}
	v := f.reader.uint(most)
	if v == 0 {
		f.fail()
	}
	return v
}

// nonempty is nonzero for a string.
func (f *fieldReader) nonempty() string {
	if !f.has() {
		return ""
	}
	s := f.reader.str()
	if s == "" {
		f.fail()
	}
	return s
}

func (f *fieldReader) str() string {
	if !f.has() {
		return ""
	}
	return f.reader.str()
}

// reader consumes the primitives of spec/SPEC.md. After the first failure it
// yields only zeros, so that its user can check once, at the end.
type reader struct {
	rest   string
	failed bool
}

func (r *reader) fail() { r.rest, r.failed = "", true }

func (r *reader) take(n uint64) string {
	if n > uint64(len(r.rest)) {
		r.fail()
		return ""
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) byte() byte {
	if b := r.take(1); b != "" {
		return b[0]
	}
	return 0
}

func (r *reader) uint(most uint64) uint64 {
	var v uint64
	for i := range min(len(r.rest), binary.MaxVarintLen64) {
		b := r.rest[i]
		v |= uint64(b&0x7f) << (7 * i)
		if b < 0x80 {
			if v > most || i == binary.MaxVarintLen64-1 && b > 1 {
				break
			}
			r.rest = r.rest[i+1:]
			return v
		}
	}
	r.fail()
	return 0
}

func (r *reader) u64() uint64 { return r.uint(math.MaxUint64) }

func (r *reader) skipNumbers(count int) {
	for range count {
		r.u64()
	}
}

func (r *reader) u32() uint32 { return uint32(r.uint(math.MaxUint32)) }

func (r *reader) int() int64 {
	v := r.u64()
	return int64(v>>1) ^ -int64(v&1)
}

func (r *reader) str() string { return r.take(r.u64()) }
