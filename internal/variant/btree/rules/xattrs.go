package rules

import (
	"strings"

	"ledgerline/meta"
)

// An xattr is what an inode has under the request's name.
type xattr struct {
	exists bool
	length uint64
	// small is the value of a small one, and large the x record of a large one.
	small, large []byte
}

func (t *task) namedXattr(i *inode) xattr {
	for name, value := range i.small.pairs() {
		if string(name) == t.Name {
			return xattr{exists: true, length: uint64(len(value)), small: value}
		}
	}
	if i.largeCount == 0 {
		return xattr{}
	}
	record := t.get(t.key(xattrTable, i.number, t.Name))
	if record == nil {
		return xattr{}
	}
	d := decoder{record}
	return xattr{exists: true, length: d.uint(), large: record}
}

// hidesXattr reports whether reads treat an xattr as if it were not there (§7).
func (t *task) hidesXattr(name string) bool {
	return !t.isSuperuser() && meta.IsTrustedXattr(name)
}

type getXattr struct{}

func (op getXattr) declare(f footprint) { op.value(f.task) }

func (getXattr) value(t *task) ([]byte, meta.Code) {
	i, code := t.subject()
	if code != meta.OK {
		return nil, code
	}
	if !t.may(&i.ownership, mayRead) {
		return nil, meta.AccessDenied
	}
	x := t.namedXattr(i)
	switch {
	case !x.exists || t.hidesXattr(t.Name):
		return nil, meta.NoAttribute
	case t.isLight() && x.length > meta.LightValue:
		return nil, meta.NeedsHeavy
	case x.large == nil:
		return x.small, meta.OK
	}
	return t.get(t.key(valueTable, i.number, t.Name)), meta.OK
}

func (op getXattr) run(t *task) meta.Code {
	value, code := op.value(t)
	t.reply = t.reply.byte(valueSection).bytes(value)
	return code
}

type listXattr struct{}

func (listXattr) declare(f footprint) { f.onLargeXattrs(f.onSubject()) }

func (listXattr) run(t *task) meta.Code {
	i, code := t.subject()
	if code != meta.OK {
		return code
	}
	show := func(name []byte) {
		if !t.hidesXattr(string(name)) {
			t.reply = t.reply.byte(nameSection).bytes(name)
		}
	}
	large := t.largeXattrs(i)
	for name := range i.small.pairs() {
		for ; !large.isDone() && string(large.name) < string(name); large.advance() {
			show(large.name)
		}
		show(name)
	}
	for ; !large.isDone(); large.advance() {
		show(large.name)
	}
	return meta.OK
}

// ofXattr is what SetXattr and RemoveXattr have in common.
type ofXattr struct{}

func (ofXattr) declare(f footprint) {
	i := f.onChange()
	if i != nil {
		f.namedXattr(i)
	}
}

// isExempt lets an operator name the store of contents and the homes of volumes, and keep the tools' records, even if the root is locked.
func (ofXattr) isExempt(t *task, i *inode) bool {
	isSetting := t.Name == meta.StoreXattr || t.Name == meta.HomesXattr
	isOfTools := strings.HasPrefix(t.Name, meta.OwnXattrPrefix)
	return i.number == meta.Root && (isSetting || isOfTools) && t.isOperator()
}

func (ofXattr) isReserved(t *task, i *inode) bool {
	isAnothersSymlink := i.kind == meta.TypeSymlink && !t.owns(&i.ownership)
	return (isAnothersSymlink || meta.IsPrivilegedXattr(t.Name) && !t.isSuperuser())
}

func (op ofXattr) find(t *task) (*inode, xattr, meta.Code) {
	i, code := t.guardedSubject()
	switch {
	case code != meta.OK:
		return nil, xattr{}, code
	case t.isProtectedFromChange(i) && !op.isExempt(t, i):
		return nil, xattr{}, meta.Retained
	case op.isReserved(t, i):
		return nil, xattr{}, meta.NotPermitted
	case i.isDirectory() && i.mode&sticky != 0 && !t.owns(&i.ownership):
		return nil, xattr{}, meta.NotPermitted
	case !t.may(&i.ownership, mayWrite):
		return nil, xattr{}, meta.AccessDenied
	}
	return i, t.namedXattr(i), meta.OK
}

// replace removes the old xattr, if there is one, and adds the request's if adds is set.
func (op ofXattr) replace(t *task, i *inode, old xattr, adds bool) meta.Code {
	t.bill.freedBytes = i.charge()
	taken := i.roomTaken()
	if old.large != nil {
		i.largeCount--
		i.largeBytes -= uint64(len(t.Name)) + old.length
	}
	newBytes := len(t.Name) + len(t.Value)
	smallBytes := newBytes
	for name, value := range i.small.pairs() {
		if string(name) != t.Name {
			smallBytes += len(name) + len(value)
		}
	}
	addsLarge := adds && smallBytes > meta.SmallXattrBytes
	var item []byte
	if addsLarge {
		t.bill.needRoom(i.uid)
		i.largeCount++
		i.largeBytes += uint64(newBytes)
	} else if adds {
		item = t.claim(t.room().string(t.Name).string(t.Value))
	}
	i.small = i.small.with(t.Name, item, 2)
	t.bill.addedBytes = i.charge()
	t.bill.isOfSetting = op.isExempt(t, i)
	code := t.approveChange(i)
	if code != meta.OK {
		return code
	}
	if old.large != nil {
		t.deleteLargeXattr(i, t.Name, old.large)
	}
	if addsLarge {
		length := t.claim(t.room().uint(uint64(len(t.Value))))
		t.set(t.key(xattrTable, i.number, t.Name), nil, length)
		t.set(t.key(valueTable, i.number, t.Name), nil, t.claim(t.room().rest(t.Value)))
	}
	t.useRoom(i.uid, i.roomTaken()-taken)
	t.restamp(i)
	t.replyAttr(i)
	return meta.OK
}

type setXattr struct{ ofXattr }

func (op setXattr) run(t *task) meta.Code {
	i, old, code := op.find(t)
	switch {
	case code != meta.OK:
		return code
	case old.exists && t.has(meta.NoReplace):
		return meta.Exists
	case !old.exists && t.has(meta.MustExist):
		return meta.NoAttribute
	case !old.exists && i.small.count+i.largeCount >= meta.MaxXattrs:
		return meta.NoSpace
	}
	return op.replace(t, i, old, true)
}

type removeXattr struct{ ofXattr }

func (op removeXattr) run(t *task) meta.Code {
	i, old, code := op.find(t)
	switch {
	case code != meta.OK:
		return code
	case !old.exists:
		return meta.NoAttribute
	}
	return op.replace(t, i, old, false)
}
