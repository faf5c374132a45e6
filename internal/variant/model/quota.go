package model

import (
	"math/big"

	"ledgerline/meta"
)

// quota is a row of the table of §10.
type quota struct {
	table                      byte
	perShare, forUsers, forAll int
}

// The figures are the text's, so that a wrong constant in package meta is noticed.
var (
	sessions   = quota{sessionTable, 2048, 150_000, 200_000}
	handles    = quota{handleTable, 16384, 750_000, 1_000_000}
	leases     = quota{leaseTable, 32768, 1_500_000, 2_000_000}
	retryUnits = quota{retryTable, 8192, 750_000, 1_000_000}
	watches    = quota{watchTable, 16, 3072, 4096}

	cacheLeases = quota{cacheTable, 1024, 150_000, 200_000}
)

func (q quota) useKey(name string) string { return string([]byte{useIndex, q.table}) + name }
func (q quota) totalKey() string          { return string([]byte{totalIndex, q.table}) }

func (r *request) isOutOf(q quota) bool {
	total := r.indexed(q.totalKey())
	if r.isOperator() {
		return total >= q.forAll
	}
	return total >= q.forUsers || r.hasUsed(q, 1)
}

// hasUsed reports whether the caller's name uses so many times what its shares allow.
func (r *request) hasUsed(q quota, times int) bool {
	shares, _ := read(r.state, key(sharesTable)+r.Caller.Name, func(d decoder) uint64 { return d.uint() })
	shares = max(shares, 1)
	if r.Caller.Admin {
		shares = max(shares, meta.AdminShares)
	}
	return r.indexed(q.useKey(r.Caller.Name)) >= times*int(shares)*q.perShare
}

func (r *request) setShares() meta.Code {
	if r.Limit > 1 {
		r.put(key(sharesTable)+r.Name, encoder{}.id(r.Limit))
	} else {
		r.delete(key(sharesTable) + r.Name)
	}
	return meta.OK
}

func (s *state) isVolume(i *inode) bool {
	return i.number != meta.Root && s.has(key(accountTable, i.number))
}

func (s *state) accountOf(p place) uint64 {
	way := p.way()
	if len(way) > 1 && s.isVolume(way[1]) {
		return way[1].number
	}
	return meta.Root
}

func (s *state) accountOfInode(i *inode) uint64 {
	if i.isOrphan() {
		return i.account
	}
	return s.accountOf(i.place)
}

func (r *request) addFiles(account uint64, change int) {
	r.charged = account
	r.fileRise.Add(&r.fileRise, big.NewInt(int64(change)))
}

func (r *request) addBytes(account, plus, minus uint64) {
	r.charged = account
	r.byteRise.Add(&r.byteRise, new(big.Int).SetUint64(plus))
	r.byteRise.Sub(&r.byteRise, new(big.Int).SetUint64(minus))
}

func (r *request) passesLimit() bool {
	passes := func(figure int64, rise *big.Int, limit uint64) bool {
		sum := new(big.Int).Add(big.NewInt(figure), rise)
		return rise.Sign() > 0 && limit != 0 && (r.isLost(figure) || sum.Cmp(new(big.Int).SetUint64(limit)) > 0)
	}
	a, _ := r.account(r.charged)
	return passes(a.files, &r.fileRise, r.bindingFileLimit(a)) || passes(a.bytes, &r.byteRise, a.byteLimit)
}

// bindingFileLimit leaves out the mark of an account that awaits its first count.
func (s *state) bindingFileLimit(a account) uint64 {
	if a.fileLimit>>56 == meta.AwaitingMark {
		return a.fileLimit % (1 << 56)
	}
	return a.fileLimit
}

// updateAccount adds the rises to the account's record, if it has one.
func (r *request) updateAccount() {
	a, found := r.account(r.charged)
	if found {
		a.files = r.raised(a.files, &r.fileRise)
		a.bytes = r.raised(a.bytes, &r.byteRise)
		r.put(key(accountTable, r.charged), a.encode())
	}
}

// isLost reports whether an account's figure no longer counts anything (§10).
func (s *state) isLost(figure int64) bool {
	return figure < 0 || figure == meta.Uncounted
}

// raised returns an account's figure after a rise, which may be negative.
func (s *state) raised(figure int64, rise *big.Int) int64 {
	sum := new(big.Int).Add(big.NewInt(figure), rise)
	switch {
	case s.isLost(figure):
		return figure
	case sum.Sign() < 0:
		return 0
	case !sum.IsInt64():
		return meta.Uncounted
	}
	return sum.Int64()
}

func (r *request) usage() meta.Code {
	subject, code := r.subject()
	if code != meta.OK {
		return code
	}
	p := subject.place
	number := r.accountOfInode(subject)
	if subject.isDirectory() && !subject.isOrphan() {
		p = subject.inside()
		number = r.accountOf(p)
	}
	a, _ := r.account(number)
	r.reply = append(r.section(usageTag).uint(number), a.encode()...)
	r.replyVault(p)
	if subject.member && subject.state == abandoned {
		r.reply = r.section(moreTag)
	}
	r.replyGauges(number)
	if r.flag(meta.WithHistory) {
		r.reply = r.section(historyTag).int(subject.opened).uint(subject.overwritten).int(r.switched())
	}
	return meta.OK
}

func (r *request) setQuota() meta.Code {
	subject, code := r.subject()
	switch {
	case code != meta.OK:
		return code
	case !subject.isDirectory() || subject.parent() != meta.Root:
		return meta.Invalid
	}
	a, _ := r.account(subject.number)
	a.fileLimit = r.Files
	a.byteLimit = r.Size
	r.put(key(accountTable, subject.number), a.encode())
	return meta.OK
}

func (r *request) setUsage() meta.Code {
	subject, code := r.subject()
	if code != meta.OK {
		return code
	}
	a, found := r.account(subject.number)
	if !found {
		return meta.Invalid
	}
	files, bytes := int64(r.Files), int64(r.Size)
	if r.flag(meta.Relative) {
		files = r.raised(a.files, big.NewInt(files-int64(r.Start)))
		bytes = r.raised(a.bytes, big.NewInt(bytes-int64(r.Length)))
	}
	if subject.number != meta.Root {
		rest, _ := r.account(meta.Root)
		rest.files = r.offset(rest.files, a.files, files)
		rest.bytes = r.offset(rest.bytes, a.bytes, bytes)
		r.put(key(accountTable, meta.Root), rest.encode())
	}
	a.files, a.bytes = files, bytes
	r.put(key(accountTable, subject.number), a.encode())
	return meta.OK
}

// offset returns a figure of account 1 after SetUsage has changed a volume's from one value to another.
func (s *state) offset(figure, from, to int64) int64 {
	if s.isLost(from) || s.isLost(to) {
		return figure
	}
	return s.raised(figure, big.NewInt(from-to))
}
