package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"ledgerline/internal/core/forward"
	"ledgerline/meta"
)

// No executor knows of the other cells, so it is the gateways that keep each top-level name in one home,
// whatever program a client runs. Before a write that may give or take such a name, they follow its forwards:
//
//   - Nobody removes, moves or replaces a forward that counts. The paths beyond it may be locked.
//   - No user makes a name whose home is elsewhere, and nobody makes a vault beneath such a name.
//   - A locked entry moves only if its name does not lead to it.
//   - Anybody may have an obsolete forward removed.

var (
	errBreaksWay = errors.New("the write would give a top-level name another home")
	errCleared   = errors.New("the gateway has removed the forward itself")
)

// writtenName is a place whose entry a write would make or remove.
type writtenName struct {
	at   uint64
	path string
}

func (n writtenName) steps() []string {
	return slices.DeleteFunc(strings.Split(n.path, "/"), func(step string) bool { return step == "" || step == "." })
}

func (n writtenName) isPlainlyTop() bool { return n.at <= meta.Root && len(n.steps()) == 1 }

func (n writtenName) mayBeTop(flags meta.Flags) bool {
	steps := n.steps()
	return n.at <= meta.Root && len(steps) == 1 || len(steps) > 1 && (flags&meta.Direct == 0 || n.climbs())
}

// split returns a path to the directory, and the name in it.
func (n writtenName) split() (directory, name string) {
	path := strings.TrimRight(n.path, "/")
	i := strings.LastIndexByte(path, '/') + 1
	return path[:i] + ".", path[i:]
}

// nameGivenBy has no path if the request gives none.
func nameGivenBy(r *meta.Request) writtenName {
	switch r.Op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink:
		return writtenName{r.At, r.Path}
	case meta.OpLink, meta.OpRename:
		return writtenName{r.ToAt, r.ToPath}
	}
	return writtenName{}
}

// topWrite is a client's write that awaits those reads. It is not for the actor.
type topWrite struct {
	*meta.Request
	who *identity
}

// topCheck returns nil if its write may go ahead, perhaps with a guard that it has added.
type topCheck func(topWrite, context.Context) error

// topCheckFor returns nil for a request that needs none.
func (g *gateway) topCheckFor(who *identity, r *meta.Request) topCheck {
	if r.Op == meta.OpRename && r.Flags&meta.Hidden != 0 && who.admin {
		return topWrite.demandHidden
	}
	if len(g.cells()) < 2 {
		return nil
	}
	source := writtenName{r.At, r.Path}
	takesName := r.Op == meta.OpUnlink || r.Op == meta.OpRename
	switch {
	case r.Op == meta.OpRename && source == nameGivenBy(r):
		return nil // it can have no effect
	case isClearing(r), who.admin && takesName && (source.mayBeTop(r.Flags) || nameGivenBy(r).mayBeTop(r.Flags)):
		return topWrite.keepForwards
	case who.admin && isAdoption(r):
		return topWrite.adopt
	case !who.admin && g.cellIndex > 0 && nameGivenBy(r).path != "" && nameGivenBy(r).mayBeTop(r.Flags):
		return topWrite.keepHome
	case who.admin && g.cellIndex > 0 && r.Op == meta.OpMakeVault:
		return topWrite.keepVaultAtHome
	}
	return nil
}

// isClearing reports whether a request has the form in which a client removes an obsolete forward.
func isClearing(r *meta.Request) bool {
	return r.Op == meta.OpUnlink && r.IfInode != 0 && r.Session == 0 && writtenName{r.At, r.Path}.isPlainlyTop()
}

// stat reads as the writer, and at her cost.
func (w topWrite) stat(ctx context.Context, read meta.Request) (*meta.Attr, error) {
	g := w.who.gateway
	read.Op, read.As = meta.OpStat, w.As
	read.Flags |= w.Flags & meta.Direct
	reply, err := decodeAnswer(await(ctx, g, func(answer func(string)) {
		w.who.conn.Submit(w.who.conn.CallFor(&read, recipient(func(reply []byte) { answer(string(reply)) })))
	}))
	if err != nil {
		return nil, err
	}
	return &reply.Attr, nil
}

// lstat returns nil for a path at which the write would fail or find nothing.
func (w topWrite) lstat(ctx context.Context, at uint64, path string) (*meta.Attr, error) {
	attr, err := w.stat(ctx, meta.Request{At: at, Path: path})
	if isVoted(err) {
		return nil, nil
	}
	return attr, err
}

// isVoted reports whether an error is the executors' answer.
func isVoted(err error) bool {
	code, ok := err.(meta.Code)
	return ok && !code.Refused() && code != meta.OutcomeUnknown
}

func (w topWrite) subjectRead() meta.Request {
	return meta.Request{Flags: w.Flags & meta.Follow, Session: w.Session, Handle: w.Handle, At: w.At, Path: w.Path, HintAt: w.HintAt, HintName: w.HintName}
}

// follow is forward.Follow from the first cell. A caller's walks take turns, since each costs the other cells a handshake.
func (w topWrite) follow(ctx context.Context, name string, own *meta.Attr) (home int, passed bool, err error) {
	w.who.account.following.Lock()
	defer w.who.account.following.Unlock()
	g := w.who.gateway
	roots := &otherRoots{gateway: g, byCell: map[int]*otherRoot{}}
	defer roots.close()
	return roots.follow(ctx, name, own)
}

// keepHome checks a write that gives a name.
func (w topWrite) keepHome(ctx context.Context) error {
	err := w.settlePaths(ctx)
	given := nameGivenBy(w.Request)
	_, name := given.split()
	if err != nil || !given.isPlainlyTop() || name == "." || name == ".." || len(name) > meta.MaxName {
		return err
	}
	return w.demandHome(ctx, name)
}

// keepVaultAtHome checks a MakeVault. Beneath a stray, anybody could make the vault's path in the name's home, where clients would find it.
func (w topWrite) keepVaultAtHome(ctx context.Context) error {
	top, err := w.stat(ctx, w.subjectRead())
	for err == nil && top.Parent > meta.Root {
		top, err = w.stat(ctx, meta.Request{At: top.Parent})
	}
	switch {
	case isVoted(err), err == nil && (top.Inode == meta.Root || top.Parent != meta.Root || top.Type != meta.TypeDirectory):
		return nil // the write itself is refused
	case err != nil:
		return err
	}
	return w.demandHome(ctx, top.Text)
}

// demandHome returns errBreaksWay if an entry of this cell's root under the name would be a stray.
func (w topWrite) demandHome(ctx context.Context, name string) error {
	if w.isVouched(ctx, name) {
		return nil
	}
	home, _, err := w.follow(ctx, name, nil)
	if err != nil || home == w.who.gateway.cellIndex {
		return err
	}
	// The name may have just left, and then the write must meet its forward.
	entry, err := w.lstat(ctx, meta.Root, name)
	if entry != nil && forward.Is(entry) {
		return nil
	}
	return cmp.Or(err, errBreaksWay)
}

// isVouched reports whether a name is that of a volume here with a voucher, which shows its home though other cells are down.
func (w topWrite) isVouched(ctx context.Context, name string) bool {
	g := w.who.gateway
	entry, _ := w.lstat(ctx, meta.Root, name) // without it the forwards are followed
	if entry == nil || !forward.NeedsVoucher(entry) {
		return false
	}
	_, vouchers, err := g.readVouchers(ctx)
	return err == nil && slices.Contains(vouchers, g.voucherOf(meta.Entry{Name: name, Attr: *entry}))
}

// keepForwards checks an Unlink or a Rename. Where a forward is at risk, it binds the write to what it has read.
func (w topWrite) keepForwards(ctx context.Context) error {
	err := w.settlePaths(ctx)
	from, to := writtenName{w.At, w.Path}, nameGivenBy(w.Request)
	if err != nil || !from.isPlainlyTop() && !to.isPlainlyTop() {
		return err
	}
	return w.excludeLaterForwards(ctx, from, to)
}

// excludeLaterForwards lets the write take anything but a forward that is newer than those which were checked.
func (w topWrite) excludeLaterForwards(ctx context.Context, from, to writtenName) error {
	// An older forward may have come to one place while the other was read, so the reads are repeated.
	for checked := uint64(0); ; {
		newest, err := w.spareBoth(ctx, from, to)
		if err != nil {
			return err
		}
		if newest <= checked || w.Op == meta.OpUnlink {
			w.Cursor = min(newest+1, cmp.Or(w.Cursor, newest+1))
			return nil
		}
		checked = newest
	}
}

// spareBoth is spare for each place of the write. It returns the highest version of a forward there, or 0.
func (w topWrite) spareBoth(ctx context.Context, from, to writtenName) (uint64, error) {
	source, err := w.spare(ctx, from, w.IfInode)
	var target *meta.Attr
	switch {
	case err != nil || !to.isPlainlyTop() || w.Flags&meta.NoReplace != 0:
	case w.replacesNoSymlink(source):
		target, err = w.lstat(ctx, to.at, to.path)
		if forwardVersion(target) != 0 {
			w.IfInode = cmp.Or(w.IfInode, source.Inode)
		}
	default:
		target, err = w.spare(ctx, to, 0)
	}
	return max(forwardVersion(source), forwardVersion(target)), err
}

func (w topWrite) replacesNoSymlink(source *meta.Attr) bool {
	return source != nil && source.Type == meta.TypeDirectory && w.Flags&meta.Exchange == 0
}

// forwardVersion is 0 unless the rules take the entry for a forward, as they do some that lead nowhere.
func forwardVersion(entry *meta.Attr) uint64 {
	if entry == nil || entry.Type != meta.TypeSymlink || entry.Parent != meta.Root || !meta.IsForwardTarget(entry.Text) {
		return 0
	}
	return entry.Version
}

// spare returns the entry that the write would take, if any, or errBreaksWay if that is a forward which counts.
func (w topWrite) spare(ctx context.Context, taken writtenName, guard uint64) (*meta.Attr, error) {
	g := w.who.gateway
	_, name := taken.split()
	// A walk is not atomic, so it shows that a forward counts only if that is still there afterwards.
	for counted := uint64(0); ; {
		entry, err := w.lstat(ctx, taken.at, taken.path)
		if entry == nil || !forward.Is(entry) || cmp.Or(guard, entry.Inode) != entry.Inode {
			return entry, err
		}
		if entry.Inode == counted {
			return nil, errBreaksWay
		}
		home, passed, err := w.follow(ctx, name, entry)
		switch {
		case err == nil && home == g.cellIndex && isClearing(w.Request):
			return entry, w.clear(ctx, name)
		case err != nil || !passed || home == g.cellIndex || home == nowhere:
			return entry, err
		}
		counted = entry.Inode
	}
}

// clear removes an obsolete forward, which the rules leave to operators.
func (w topWrite) clear(ctx context.Context, name string) error {
	_, err := w.who.gateway.doOwn(ctx, meta.Request{Op: meta.OpUnlink, Path: name, IfInode: w.IfInode, IfVersion: w.IfVersion})
	if err == meta.NotFound || err == meta.VersionMismatch || err == meta.Retained {
		return nil // the write itself is refused too
	}
	return cmp.Or(err, errCleared)
}
