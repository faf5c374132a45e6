package varianttest

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"ledgerline/meta"
)

const (
	benchSessions = 40_000
	hotDirs       = 10 // they hold a fifth of the files
	filesPerDir   = 20
)

// traffic makes the benchmark's requests. It keeps a file as two numbers, so
// that its own heap does not burden the variant's garbage collector.
type traffic struct {
	*rand.Rand
	dirs     []string // each ends with a slash
	files    []benchFile
	lastName uint32
	zipf     float64

	firstSession, lastID, keptAlive uint64
	handles, leases                 []grant
}

type benchFile struct{ dir, name uint32 }

// grant is a handle or a lease.
type grant struct{ session, number uint64 }

// mix is a workload: its skew, and how many of 1000 requests are of each kind.
type mix struct {
	name   string
	zipf   float64
	shares []share
}

type share struct {
	perMille int
	request  func(*traffic) meta.Request
}

var mixes = []mix{
	{"browse", 0.99, []share{
		{630, (*traffic).stat}, {40, (*traffic).statMissing}, {90, (*traffic).list}, {50, (*traffic).getXattr},
		{70, (*traffic).open}, {70, (*traffic).close}, {27, (*traffic).create}, {13, (*traffic).rename},
		{8, (*traffic).unlink}, {2, (*traffic).setAttr},
	}},
	{"ingest", 0.7, []share{
		{250, (*traffic).create}, {100, (*traffic).open}, {100, (*traffic).close}, {90, (*traffic).setXattr},
		{50, (*traffic).setAttr}, {40, (*traffic).rename}, {8, (*traffic).mkdir}, {29, (*traffic).unlink},
		{230, (*traffic).stat}, {70, (*traffic).statMissing}, {33, (*traffic).list},
	}},
	{"leases", 0.9, []share{
		{460, (*traffic).acquire}, {30, (*traffic).renew}, {290, (*traffic).stat}, {20, (*traffic).statMissing},
		{30, (*traffic).list}, {50, (*traffic).open}, {50, (*traffic).close}, {30, (*traffic).create},
		{15, (*traffic).setAttr}, {5, (*traffic).rename}, {20, (*traffic).unlink},
	}},
}

// wheel returns each kind of request as many times as its share.
func (m mix) wheel() (wheel []func(*traffic) meta.Request) {
	for _, s := range m.shares {
		wheel = append(wheel, slices.Repeat([]func(*traffic) meta.Request{s.request}, s.perMille)...)
	}
	return wheel
}

// benchName spells a number as 10 to 40 random letters.
func benchName(number uint32) string {
	const letters = "abcdefghijklmnopqrstuvwxyz012345"
	random := rand.NewPCG(uint64(number), 0)
	name := make([]byte, 10+random.Uint64()%31)
	for i := range name {
		name[i] = letters[random.Uint64()%uint64(len(letters))]
	}
	return string(name)
}

func (t *traffic) path(f benchFile) string { return t.dirs[f.dir] + benchName(f.name) }

func (t *traffic) newName() uint32 {
	t.lastName++
	return t.lastName
}

// popular draws a file by an approximation of Zipf's law, and scatters the
// ranks over the tree.
func (t *traffic) popular() benchFile {
	n, exponent := float64(*benchFiles), 1-t.zipf
	rank := math.Pow((math.Pow(n, exponent)-1)*t.Float64()+1, 1/exponent)
	return t.files[uint64(rank)*2654435761%uint64(min(*benchFiles, len(t.files)))]
}

func (t *traffic) anyDir() uint32 {
	if t.IntN(5) == 0 {
		return uint32(1 + min(t.IntN(hotDirs), t.IntN(hotDirs)))
	}
	return t.Uint32N(uint32(len(t.dirs)))
}

func (t *traffic) digest() (d meta.Digest) {
	for i := 0; i < len(d); i += 8 {
		binary.LittleEndian.PutUint64(d[i:], t.Uint64())
	}
	return d
}

// mkdir grows a tree whose files lie up to eight names deep.
func (t *traffic) mkdir() meta.Request {
	const deepestParent = 6
	parent := t.dirs[t.IntN(len(t.dirs))]
	for depth, i := 0, 0; i < len(parent); i++ {
		if parent[i] == '/' {
			if depth++; depth == deepestParent {
				parent = parent[:i+1]
			}
		}
	}
	t.dirs = append(t.dirs, parent+benchName(t.newName())+"/")
	return meta.Request{Op: meta.OpMkdir, Path: t.dirs[len(t.dirs)-1], Mode: 0o755}
}

func (t *traffic) create() meta.Request { return t.createIn(t.anyDir()) }

func (t *traffic) createIn(dir uint32) meta.Request {
	f := benchFile{dir, t.newName()}
	t.files = append(t.files, f)
	return meta.Request{Op: meta.OpCreate, Path: t.path(f), Mode: 0o644, Size: t.Uint64N(1 << 24), Digest: t.digest()}
}

func (t *traffic) unlink() meta.Request {
	i, last := t.IntN(len(t.files)), len(t.files)-1
	path := t.path(t.files[i])
	t.files[i], t.files = t.files[last], t.files[:last]
	return meta.Request{Op: meta.OpUnlink, Path: path}
}

func (t *traffic) rename() meta.Request {
	f := &t.files[t.IntN(len(t.files))]
	from := t.path(*f)
	*f = benchFile{t.anyDir(), t.newName()}
	return meta.Request{Op: meta.OpRename, Path: from, ToPath: t.path(*f)}
}

func (t *traffic) stat() meta.Request {
	return meta.Request{Op: meta.OpStat, Path: t.path(t.popular())}
}

func (t *traffic) statMissing() meta.Request {
	return meta.Request{Op: meta.OpStat, Path: t.path(benchFile{t.popular().dir, t.newName()})}
}

// list reads a directory's first page, or half the time a later one.
func (t *traffic) list() meta.Request {
	f := t.popular()
	request := meta.Request{Op: meta.OpList, Path: t.dirs[f.dir], Limit: 100}
	if f.dir <= hotDirs && t.IntN(2) == 0 {
		request.Name = benchName(f.name)
	}
	return request
}

func (t *traffic) getXattr() meta.Request {
	return meta.Request{Op: meta.OpGetXattr, Path: t.path(t.popular()), Name: "user.origin"}
}

func (t *traffic) setXattr() meta.Request {
	return meta.Request{Op: meta.OpSetXattr, Path: t.path(t.popular()), Name: "user.origin", Value: benchName(t.Uint32())}
}

func (t *traffic) setAttr() meta.Request {
	return meta.Request{Op: meta.OpSetAttr, Path: t.path(t.popular()), Set: meta.SetContent, Size: t.Uint64N(1 << 24), Digest: t.digest()}
}

func (t *traffic) open() meta.Request {
	return meta.Request{Op: meta.OpOpen, Path: t.path(t.popular()), Access: meta.Read}
}

func (t *traffic) close() meta.Request {
	if len(t.handles) < 5000 {
		return t.open()
	}
	h := t.handles[0]
	t.handles = t.handles[1:]
	return meta.Request{Op: meta.OpClose, Session: h.session, Handle: h.number}
}

func (t *traffic) acquire() meta.Request {
	return meta.Request{Op: meta.OpAcquire, Path: t.path(t.popular()), LeaseMode: meta.Shared, TTL: 2000 + t.Uint32N(6000)}
}

func (t *traffic) renew() meta.Request {
	if len(t.leases) == 0 {
		return t.acquire()
	}
	l := t.leases[t.IntN(len(t.leases))]
	return meta.Request{Op: meta.OpRenew, Session: l.session, Lease: l.number, TTL: 8000}
}

func (t *traffic) keepAlive() meta.Request {
	t.keptAlive++
	return meta.Request{Op: meta.OpKeepAlive, Session: t.firstSession + t.keptAlive%benchSessions}
}

// call gives a write its session, once there are any, and an ID that
// overwrites that session's one retry record.
func (t *traffic) call(request meta.Request) meta.Call {
	if t.firstSession != 0 && request.Op.NeedsID() {
		if request.Session == 0 {
			request.Session = t.firstSession + t.Uint64N(benchSessions)
		}
		t.lastID += meta.RetrySlots
		request.ID = t.lastID
	}
	return meta.Call{Caller: alice, Request: request}
}

func (t *traffic) learn(call *meta.Call, reply *meta.Reply) {
	switch {
	case call.Op == meta.OpOpenSession && t.firstSession == 0:
		t.firstSession = reply.Session
	case call.Op == meta.OpOpen:
		t.handles = append(t.handles, grant{call.Session, reply.Handle})
	case call.Op == meta.OpAcquire:
		remember(&t.leases, grant{call.Session, reply.Lease.ID}, 50_000)
	}
}
