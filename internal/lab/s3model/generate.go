package s3model

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// NewWorld is the world for which a Generator makes calls. Its buckets' names begin with prefix,
// so that histories can follow each other in one cell: a locked bucket cannot be cleared away.
func NewWorld(prefix string, minPart int) World {
	return World{MinPart: minPart, Buckets: map[string]Bucket{
		prefix + "plain":    {Owner: Alice, Access: Shared},
		prefix + "private":  {Owner: Bob},
		prefix + "readable": {Owner: Alice, Access: Readable},
		prefix + "lock":     {Owner: Alice, Access: Shared, Lock: true},
		prefix + "default":  {Owner: Alice, Access: Shared, Lock: true, Mode: Governance, Days: 1, Exempt: "a/"},
		prefix + "vault":    {Owner: Alice, Access: Shared, Lock: true, Mode: Compliance, Days: 1, Vault: true, Settle: 2 * Second},
	}}
}

// keyFamilies are keys that get in each other's way. The bytes of " ", "-" and "." sort below "/", and "0" just above it.
var keyFamilies = [][]string{
	{"a", "b"},
	{"a", "a/b", "a/", "a/b/c"},
	{"a/b", "a-", "a.b", "a0", "a-/c"},
	{"a/b", "a/c", "a/b/", "b"},
	{"a b+%2F", "é/\ufffd", "é/\U00010000", strings.Repeat("n", maxName)},
}

// dirNames are the only names that ever are directories, so that a rename of any other moves a file.
// Each family has a name that is among them, and one that is not.
var dirNames = []string{"a", "a/b", "a-", "é"}

var badKeys = []string{
	"a//b", "/a", "a/./b", "../a", "a\x00", "a\xff", reservedPrefix + "partial-x",
	strings.Repeat("n", maxName+1), strings.Repeat("n/", maxKey/2) + "n",
}

// mixes are the kinds of call that one history dwells on. A kind is as likely as it is frequent in its mix.
var mixes = [][]Kind{
	{Put, Put, Put, Get, Get, Head, Copy, Delete, Delete, DeleteBatch, GetTags, PutTags},
	{Put, Put, Put, Delete, Delete, ListV1, ListV2, ListV2, MountMkdir},
	{CreateUpload, PutPart, PutPart, PutPart, PutPart, ListParts, Complete, Complete, Complete, Complete, Get, Delete, Abort},
	{Put, Put, Put, Delete, Delete, Head, GetRetention, GetRetention, PutRetention, GetHold, PutHold, PutTags, PutLockConfig, MountWrite, MountUnlink},
	{Put, Put, Get, Delete, ListV2, MountRead, MountWrite, MountWrite, MountUnlink, MountRename, MountMkdir, MountRmdir},
	{CreateBucket, CreateBucket, DeleteBucket, DeleteBucket, ListBuckets, GetLockConfig, PutLockConfig, Put, Copy, Delete, ListV1},
}

var allKinds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(mixes...))))

// Generator makes the calls of one history. The seed picks one hot bucket, a few keys and a mix of kinds,
// so that calls meet. Equal seeds, times and answers give equal calls. It is not safe for concurrent use.
type Generator struct {
	rand    *rand.Rand
	minPart int
	buckets []string // the first is hot
	keys    []string
	mix     []Kind
	made    int
	queued  []Op // calls that come before any fresh one

	// What answers have shown, so that calls can name it.
	etags, versions map[string]string // by path
	uploads         []Op              // with Ref, User, Upload and Parts
}

// NewGenerator makes a generator for NewWorld(prefix, minPart).
func NewGenerator(seed uint64, prefix string, minPart int) *Generator {
	g := &Generator{
		rand:     rand.New(rand.NewPCG(seed, 63)),
		minPart:  minPart,
		etags:    map[string]string{},
		versions: map[string]string{},
	}
	hot := pick(g, "plain", "plain", "plain", "lock", "lock", "default", "default", "vault", "vault", "private", "readable", "new")
	for _, name := range []string{hot, "plain", "private", "readable", "lock", "default", "vault", "new"} {
		g.buckets = append(g.buckets, prefix+name)
	}
	g.keys = pick(g, keyFamilies...)
	g.mix = pick(g, mixes...)
	return g
}

func pick[T any](g *Generator, from ...T) T { return from[g.rand.IntN(len(from))] }

func (g *Generator) oneIn(n int) bool { return g.rand.IntN(n) == 0 }

// rarely is one of some values once in n times, and otherwise zero.
func rarely[T any](g *Generator, n int, from ...T) T {
	var zero T
	if !g.oneIn(n) {
		return zero
	}
	return pick(g, from...)
}

// Next makes a call that is to be sent at a time.
func (g *Generator) Next(now Time) Op {
	g.made++
	if len(g.queued) > 0 {
		op := g.queued[0]
		g.queued = g.queued[1:]
		return op
	}
	op := g.fresh(now)
	g.queued = g.rivals(op)
	return op
}

// rivals are calls for the other clients to make while a write is under way, which is when a race would show.
func (g *Generator) rivals(op Op) []Op {
	look := Op{Kind: Get, User: op.User, Ref: Ref{Bucket: op.Bucket, Key: op.Key}}
	switch {
	case op.Kind == Complete:
		return slices.Repeat([]Op{look}, 4+g.rand.IntN(3))
	case op.Kind == Put && op.IfMatch+op.IfNoneMatch != "" && !isDir(op.Key) && g.oneIn(2):
		op.Body, op.MD5, op.SHA256 = op.Body+"'", "", ""
		return []Op{op}
	case !op.Kind.builds() || !g.oneIn(4):
		return nil
	case mayLock(op.Bucket):
		look.Kind = GetRetention
	}
	return slices.Repeat([]Op{look}, 1+g.rand.IntN(3))
}

func mayLock(bucket string) bool {
	return strings.HasSuffix(bucket, "lock") || strings.HasSuffix(bucket, "default") || strings.HasSuffix(bucket, "vault")
}

// uploadKind steers towards uploads that have something to complete.
func (g *Generator) uploadKind(k Kind) Kind {
	switch {
	case k != PutPart && k != Complete || g.oneIn(8):
		return k
	case len(g.uploads) == 0:
		return CreateUpload
	case len(g.uploads[0].Parts) < 2:
		return PutPart
	}
	return k
}

func (g *Generator) fresh(now Time) Op {
	op := Op{Kind: pick(g, g.mix...), User: pick(g, Alice, Alice, Alice, Alice, Bob, Operator)}
	if g.oneIn(8) {
		op.Kind = pick(g, allKinds...)
	}
	op.Kind, op.Bucket = g.uploadKind(op.Kind), g.bucket()
	if op.Kind.isMount() {
		return g.mountCall(op)
	}
	if g.oneIn(100) {
		op.User = Stranger
	}
	if op.Kind.namesAKey() {
		op.Key = g.key()
	}
	switch op.Kind {
	case CreateBucket:
		op.Lock = g.oneIn(2)
		op.Bucket += rarely(g, 10, "_", "..x")
	case PutLockConfig:
		op.Mode, op.Days = pick(g, NoRetention, Governance, Compliance), pick(g, 0, 1, 1, 2)
	case Put:
		g.addBody(&op, "")
		g.addHeaders(&op, now)
		g.addConditions(&op)
	case Copy:
		op.From = g.versioned(Ref{Bucket: g.bucket(), Key: g.key()})
		op.FromIfMatch = rarely(g, 5, g.etag(op.From))
		op.Replace = g.oneIn(2)
		g.addHeaders(&op, now)
		g.addConditions(&op)
	case Get, Head:
		op.Ref = g.versioned(op.Ref)
		op.Range = rarely(g, 3, "0-0", "1-2", "1-", "-2", "-99", "0-99", "-0", "99999999-", "2-1", "0-0,2-3")
		op.IfMatch, op.IfNoneMatch = rarely(g, 6, "*", g.etag(op.Ref)), rarely(g, 6, "*", g.etag(op.Ref))
	case Delete:
		op.Ref = g.versioned(op.Ref)
		op.IfMatch, op.Bypass = rarely(g, 6, "*", g.etag(op.Ref)), g.oneIn(3)
	case DeleteBatch:
		for _, i := range g.rand.Perm(len(g.keys))[:g.rand.IntN(3)] {
			op.Batch = append(op.Batch, g.versioned(Ref{Bucket: op.Bucket, Key: g.keys[i]}))
		}
		op.Bypass = g.oneIn(3)
	case ListV1, ListV2:
		key := pick(g, g.keys...)
		op.Prefix = rarely(g, 2, key, string([]rune(key)[:1]), key+"/", "a/", "a//")
		op.Delimiter = pick(g, "", "", "/", "/", "/", "-", "b", "/b")
		op.After = rarely(g, 2, pick(g, g.keys...), "a", "a/", "a.")
		op.Max = pick(g, 1, 2, 2, 3, maxPage, maxPage, maxPage+1, rarely(g, 2, -1))
	case CreateUpload:
		g.addHeaders(&op, now)
	case PutPart, ListParts, Complete, Abort:
		g.addUpload(&op)
	case GetTags, GetRetention, GetHold:
		op.Ref = g.versioned(op.Ref)
	case PutTags:
		op.Ref, op.Tags = g.versioned(op.Ref), g.tags()
	case PutRetention:
		op.Ref, op.Bypass = g.versioned(op.Ref), g.oneIn(3)
		if !g.oneIn(6) {
			g.addRetention(&op, now)
		}
	case PutHold:
		op.Ref, op.Hold, op.User = g.versioned(op.Ref), g.oneIn(2), pick(g, Operator, Operator, op.User)
	}
	return op
}

// Learn tells the generator an answer.
func (g *Generator) Learn(op Op, a Answer) {
	if a.refused() {
		return
	}
	i := slices.IndexFunc(g.uploads, func(u Op) bool { return u.Upload == op.Upload })
	switch {
	case a.Truncated && len(a.Entries) > 0:
		op.After = a.Entries[len(a.Entries)-1].Name
		g.queued = append(g.queued, op)
	case op.Kind == CreateUpload:
		g.uploads = append(g.uploads, Op{Ref: op.Ref, User: op.User, Upload: a.Upload})
	case op.Kind == PutPart && i >= 0:
		parts := slices.DeleteFunc(g.uploads[i].Parts, func(p Part) bool { return p.Number == op.Number })
		g.uploads[i].Parts = append(parts, Part{op.Number, a.ETag})
	case op.Kind != PutPart && a.ETag != "":
		g.etags[op.path()], g.versions[op.path()] = a.ETag, a.Version
	}
	if (op.Kind == Complete || op.Kind == Abort) && i >= 0 && !g.oneIn(4) {
		g.uploads = slices.Delete(g.uploads, i, i+1)
	}
}

func (g *Generator) bucket() string {
	if g.oneIn(12) {
		return pick(g, g.buckets...)
	}
	return g.buckets[0]
}

func (g *Generator) key() string {
	if g.oneIn(40) {
		return pick(g, badKeys...)
	}
	return pick(g, g.keys...)
}

func (g *Generator) versioned(r Ref) Ref {
	other := g.versions[r.Bucket+"/"+pick(g, g.keys...)]
	r.Version = pick(g, "", "", g.versions[r.path()], g.versions[r.path()], rarely(g, 3, other, other, "null", "0"))
	return r
}

func (g *Generator) etag(r Ref) string {
	if g.etags[r.path()] == "" || g.oneIn(4) {
		return md5Of("no object")
	}
	return g.etags[r.path()]
}

func (g *Generator) tags() string {
	return pick(g, "", fmt.Sprint("k=", g.made), fmt.Sprint("j=&k=", g.made), rarely(g, 4, "k=1&k=2", "k="+strings.Repeat("v", maxTagValue+1)))
}

// addBody mostly gives a body that no other call has, so that a read names its write. Some repeat, as retries do.
func (g *Generator) addBody(op *Op, padding string) {
	op.Body = pick(g, fmt.Sprint("<", g.made, ">"), fmt.Sprint("<", g.made, ">"), "same", rarely(g, 2, "same")) + padding
	if isDir(op.Key) && !g.oneIn(10) {
		op.Body = ""
	}
	op.MD5 = rarely(g, 6, md5Of(op.Body), md5Of(op.Body), md5Of("other"), "00")
	op.SHA256 = rarely(g, 5, sha256Of(op.Body), sha256Of(op.Body), sha256Of("other"))
}

func (g *Generator) addHeaders(op *Op, now Time) {
	op.Meta, op.Tags = rarely(g, 4, fmt.Sprint("m", g.made)), rarely(g, 4, g.tags())
	if !mayLock(op.Bucket) && !g.oneIn(8) {
		return
	}
	op.Hold = op.User == Operator && g.oneIn(3) || g.oneIn(30)
	if g.oneIn(2) {
		g.addRetention(op, now)
	}
}

// addRetention favours dates that pass during a history.
func (g *Generator) addRetention(op *Op, now Time) {
	op.Mode = pick(g, Governance, Compliance)
	op.Until = now - now%Second + pick(g, Second, 2*Second, 3*Second, 5*Second, 9*Second, Day, 3*Day, pick(g, -Second, 400*Day))
	if g.oneIn(30) {
		op.Until = 0
	}
}

func (g *Generator) addConditions(op *Op) {
	switch g.rand.IntN(8) {
	case 0, 1:
		op.IfNoneMatch = "*"
	case 2:
		op.IfMatch = pick(g, "*", g.etag(op.Ref), g.etag(op.Ref))
	case 3:
		op.IfNoneMatch = rarely(g, 10, g.etag(op.Ref))
	}
}

func (g *Generator) addUpload(op *Op) {
	u := Op{Ref: op.Ref, User: op.User, Upload: "none"}
	if len(g.uploads) > 0 && !g.oneIn(20) {
		u = pick(g, g.uploads[0], g.uploads[0], pick(g, g.uploads...))
	}
	op.Ref, op.Upload = u.Ref, u.Upload
	if !g.oneIn(8) {
		op.User = u.User
	}
	switch op.Kind {
	case PutPart:
		next := 1 + len(u.Parts)%2
		op.Number = pick(g, 1, 2, next, next, next, next, maxPartNumber, rarely(g, 2, maxPartNumber+1))
		padding := ""
		if op.Number <= 2 && !g.oneIn(5) {
			padding = strings.Repeat(".", g.minPart)
		}
		g.addBody(op, padding)
	case Complete:
		op.Parts = slices.SortedFunc(slices.Values(u.Parts), func(p, q Part) int { return p.Number - q.Number })
		switch g.rand.IntN(10) {
		case 0:
			slices.Reverse(op.Parts)
		case 1:
			op.Parts = op.Parts[len(op.Parts)/2:]
		case 2:
			op.Parts = []Part{{1, md5Of("no part")}}
		}
		g.addConditions(op)
	}
}

// mountCall has no operator, whose files the bucket's owner might not be able to read.
func (g *Generator) mountCall(op Op) Op {
	name := func() string {
		key := pick(g, g.keys...)
		top, _, _ := strings.Cut(key, "/")
		return strings.TrimSuffix(pick(g, key, key, key, top), "/")
	}
	op.User, op.Key = pick(g, Alice, Alice, Alice, Bob), name()
	switch op.Kind {
	case MountWrite:
		op.Body = pick(g, fmt.Sprint("[", g.made, "]"), fmt.Sprint("[", g.made, "]"), "same")
	case MountMkdir:
		for !slices.Contains(dirNames, op.Key) {
			op.Key = name()
		}
	case MountRename:
		for op.From.Key == "" || slices.Contains(dirNames, op.From.Key) {
			op.From.Key = name()
		}
	}
	return op
}
