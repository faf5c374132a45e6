package s3model

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The toy is a second reading of the contract, built as a real service is: a tree of inodes that changes by small
// atomic steps, with partial files, guarded renames, pruning and listings that walk. Between two pauses nothing
// else runs. It shares with the model only what needs no state, and the small methods of Bucket.

type bug string

const (
	namedBeforeLocked  bug = "an object is named before it is locked"
	unguardedCondition bug = "a condition is tested before the rename, and not with it"
	ignoredIfMatch     bug = "a write's If-Match is ignored"
	lostWrite          bug = "an overwrite is acknowledged and dropped"
	orderOfNames       bug = "a directory is listed by its name without the slash"
	repeatedMarker     bug = "a page begins at its marker"
	listedPartial      bug = "a listing shows partial files"
	earlyEnd           bug = "a full page says that it is the last"
	lockOverwritten    bug = "a lock bucket lets an unlocked object be replaced"
	tornMultipart      bug = "an upload is named with its first part, and then grows"
	bypassForAll       bug = "any user bypasses governance"
	ignoredChecksum    bug = "a checksum is stored unchecked"
	noPruning          bug = "a delete leaves its empty directories"
	staleETag          bug = "the ETag survives a write through the mount"
	earlyUnlock        bug = "a retention ends two seconds early"
	ignoredDefault     bug = "a copy takes no default retention"
	reusedVersion      bug = "a version ID is used again"
	gapInOverwrite     bug = "an overwrite unlinks first"
	ignoredHold        bug = "a hold does not stop a removal"
)

var bugs = []bug{
	namedBeforeLocked, unguardedCondition, ignoredIfMatch, lostWrite, orderOfNames, repeatedMarker, listedPartial,
	earlyEnd, lockOverwritten, tornMultipart, bypassForAll, ignoredChecksum, noPruning, staleETag, earlyUnlock,
	ignoredDefault, reusedVersion, gapInOverwrite, ignoredHold,
}

type inode struct {
	number, stamps   int
	name             string
	parent           *inode // nil once it has no name
	kids             map[string]*inode
	implicit, marked bool

	owner                        User
	body, meta, tags             string
	summed, summedETag, checksum string
	mode                         Mode
	until, settles               Time
	hold                         bool

	settings Bucket
	uploads  map[string]*toyUpload
}

type toyUpload struct {
	key   string
	file  inode
	parts map[int]string
}

type toy struct {
	bug     bug
	now     Time
	minPart int
	root    *inode
	numbers int
}

func newToy(w World, b bug) *toy {
	t := &toy{bug: b, now: 1000 * Day, minPart: w.MinPart, root: &inode{kids: map[string]*inode{}}}
	for _, name := range slices.Sorted(maps.Keys(w.Buckets)) {
		t.makeBucket(name, w.Buckets[name])
	}
	return t
}

func (t *toy) makeBucket(name string, b Bucket) {
	t.link(t.root, name, &inode{kids: map[string]*inode{}, settings: b, uploads: map[string]*toyUpload{}})
}

func (t *toy) link(dir *inode, name string, n *inode) *inode {
	if n.number == 0 {
		t.numbers++
		n.number = t.numbers
	}
	unlink(n)
	unlink(dir.kids[name])
	dir.kids[name], n.parent, n.name = n, dir, name
	return n
}

func unlink(n *inode) {
	if n != nil && n.parent != nil {
		delete(n.parent.kids, n.name)
		n.parent = nil
	}
}

// lookup gives the directory of a key, its last name, and what has that name.
func lookup(top *inode, key string) (dir *inode, name string, n *inode, errno Code) {
	n = top
	for name = range strings.SplitSeq(strings.TrimSuffix(key, "/"), "/") {
		switch {
		case n == nil:
			return nil, name, nil, ENOENT
		case n.kids == nil:
			return nil, name, nil, ENOTDIR
		}
		dir, n = n, n.kids[name]
	}
	return dir, name, n, OK
}

func objectAt(top *inode, key string) *inode {
	_, _, n, _ := lookup(top, key)
	if n == nil || isDir(key) && !n.marked || !isDir(key) && n.kids != nil {
		return nil
	}
	return n
}

// request is one call in the toy. Its pause lets others run, and may end it by a panic.
type request struct {
	*toy
	Op
	pause func()
	top   *inode
	b     Bucket
}

func refuse(c Code) Answer { return Answer{Code: c} }

func (t *toy) etag(n *inode) string {
	if n.summedETag != "" && (n.summed == n.body || t.bug == staleETag) {
		return n.summedETag
	}
	return fileContents(n.body).etag
}

func (t *toy) version(b Bucket, n *inode) string {
	switch {
	case !b.Lock || n.kids != nil:
		return ""
	case t.bug == reusedVersion:
		return "v" + n.name
	}
	return fmt.Sprint("v", n.number)
}

func (r request) fits(n *inode, etag string) bool {
	return etag == "" || etag == "*" || etag == r.etag(n)
}

func (r request) retained(mode Mode, until Time) bool {
	if r.bug == earlyUnlock {
		until -= 2 * Second
	}
	if mode == Governance && r.Bypass && (r.User == Operator || r.bug == bypassForAll) {
		return false
	}
	return mode != NoRetention && until > r.now
}

func (r request) locked(n *inode) bool {
	return n != nil && (n.hold && r.bug != ignoredHold || n.settles <= r.now && r.retained(n.mode, n.until))
}

func (r request) frozen(n *inode) bool {
	return r.locked(n) || r.b.Vault && n.kids == nil && n.settles <= r.now
}

func (r request) stamp(n *inode) {
	n.stamps++
	if r.b.Vault && n.kids == nil {
		n.settles = r.now + r.b.Settle
		n.mode, n.until = r.b.Mode, n.settles+r.b.period()
	}
}

func (r request) badDate(until Time) Code {
	limit := r.now + longestDays*Day
	if r.b.Vault {
		limit += r.b.period()
	}
	switch {
	case until <= r.now:
		return InvalidArgument
	case until > limit && r.User != Operator:
		return AccessDenied
	}
	return OK
}

func (t *toy) do(op Op, pause func()) Answer {
	pause()
	a := request{toy: t, Op: op, pause: pause}.serve()
	pause()
	if op.Kind == Head {
		a.Code = a.Code.OfHead()
	}
	return a
}

func (r request) admit(ref Ref, write bool) (*inode, Code) {
	top := r.root.kids[ref.Bucket]
	switch {
	case top == nil:
		return nil, NoSuchBucket
	case !top.settings.mayRead(r.User), write && !top.settings.mayWrite(r.User):
		return nil, AccessDenied
	case !top.settings.Lock && ref.Version != "" && ref.Version != "null":
		return nil, InvalidArgument
	}
	return top, OK
}

func (r request) stat(top *inode, ref Ref) (*inode, Code) {
	n := objectAt(top, ref.Key)
	switch {
	case top.parent == nil:
		return nil, NoSuchBucket
	case top.settings.Lock && ref.Version != "" && (n == nil || r.version(top.settings, n) != ref.Version):
		return nil, NoSuchVersion
	case n == nil:
		return nil, NoSuchKey
	}
	return n, OK
}

func (r request) serve() Answer {
	switch {
	case r.Kind.isMount():
		return r.mount()
	case r.User == Stranger:
		return refuse(InvalidAccessKeyID)
	case malformed(r.Op).refused():
		return refuse(malformed(r.Op).Code)
	case r.Kind == CreateBucket || r.Kind == ListBuckets:
		return r.inRoot()
	}
	var code Code
	r.top, code = r.admit(r.Ref, !r.Kind.isRead() && r.Kind != DeleteBatch)
	if code != OK {
		return refuse(code)
	}
	r.b = r.top.settings
	r.pause()
	if r.top.parent == nil {
		return refuse(NoSuchBucket)
	}
	switch r.Kind {
	case DeleteBucket, GetLockConfig, PutLockConfig:
		return r.onBucket()
	case Put, Copy, CreateUpload:
		return r.write()
	case PutPart, ListParts, Complete, Abort:
		return r.onUpload()
	case ListV1, ListV2:
		return r.list()
	case Delete:
		return refuse(r.delete())
	case DeleteBatch:
		var a Answer
		for _, op := range r.deletes() {
			a.Codes = append(a.Codes, r.do(op, r.pause).Code)
		}
		return a
	}
	return r.onObject()
}

func (r request) inRoot() Answer {
	var a Answer
	top := r.root.kids[r.Bucket]
	switch {
	case r.Kind == ListBuckets:
		for _, name := range slices.Sorted(maps.Keys(r.root.kids)) {
			if r.root.kids[name].settings.Owner == r.User {
				a.Entries = append(a.Entries, Entry{Name: name})
			}
		}
	case top == nil:
		r.makeBucket(r.Bucket, Bucket{Owner: r.User, Lock: r.Lock})
	case top.settings.Owner != r.User:
		a.Code = BucketAlreadyExists
	case top.settings.Lock != r.Lock:
		a.Code = BucketAlreadyOwnedByYou
	}
	return a
}

func (r request) onBucket() Answer {
	b := &r.top.settings
	switch {
	case r.Kind == GetLockConfig && b.Lock:
		return Answer{Mode: b.Mode, Days: b.Days}
	case r.Kind == GetLockConfig:
		return refuse(NoLockConfig)
	case !owns(r.User, b.Owner), r.Kind == DeleteBucket && b.Vault && r.User != Operator:
		return refuse(AccessDenied)
	case r.Kind == DeleteBucket && len(r.top.kids) > 0:
		return refuse(BucketNotEmpty)
	case r.Kind == DeleteBucket:
		for _, u := range r.top.uploads {
			if b.Vault || u.file.owner != b.Owner {
				return refuse(BucketNotEmpty)
			}
		}
		unlink(r.top)
	case !b.Lock, b.Vault && (b.Mode != r.Mode || b.Days != r.Days):
		return refuse(InvalidBucketState)
	default:
		b.Mode, b.Days = r.Mode, r.Days
	}
	return Answer{}
}

func (r request) onObject() Answer {
	if slices.Contains([]Kind{GetRetention, PutRetention, GetHold, PutHold}, r.Kind) && (!r.b.Lock || isDir(r.Key)) {
		return refuse(InvalidRequest)
	}
	n, code := r.stat(r.top, r.Ref)
	if code != OK {
		return refuse(code)
	}
	due := n.until
	if n.settles > r.now {
		due = r.now + r.b.period()
	}
	switch r.Kind {
	case Get, Head:
		return r.read(n)
	case GetTags:
		return Answer{Tags: n.tags}
	case GetHold:
		return Answer{Hold: n.hold}
	case GetRetention:
		if n.mode == NoRetention || n.settles > r.now {
			return refuse(NoSuchRetention)
		}
		return Answer{Mode: n.mode, Until: At(n.until)}
	case PutTags:
		if r.frozen(n) {
			return refuse(AccessDenied)
		}
		n.tags = r.Tags
		r.stamp(n)
	case PutHold:
		if r.User != Operator {
			return refuse(AccessDenied)
		}
		n.hold = r.Hold
		if r.Hold {
			n.until, n.settles = due, 0
		}
	case PutRetention:
		if !owns(r.User, n.owner) || r.retained(n.mode, due) && (r.Mode < n.mode || r.Until < due) {
			return refuse(AccessDenied)
		}
		if r.Mode != NoRetention && r.badDate(r.Until) != OK {
			return refuse(r.badDate(r.Until))
		}
		n.mode, n.until, n.settles = r.Mode, r.Until, 0
	}
	n.stamps++
	return Answer{}
}

func (r request) read(n *inode) Answer {
	first, end, ranged := parseRange(r.Range, len(n.body))
	switch {
	case !r.fits(n, r.IfMatch):
		return refuse(PreconditionFailed)
	case r.IfNoneMatch != "" && r.fits(n, r.IfNoneMatch):
		return refuse(NotModified)
	case ranged && first >= end:
		return refuse(InvalidRange)
	}
	a := Answer{ETag: r.etag(n), Version: r.version(r.b, n), Offset: first, Size: len(n.body), Meta: n.shownMeta()}
	if r.Kind == Get {
		a.Body = n.body[first:end]
	}
	if !ranged && n.summed == n.body {
		a.SHA256 = n.checksum
	}
	return a
}

func (r request) write() Answer {
	f := inode{owner: r.User, body: r.Body, checksum: r.SHA256, meta: r.Meta, tags: r.Tags, mode: r.Mode, until: r.Until, hold: r.Hold}
	if r.User == Operator {
		f.owner = r.b.Owner
	}
	if r.bug == ignoredChecksum {
		r.SHA256 = ""
	}
	switch {
	case (r.Mode != NoRetention || r.Hold) && (!r.b.Lock || isDir(r.Key)):
		return refuse(InvalidRequest)
	case r.Hold && r.User != Operator:
		return refuse(AccessDenied)
	case r.Mode != NoRetention && r.badDate(r.Until) != OK:
		return refuse(r.badDate(r.Until))
	case damaged(r.Op).refused():
		return refuse(BadDigest)
	case r.Kind == CreateUpload:
		r.numbers++
		id := fmt.Sprint("u", r.numbers)
		r.top.uploads[id] = &toyUpload{r.Key, f, map[int]string{}}
		return Answer{Upload: id}
	case r.Kind == Copy:
		if code := r.readSource(&f); code != OK {
			return refuse(code)
		}
	}
	f.summedETag = md5Of(f.body)
	return r.publish(f, "")
}

func (r request) readSource(f *inode) Code {
	top, code := r.admit(r.From, false)
	if code != OK {
		return code
	}
	from, code := r.stat(top, r.From)
	switch {
	case code != OK:
		return code
	case !r.fits(from, r.FromIfMatch):
		return PreconditionFailed
	case top == r.top && r.From.Key == r.Key && !r.Replace:
		return InvalidRequest
	case isDir(r.Key) && from.body != "":
		return InvalidArgument
	}
	f.body = from.body
	if from.summed == from.body {
		f.checksum = from.checksum
	}
	if !r.Replace {
		f.meta, f.tags = from.shownMeta(), from.tags
	}
	return OK
}

func (r request) onUpload() Answer {
	u := r.top.uploads[r.Upload]
	var a Answer
	switch {
	case u == nil || u.key != r.Key:
		a.Code = NoSuchUpload
	case !owns(r.User, u.file.owner), r.Kind == Complete && u.file.hold && r.User != Operator:
		a.Code = AccessDenied
	case r.Kind == Abort:
		delete(r.top.uploads, r.Upload)
	case r.Kind == ListParts:
		for _, number := range slices.Sorted(maps.Keys(u.parts)) {
			a.Parts = append(a.Parts, Part{number, md5Of(u.parts[number])})
		}
	case r.Kind == Complete:
		return r.complete(u)
	case damaged(r.Op).refused():
		a.Code = BadDigest
	default:
		u.parts[r.Number], a.ETag = r.Body, md5Of(r.Body)
	}
	return a
}

func (r request) complete(u *toyUpload) Answer {
	f, sums := u.file, ""
	for _, p := range r.Parts {
		body, ok := u.parts[p.Number]
		if !ok || md5Of(body) != p.ETag {
			return refuse(InvalidPart)
		}
		f.body += body
		sums += p.ETag
	}
	for _, p := range r.Parts[:len(r.Parts)-1] {
		if len(u.parts[p.Number]) < r.minPart {
			return refuse(EntityTooSmall)
		}
	}
	raw, _ := hex.DecodeString(sums)
	f.summedETag = fmt.Sprintf("%s-%d", md5Of(string(raw)), len(r.Parts))
	a := r.publish(f, u.parts[r.Parts[0].Number])
	if a.Code == OK {
		r.pause()
		delete(r.top.uploads, r.Upload)
	}
	return a
}

// mkdirs makes one directory a step, and begins again if one is pruned behind it.
func (r request) mkdirs() (*inode, Code) {
	names := strings.Split(r.Key, "/")
	dir := r.top
	for i := 0; ; i++ {
		r.pause()
		if dir.parent == nil {
			dir, i = r.top, 0
		}
		switch {
		case r.top.parent == nil:
			return nil, NoSuchBucket
		case i == len(names)-1:
			return dir, OK
		case dir.kids[names[i]] == nil:
			r.link(dir, names[i], &inode{kids: map[string]*inode{}, implicit: true})
		case dir.kids[names[i]].kids == nil:
			return nil, InvalidBucketState
		}
		dir = dir.kids[names[i]]
	}
}

func (r request) prune() {
	for _, path := range slices.Backward(dirsOf(r.path())) {
		r.pause()
		_, _, dir, _ := lookup(r.top, strings.TrimPrefix(path, r.Bucket+"/"))
		if dir != nil && dir.implicit && len(dir.kids) == 0 {
			unlink(dir)
		}
	}
}

func (r request) publish(f inode, firstPart string) Answer {
	f.summed = f.body
	dir, code := r.mkdirs()
	var a Answer
	switch {
	case code != OK:
		a.Code = code
	case isDir(r.Key):
		a.Code = r.unmet(objectAt(r.top, r.Key))
		if a.Code == OK {
			dir.marked, dir.implicit, dir.meta, dir.tags, dir.checksum = true, false, f.meta, f.tags, f.checksum
			dir.stamps++
			a.ETag = f.summedETag
		}
	default:
		r.link(dir, fmt.Sprint(reservedPrefix, "partial-", r.numbers), &f)
		a = r.rename(dir, &f, firstPart)
		if strings.HasPrefix(f.name, reservedPrefix) {
			r.pause()
			unlink(&f)
		}
	}
	if a.Code != OK {
		r.prune()
	}
	return a
}

func (r request) unmet(old *inode) Code {
	switch {
	case old == nil && r.IfMatch != "":
		return NoSuchKey
	case old != nil && (r.IfNoneMatch != "" || !r.fits(old, r.IfMatch) && r.bug != ignoredIfMatch):
		return PreconditionFailed
	}
	return OK
}

func (r request) repeated(old, f *inode) bool {
	same := r.etag(old) == f.summedETag && old.body == f.body && old.shownMeta() == f.meta && old.tags == f.tags
	strict := old.mode >= f.mode && old.until >= f.until
	if f.mode == NoRetention && r.b.Mode != NoRetention {
		strict = old.mode >= r.b.Mode && old.until > r.now
	}
	return same && strict && (old.hold || !f.hold) && old.settles <= r.now
}

func (r request) rename(dir, f *inode, firstPart string) Answer {
	name := r.Key[strings.LastIndex(r.Key, "/")+1:]
	r.pause()
	old := dir.kids[name]
	switch {
	case old != nil && old.kids != nil:
		return refuse(InvalidBucketState)
	case r.unmet(old) != OK:
		return refuse(r.unmet(old))
	case old != nil && r.b.guards(r.Key) && r.repeated(old, f):
		return Answer{ETag: f.summedETag, Version: r.version(r.b, old)}
	case old != nil && r.b.guards(r.Key) && r.bug != lockOverwritten:
		return refuse(AccessDenied)
	}
	unchanged := guard(dir, name)
	r.pause()
	racing := r.bug == unguardedCondition && !r.b.Lock && objectAt(r.top, r.Key) != nil
	switch {
	case !unchanged() && !racing:
		return r.rename(dir, f, firstPart)
	case r.locked(old), f.mode != NoRetention && r.b.Vault && (f.mode < r.b.Mode || f.until < r.now+r.b.period()):
		return refuse(AccessDenied)
	case f.mode != NoRetention && r.badDate(f.until) != OK:
		return refuse(r.badDate(f.until))
	case f.mode == NoRetention && r.b.Mode != NoRetention && r.b.guards(r.Key) && (r.bug != ignoredDefault || r.Kind != Copy):
		f.mode, f.until = r.b.Mode, r.now+r.b.period()+5*Second
	}
	whole := *f
	switch {
	case r.bug == lostWrite && old != nil:
		return Answer{ETag: f.summedETag, Version: r.version(r.b, f)}
	case r.bug == gapInOverwrite:
		unlink(old)
		r.pause()
	case r.bug == namedBeforeLocked:
		f.mode, f.hold = NoRetention, false
	case r.bug == tornMultipart && firstPart != "":
		f.body = firstPart
	}
	r.link(dir, name, f)
	if r.bug == namedBeforeLocked || r.bug == tornMultipart {
		r.pause()
		f.mode, f.hold, f.body = whole.mode, whole.hold, whole.body
	}
	return Answer{ETag: f.summedETag, Version: r.version(r.b, f)}
}

// guard gives a test of whether a name is still as it is now.
func guard(dir *inode, name string) func() bool {
	n := dir.kids[name]
	stamps := cmp.Or(n, &inode{}).stamps
	return func() bool { return dir.kids[name] == n && (n == nil || n.stamps == stamps) }
}

func (r request) delete() Code {
	dir, name, bare, _ := lookup(r.top, r.Key)
	n, code := r.stat(r.top, r.Ref)
	switch {
	case code == NoSuchBucket:
		return code
	case code == NoSuchKey && isDir(r.Key) && r.IfMatch == "" && bare != nil && bare.kids != nil && len(bare.kids) == 0:
		unlink(bare)
		r.prune()
		return OK
	case code != OK:
		return OK
	case !r.fits(n, r.IfMatch):
		return PreconditionFailed
	case r.b.guards(r.Key) && r.Version == "":
		return AccessDenied
	}
	unchanged := guard(dir, name)
	r.pause()
	switch {
	case !unchanged():
		return r.delete()
	case r.locked(n):
		return AccessDenied
	case n.marked:
		n.marked, n.implicit = false, true
		n.stamps++
	default:
		unlink(n)
	}
	if r.bug != noPruning {
		r.prune()
	}
	return OK
}

// walk reads one entry a step.
func (r request) walk(dir *inode, base string, visit func(key string, n *inode) bool) bool {
	for last := ""; ; {
		r.pause()
		var next *inode
		least := ""
		for name, n := range dir.kids {
			if n.kids != nil && r.bug != orderOfNames {
				name += "/"
			}
			if name > last && (next == nil || name < least) {
				next, least = n, name
			}
		}
		if next == nil {
			return true
		}
		last = least
		key := base + next.name
		switch {
		case strings.HasPrefix(next.name, reservedPrefix) && r.bug != listedPartial:
		case next.kids == nil && !visit(key, next):
			return false
		case next.kids != nil && !(visit(key+"/", next) && r.walk(next, key+"/", visit)):
			return false
		}
	}
}

func (r request) list() Answer {
	var a Answer
	if r.Max == 0 {
		return a
	}
	r.walk(r.top, "", func(key string, n *inode) bool {
		if !strings.HasPrefix(key, r.Prefix) {
			return true
		}
		e, shown := Entry{key, r.etag(n), len(n.body)}, n.kids == nil || n.marked
		if i := strings.Index(key[len(r.Prefix):], r.Delimiter); i >= 0 && r.Delimiter != "" {
			e, shown = Entry{Name: key[:len(r.Prefix)+i+len(r.Delimiter)]}, shown || r.Delimiter == "/"
		}
		passed := e.Name < r.After || e.Name == r.After && r.bug != repeatedMarker
		switch {
		case !shown || passed || slices.Contains(a.Entries, e):
		case len(a.Entries) == r.Max:
			a.Truncated = r.bug != earlyEnd
			return false
		default:
			a.Entries = append(a.Entries, e)
		}
		return true
	})
	return a
}

func (r request) mount() Answer {
	r.top = r.root.kids[r.Bucket]
	if r.top == nil {
		return refuse(ENOENT)
	}
	r.b = r.top.settings
	if !r.b.mayRead(r.User) {
		return refuse(EACCES)
	}
	if r.Kind == MountRename {
		return refuse(r.move())
	}
	dir, name, n, errno := lookup(r.top, r.Key)
	switch {
	case errno != OK:
		return refuse(errno)
	case n != nil && r.Kind == MountMkdir:
		return refuse(EEXIST)
	case n == nil && r.Kind != MountMkdir && r.Kind != MountWrite:
		return refuse(ENOENT)
	case n != nil && n.kids != nil && (r.Kind == MountRead || r.Kind == MountWrite):
		return refuse(EISDIR)
	case r.Kind == MountRead:
		return Answer{Body: n.body}
	case !r.b.mayWrite(r.User):
		return refuse(EACCES)
	case r.Kind == MountMkdir:
		r.link(dir, name, &inode{kids: map[string]*inode{}})
	case r.Kind == MountWrite:
		return refuse(r.overwrite(dir, name))
	case r.Kind == MountRmdir && n.kids == nil:
		return refuse(ENOTDIR)
	case r.Kind == MountUnlink && n.kids != nil:
		return refuse(EISDIR)
	case len(n.kids) > 0:
		return refuse(ENOTEMPTY)
	case r.locked(n):
		return refuse(EPERM)
	default:
		unlink(n)
	}
	return Answer{}
}

func (r request) overwrite(dir *inode, name string) Code {
	n := dir.kids[name]
	if n == nil {
		n = r.link(dir, name, &inode{owner: r.User})
		r.stamp(n)
	}
	if r.frozen(n) {
		return EPERM
	}
	r.pause()
	if n.parent != nil && r.frozen(n) {
		return EPERM
	}
	n.body = r.Body + n.body[min(len(n.body), len(r.Body)):]
	r.stamp(n)
	return OK
}

func (r request) move() Code {
	_, _, n, fromErrno := lookup(r.top, r.From.Key)
	dir, name, target, errno := lookup(r.top, r.Key)
	switch {
	case cmp.Or(fromErrno, errno) != OK:
		return cmp.Or(fromErrno, errno)
	case n == nil:
		return ENOENT
	case n == target:
		return OK
	case strings.HasPrefix(r.From.Key, r.Key+"/"):
		return ENOTEMPTY
	case !r.b.mayWrite(r.User):
		return EACCES
	case target != nil && target.kids != nil:
		return EISDIR
	case r.frozen(n), r.locked(target):
		return EPERM
	}
	r.link(dir, name, n)
	r.stamp(n)
	return OK
}

func (n inode) shownMeta() string {
	if n.summed == n.body {
		return n.meta
	}
	return ""
}
