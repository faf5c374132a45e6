package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/meta"
)

// This file gives entries their names in the archive. Each is made under a partial name. Only putter.name takes a name
// from something else, and only from the very thing that was examined. See journal/naming-a-copy.md.

const (
	// tidyTime is how long a run that has been stopped takes to remove its partial files.
	tidyTime        = 2 * time.Second
	maxPartialNames = 8
	// stemDigits is how much of a partial name that is drawn at random still tells whose it is.
	stemDigits = 12

	// These modes keep what is unfinished private. The sticky bit means nothing in them, and so tells a later run whose it is.
	unfinishedFile      = unix.S_ISVTX | 0o600
	unfinishedDirectory = unix.S_ISVTX | filling
)

var (
	// errParted says that a file could not be given its contents and its name in one step, and is to be made again.
	errParted = errors.New("its contents and its name were not set together")

	errBeingWritten = fmt.Errorf("%w: somebody has the file at the target open for writing, so it stays; run the command again once it is closed", meta.Exists)
)

// isLeftEmpty reports whether a killed run under rules 7 gave a file its name and not its contents.
// Any other empty file may be one that a mount is writing, which the cell cannot tell.
func isLeftEmpty(found *meta.Attr) bool {
	return found != nil && isEmptyFile(found) && found.Mode == unfinishedFile
}

// makePartial sends a request that makes an entry's partial name, which it fills in. It first removes what a killed run has left
// there. It takes another name if that has been locked, as by a hold that came between its last two writes, or is bound to another cell.
func (p *putter) makePartial(e *placing, request *meta.Request, name *string) (reply *meta.Reply, err error) {
	e.partial = partialName(e.name)
	for tries := 1; ; tries++ {
		*name = e.partial
		reply, err = p.makeBeside(e, request)
		if err == nil || tries == maxPartialNames {
			return reply, err
		}
		isBarred := errors.Is(err, meta.CrossVolume)
		if errors.Is(err, meta.Exists) {
			err = p.unlink(p.ctx, e, e.partial, 0)
			isBarred = errors.Is(err, meta.Retained)
		}
		if isBarred {
			e.partial = partialName(e.partial)
		} else if err != nil {
			return nil, err
		}
	}
}

// makeBeside makes a partial entry in the cell of the name that it is to get. Only top-level names can differ in that.
func (p *putter) makeBeside(e *placing, request *meta.Request) (*meta.Reply, error) {
	if e.in.attr.Inode == meta.Root {
		err := p.bulk.MoveBeside(p.ctx, e.partial, e.name)
		if err != nil {
			return nil, err
		}
	}
	return p.bulk.Do(p.ctx, request)
}

func (p *putter) unlink(ctx context.Context, e *placing, name string, inode uint64) error {
	request := e.request(meta.OpUnlink, name)
	request.IfInode = inode
	_, err := p.bulk.Do(ctx, request)
	return unlessGone(err)
}

// tidy removes a partial entry after a failure, if there was one. Otherwise the next run will.
func (p *putter) tidy(e *placing, made *meta.Reply, failure error) {
	if failure != nil && !client.IsOutage(failure) {
		p.discard(e, made)
	}
}

func (p *putter) discard(e *placing, made *meta.Reply) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(p.ctx), tidyTime)
	defer cancel()
	err := p.unlink(ctx, e, e.partial, made.Attr.Inode)
	// Closing an empty file that is still there would have a vault lock it. The session's end does not.
	if err == nil && made.Handle != 0 {
		_, _ = p.bulk.Do(ctx, &meta.Request{Op: meta.OpClose, Handle: made.Handle}) // it may be closed already
	}
}

// renameOf returns the request that gives a partial entry its name, if that is free.
func renameOf(e *placing, inode uint64) *meta.Request {
	rename := e.request(meta.OpRename, e.partial)
	rename.ToAt, rename.ToPath, rename.IfInode = rename.At, e.name, inode
	rename.Flags |= meta.NoReplace
	if e.saysWhole && !e.staysPart {
		rename.Flags |= meta.Whole
		rename.Size, rename.Digest = e.content.Size, e.content.Digest
	}
	return rename
}

func (p *putter) rename(ctx context.Context, e *placing, request *meta.Request) error {
	_, err := p.bulk.Do(ctx, request)
	if errors.Is(err, meta.Exists) {
		return errOvertaken
	}
	return err
}

// finishRename repeats a rename that has failed beside a write which took effect. It may only have come first, or been
// refused. Half of such a step must not stay, so this goes on though the run has been stopped.
func (p *putter) finishRename(e *placing, inode uint64, named client.Outcome) error {
	if named.Err == nil || errors.Is(named.Err, meta.OutcomeUnknown) {
		return named.Err
	}
	return p.rename(context.WithoutCancel(p.ctx), e, renameOf(e, inode))
}

// name gives a whole entry its own name, if that is free or still has what was examined, which may be nil.
func (p *putter) name(e *placing, inode uint64, examined *meta.Attr) error {
	if examined == nil {
		return p.rename(p.ctx, e, renameOf(e, inode))
	}
	if examined.Nlink > 1 {
		turn := &p.turns[examined.Inode%uint64(len(p.turns))]
		turn.Lock()
		defer turn.Unlock()
	}
	for range maxLooks {
		now, err := p.change(e.request(meta.OpStat, e.name))
		switch {
		case errors.Is(err, meta.NotFound):
			return p.name(e, inode, nil)
		case err != nil:
			return err
		case !isUnchanged(examined, now), !p.replacing.isAsked && examined.Nlink == 1 && now.Version != examined.Version:
			return errOvertaken
		}
		err = p.replace(e, inode, now)
		if err != errOvertaken {
			return err
		}
	}
	return errOvertaken
}

// replace puts an entry in place of one that has just been seen. It returns errOvertaken itself only if it has changed nothing.
func (p *putter) replace(e *placing, inode uint64, old *meta.Attr) error {
	rename := renameOf(e, inode)
	rename.Flags &^= meta.NoReplace
	rename.IfTarget, rename.IfTargetVersion = old.Inode, old.Version
	// A killed run's own handle lasts until its session ends.
	if !p.displacesWriters && !isLeftEmpty(old) {
		rename.Flags |= meta.IfClosed
	}
	err := p.renameOver(e, rename, old)
	if errors.Is(err, meta.Conflict) {
		return errBeingWritten
	}
	return err
}

// renameOver is replace by one write, wherever that can be had.
func (p *putter) renameOver(e *placing, rename *meta.Request, old *meta.Attr) error {
	err := p.rename(p.ctx, e, rename)
	switch {
	case errors.Is(err, meta.CrossVolume): // among several cells, nothing is renamed over a top-level file
		return p.removeAndRename(e, rename.IfInode, old, rename.Flags&meta.IfClosed)
	case errors.Is(err, meta.VersionMismatch), errors.Is(err, meta.NotFound):
		return cmp.Or(p.checkPartial(e, rename.IfInode), errOvertaken)
	}
	return err
}

func (p *putter) checkPartial(e *placing, inode uint64) error {
	partial, err := p.change(e.request(meta.OpStat, e.partial))
	if err != nil || partial.Inode != inode {
		return cmp.Or(unlessGone(err), errPartialGone)
	}
	return nil
}

// removeAndRename is replace by two writes in one frame.
func (p *putter) removeAndRename(e *placing, inode uint64, old *meta.Attr, guard meta.Flags) error {
	err := p.checkPartial(e, inode)
	if err != nil {
		return err
	}
	unlink := e.request(meta.OpUnlink, e.name)
	unlink.Flags |= guard
	unlink.IfInode, unlink.IfVersion = old.Inode, old.Version
	outcomes := p.bulk.RemoveAndRename(p.ctx, unlink, renameOf(e, inode))
	removed, named := outcomes[0], outcomes[1]
	switch {
	case named.Err == nil:
		return nil
	case errors.Is(removed.Err, meta.VersionMismatch), errors.Is(removed.Err, meta.NotFound):
		return errOvertaken
	case removed.Err != nil:
		return removed.Err
	}
	err = p.finishRename(e, inode, named)
	if err != nil {
		return fmt.Errorf("%w; what had its name before is in the trash", err)
	}
	return nil
}

// makeAndName makes an entry without contents, finishes it and gives it a free name in one frame, since a hold would freeze it in between.
// No guard can name an inode that is yet to be made, so its partial name is one that nothing else can have.
func (p *putter) makeAndName(e *placing, create *meta.Request, xattrs []meta.Xattr) (*meta.Attr, error) {
	stem := partialName(e.name)[:len(PartialPrefix)+stemDigits]
	err := p.removeLeftovers(e, stem)
	if err != nil {
		return nil, err
	}
	e.partial = stem + partialName(rand.Text())[len(stem):]
	create.Path = e.partial
	user := p.bulk.Client().User()
	expected := &meta.Attr{UID: user.UID, GID: user.GID}
	if e.in.attr.Mode&unix.S_ISGID != 0 {
		expected.GID = e.in.attr.GID
	}
	writes := p.attributeWrites(e, expected, xattrs)
	for _, write := range writes {
		write.At, write.Path = create.At, e.partial
	}
	rename := renameOf(e, 0)
	callsWhole := rename.Flags&meta.Whole != 0
	rename.Flags &^= meta.Whole // nothing makes it fail with the writes before it
	outcomes := p.bulk.DoTogether(p.ctx, slices.Concat([]*meta.Request{create}, writes, []*meta.Request{rename})...)
	made, named := outcomes[0], outcomes[len(outcomes)-1]
	if made.Err != nil {
		return nil, made.Err
	}
	entry, ctx := &made.Reply.Attr, context.WithoutCancel(p.ctx)
	if slices.ContainsFunc(outcomes[:len(outcomes)-1], func(o client.Outcome) bool { return o.Err != nil }) {
		_, err = p.apply(ctx, entry, p.attributeWrites(e, entry, xattrs))
	}
	switch {
	case err != nil && named.Err == nil:
		return nil, cmp.Or(p.unlink(ctx, e, e.name, entry.Inode), err)
	case err != nil:
	case named.Err == nil && callsWhole:
		err = p.callWhole(e, entry.Inode)
	default:
		err = p.finishRename(e, entry.Inode, named)
	}
	p.tidy(e, made.Reply, err)
	return entry, err
}

// callWhole is for a part without contents that has its name and all its attributes. Only a rename can, so it steps aside and back in one frame.
func (p *putter) callWhole(e *placing, inode uint64) error {
	aside := e.request(meta.OpRename, e.name)
	aside.ToAt, aside.ToPath, aside.IfInode = aside.At, e.partial, inode
	aside.Flags |= meta.NoReplace
	outcomes := p.bulk.DoPair(p.ctx, aside, renameOf(e, inode))
	left, back := outcomes[0], outcomes[1]
	if client.IsOutage(left.Err) && !errors.Is(left.Err, meta.OutcomeUnknown) && back.Err != nil {
		_, left.Err = p.bulk.Do(p.ctx, aside)
	}
	if left.Err != nil && back.Err != nil {
		return fmt.Errorf("%w: its copy is only a part; run the command again", left.Err)
	}
	return p.finishRename(e, inode, back)
}

// removeLeftovers removes the partial entries of killed runs whose names begin with a stem, unless they have been locked.
func (p *putter) removeLeftovers(e *placing, stem string) error {
	if e.in.isNew {
		return nil
	}
	reply, err := p.bulk.Do(p.ctx, &meta.Request{Op: meta.OpList, At: e.in.attr.Inode, Name: stem, Limit: maxPartialNames, Flags: e.Weight()})
	if errors.Is(err, meta.AccessDenied) { // a depositor need not be able to list the directory
		return nil
	}
	if err != nil {
		return err
	}
	for name, attr := range reply.Page.All() {
		if strings.HasPrefix(name, stem) && partialPattern.MatchString(name) {
			err = p.unlink(p.ctx, e, name, attr.Inode)
		}
		if client.IsOutage(err) {
			return err
		}
	}
	return nil
}
