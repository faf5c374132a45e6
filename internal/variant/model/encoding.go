package model

import (
	"encoding/binary"

	"ledgerline/meta"
)

// encoder appends the primitives of §1.
type encoder []byte

func (e encoder) byte(v byte) encoder    { return append(e, v) }
func (e encoder) uint(v uint64) encoder  { return binary.AppendUvarint(e, v) }
func (e encoder) id(v uint32) encoder    { return e.uint(uint64(v)) }
func (e encoder) int(v int64) encoder    { return binary.AppendVarint(e, v) }
func (e encoder) be16(v uint16) encoder  { return binary.BigEndian.AppendUint16(e, v) }
func (e encoder) be32(v uint32) encoder  { return binary.BigEndian.AppendUint32(e, v) }
func (e encoder) be64(v uint64) encoder  { return binary.BigEndian.AppendUint64(e, v) }
func (e encoder) raw(v string) encoder   { return append(e, v...) }
func (e encoder) bytes(v string) encoder { return e.uint(uint64(len(v))).raw(v) }

// decoder consumes the primitives of §1. It reads only records that the
// specification wrote, and panics on one that is cut short.
type decoder string

func (d *decoder) take(n uint64) string {
	taken := (*d)[:n]
	*d = (*d)[n:]
	return string(taken)
}

func (d *decoder) uint() (v uint64) {
	for shift := 0; ; shift += 7 {
		b := d.byte()
		v |= uint64(b&0x7f) << shift
		if b < 0x80 {
			return v
		}
	}
}

func (d *decoder) int() int64 {
	v := d.uint()
	return int64(v>>1) ^ -int64(v&1)
}

func (d *decoder) byte() byte    { return d.take(1)[0] }
func (d *decoder) id() uint32    { return uint32(d.uint()) }
func (d *decoder) bytes() string { return d.take(d.uint()) }

// The tables of §2.
const (
	changeTable  = 'c'
	entryTable   = 'd'
	handleTable  = 'h'
	inodeTable   = 'i'
	leaseTable   = 'l'
	retryTable   = 'r'
	sessionTable = 's'
	xattrTable   = 'x'

	globalsKey = "g"
)

// keyBytes is the length of a table's letter and one number.
const keyBytes = 1 + 8

func key(table byte, number uint64) string {
	return string(make(encoder, 0, keyBytes).byte(table).be64(number))
}

// numberOf returns the number that follows the table's letter.
func numberOf(key string) uint64 { return binary.BigEndian.Uint64([]byte(key[1:keyBytes])) }

func entryKey(directory uint64, name string) string { return key(entryTable, directory) + name }
func xattrKey(inode uint64, name string) string     { return key(xattrTable, inode) + name }

func handleKey(session, handle uint64) string {
	return string(encoder(key(handleTable, session)).be64(handle))
}

func retryKey(session, id uint64) string {
	return string(encoder(key(retryTable, session)).be16(uint16(id % meta.RetrySlots)))
}

type globals struct{ counter, purgeCursor, watches, firstEvent, nextEvent uint64 }

func (g globals) encode() encoder {
	return encoder{}.uint(g.counter).uint(g.purgeCursor).uint(g.watches).uint(g.firstEvent).uint(g.nextEvent)
}

func decodeGlobals(d decoder) globals {
	return globals{d.uint(), d.uint(), d.uint(), d.uint(), d.uint()}
}

type handle struct {
	inode  uint64
	access meta.Access
}

func (h handle) encode() encoder { return encoder{}.uint(h.inode).byte(byte(h.access)) }

func decodeHandle(d decoder) handle { return handle{d.uint(), meta.Access(d.byte())} }

type lease struct {
	inode, session uint64
	mode           meta.LeaseMode
	deadline       uint64
	space          meta.LockSpace // 0 unless it is a lock
	bytes          meta.Range
}

func (l lease) encode() encoder {
	e := encoder{}.uint(l.inode).uint(l.session).byte(byte(l.mode)).uint(l.deadline)
	if l.space == 0 {
		return e
	}
	return e.byte(byte(l.space)).uint(l.bytes.Start).uint(l.bytes.Length)
}

func decodeLease(d decoder) lease {
	l := lease{inode: d.uint(), session: d.uint(), mode: meta.LeaseMode(d.byte()), deadline: d.uint()}
	if d != "" {
		l.space = meta.LockSpace(d.byte())
		l.bytes = meta.Range{Start: d.uint(), Length: d.uint()}
	}
	return l
}

type retry struct {
	id, leaseTime uint64
	reply         string
}

func (r retry) encode() encoder { return encoder{}.uint(r.id).uint(r.leaseTime).raw(r.reply) }

func decodeRetry(d decoder) retry {
	id, leaseTime := d.uint(), d.uint()
	return retry{id, leaseTime, string(d)}
}

type session struct {
	name            string
	ttlMillis       uint32
	deadline, floor uint64
}

func (s session) encode() encoder {
	return encoder{}.bytes(s.name).id(s.ttlMillis).uint(s.deadline).uint(s.floor)
}

func decodeSession(d decoder) session { return session{d.bytes(), d.id(), d.uint(), d.uint()} }

// inode is a decoded copy of an inode record. Changing it changes nothing
// until it is put.
type inode = meta.Attr

func encodeInode(i *inode) encoder {
	e := make(encoder, 0, 96).byte(byte(i.Type)).id(i.Mode).id(i.UID).id(i.GID).
		uint(i.Nlink).uint(i.Size).uint(i.Parent).uint(i.Version - i.Inode).
		int(i.Ctime).int(i.Mtime - i.Ctime).int(i.Atime - i.Ctime).byte(0)
	extras := len(e) - 1
	extra := func(bit byte, present bool) bool {
		if present {
			e[extras] |= bit
		}
		return present
	}
	if extra(0x01, i.Digest != meta.Digest{}) {
		e = append(e, i.Digest[:]...)
	}
	if extra(0x02, i.Locator != "") {
		e = e.bytes(i.Locator)
	}
	if extra(0x04, i.Text != "") {
		e = e.bytes(i.Text)
	}
	if extra(0x08, i.Device != 0) {
		e = e.uint(i.Device)
	}
	if extra(0x10, i.Xattrs != 0) {
		e = e.id(i.Xattrs)
	}
	if extra(0x20, i.RetainMode != 0 || i.RetainUntil != 0 || i.DefaultMode != 0 || i.DefaultPeriod != 0) {
		e = e.byte(byte(i.RetainMode)).int(i.RetainUntil).byte(byte(i.DefaultMode)).uint(i.DefaultPeriod)
	}
	if extra(0x40, len(i.Holds) != 0) {
		e = e.uint(uint64(len(i.Holds)))
		for _, hold := range i.Holds {
			e = e.bytes(hold)
		}
	}
	extra(0x80, i.Watched)
	return e
}
