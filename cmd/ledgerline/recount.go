package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/tools/backup"
	"ledgerline/meta"
)

// errUncounted says that a volume's figure has been set to meta.Uncounted. A count that
// left something out would give its owner that much room once she removed it.
var errUncounted = errors.New("so it counts as full until that is mended and `ledgerline quota recount` is run")

// errChanging ends a walk that writers kept outrunning. A survey can still count the account.
var errChanging = errors.New("it kept changing while it was listed")

const (
	// maxCounts is how often a count goes back to the directories that have changed meanwhile.
	maxCounts = 200
	// It stops sooner once it has listed the account maxRereads times over, and spareEntries more.
	maxRereads   = 3
	spareEntries = 1_000_000
)

// counter adds up one account as spec/SPEC.md §10 does. A walk alone would miss what moves
// behind it, so the counter reads the volume's feed, and lists again what that names.
type counter struct {
	*invocation
	bulk    *client.Bulk
	account uint64
	// cursor is where the feed's unread events begin.
	cursor uint64
	// mu guards listed, linked and entries during a walk.
	mu sync.Mutex
	// listed has the directories, and linked the charges of the files with several links, by inode.
	listed map[uint64]*subtotal
	linked map[uint64]linkedFile
	// entries counts those of all passes.
	entries uint64

	// The rest is the result of the latest pass.
	files, bytes uint64
	met          map[uint64]uint64
}

// subtotal is what one directory held when it was last listed.
type subtotal struct {
	stale        bool
	files, bytes uint64
	// Bytes leaves out the files that have several links.
	links, subdirectories []uint64
}

type linkedFile struct{ nlink, bytes uint64 }

func (in *invocation) recount(path string) error {
	dir, err := in.Stat(in.ctx, path)
	if err != nil {
		return err
	}
	usage, _, err := in.Usage(in.ctx, path)
	if err != nil {
		return err
	}
	if usage.Account != dir.Inode {
		return fmt.Errorf("%w: it is neither the root nor a top-level directory that has a quota", meta.Invalid)
	}
	status, err := in.Status(in.ctx)
	if err != nil {
		return err
	}
	if dir.Inode == meta.Root && len(status.Cells) > 1 {
		return fmt.Errorf("%w: the root of several cells cannot be recounted", meta.CrossVolume)
	}
	if !in.IsOperator() {
		return meta.NotPermitted // the cell would say so only after watch had replaced the owner's feed
	}
	c := &counter{invocation: in, bulk: in.Bulk(), account: dir.Inode, listed: map[uint64]*subtotal{}, linked: map[uint64]linkedFile{}}
	unwatch, err := c.watch()
	if err != nil {
		return err
	}
	defer unwatch()
	err = c.countUntilQuiet()
	switch {
	case errors.Is(err, meta.Loop):
		c.files = meta.Uncounted
		err = fmt.Errorf("%w: a part of it lies too deep to be counted, %w", err, errUncounted)
	case errors.Is(err, meta.CrossVolume):
		err = fmt.Errorf("%w, %w", err, errUncounted)
	case err != nil:
		return err
	default:
		return in.endAwaiting(c.account)
	}
	return cmp.Or(in.declareFull(c.account, c.files), err)
}

// declareFull ends the count of an account whose bytes cannot be counted.
func (in *invocation) declareFull(account, files uint64) error {
	_, err := in.session.Do(in.ctx, &meta.Request{Op: meta.OpSetUsage, At: account, Files: files, Size: meta.Uncounted})
	if err != nil {
		return err
	}
	return in.endAwaiting(account)
}

// watch returns the way to end the feed, which leaves alone one that was there before, and one that another asks for meanwhile.
func (c *counter) watch() (unwatch func(), err error) {
	_, err = c.Do(c.ctx, &meta.Request{Op: meta.OpChanges, At: c.account})
	isNew := errors.Is(err, meta.Invalid)
	c.cursor, err = c.endOfFeed()
	if err != nil {
		return nil, err
	}
	return func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), commandTTL)
		defer cancel()
		if isNew {
			_, _ = c.Do(ctx, &meta.Request{Op: meta.OpUnwatch, At: c.account, As: c.provisionally()}) // a feed is bounded, so one that is left does little harm
		}
	}, nil
}

func (c *counter) provisionally() *meta.User { return &meta.User{UID: c.User().UID, GID: meta.NoGroup} }

// endOfFeed returns the cursor of the next event, and makes the feed if there is none.
func (c *counter) endOfFeed() (uint64, error) {
	reply, err := c.Do(c.ctx, &meta.Request{Op: meta.OpWatch, At: c.account, As: c.provisionally()})
	if err != nil {
		return 0, err
	}
	return reply.Cursor, nil
}

// countUntilQuiet sets only a count that nothing has outdated, and accepts it if that is still so afterwards.
func (c *counter) countUntilQuiet() error {
	for range maxCounts {
		err := c.countAll()
		if err != nil {
			return err
		}
		then, err := c.usageOf(c.account)
		if err != nil {
			return err
		}
		changed, err := c.readFeed()
		if err == nil && !changed {
			err = c.correctAccount(c.account, backup.Account{Usage: then, TrueFiles: c.files, TrueBytes: c.bytes})
			if err == nil {
				changed, err = c.readFeed()
			}
		}
		if err != nil || !changed {
			return err
		}
		if c.entries > maxRereads*c.files+spareEntries {
			break
		}
	}
	return errChanging
}

// readFeed marks as stale what has changed so far. The root's feed also has the volumes' changes, which do not count.
// It does not wait for a reply without More, which other writers, or any job in the cell, can put off for good.
// A job only repeats a change at a file's other links.
func (c *counter) readFeed() (changed bool, err error) {
	end, err := c.endOfFeed()
	linked := map[uint64]bool{}
	for err == nil && c.cursor != end {
		reply, err := c.Do(c.ctx, &meta.Request{Op: meta.OpChanges, Flags: meta.WithDetails, At: c.account, Cursor: c.cursor})
		if errors.Is(err, meta.CursorExpired) || errors.Is(err, meta.Invalid) {
			return true, errChanging
		}
		if err != nil {
			return changed, err
		}
		for _, event := range reply.Events {
			if event.Detail.Op == meta.OpLink { // even in a directory that is too new to have been listed
				linked[event.Inode] = true
			}
			changed = c.noteEvent(event) || changed
		}
		c.cursor = reply.Cursor
		if len(reply.Events) == 0 || c.cursor > end {
			break
		}
	}
	for inode := range linked {
		if err == nil {
			err = c.noteLink(inode)
		}
	}
	return changed, err
}

// noteEvent reports whether one outdates the count.
func (c *counter) noteEvent(event meta.Event) bool {
	dir := c.listed[event.Detail.Directory]
	if dir == nil {
		return false // whatever brought it into the account has an event too
	}
	dir.stale = true
	if event.Kind != meta.EventChanged {
		c.forget(event.Inode) // it may change unseen while it is elsewhere
	}
	return true
}

func (c *counter) forget(inode uint64) {
	dir := c.listed[inode]
	if dir == nil {
		return
	}
	delete(c.listed, inode)
	for _, beneath := range dir.subdirectories {
		c.forget(beneath)
	}
}

// countAll is one pass.
func (c *counter) countAll() error {
	c.files = 0
	c.bytes = 0
	c.met = map[uint64]uint64{}
	err := c.countTree(c.account)
	if err != nil {
		return err
	}
	for inode, file := range c.linked {
		met := c.met[inode]
		if met == 0 {
			continue
		}
		c.bytes = addBytes(c.bytes, file.bytes)
		if met != file.nlink {
			err = c.checkLinks(inode)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *counter) countTree(inode uint64) error {
	c.met[inode]++
	if c.met[inode] > 1 {
		return nil // it has moved during the walk
	}
	dir := c.listed[inode]
	if dir == nil || dir.stale {
		dir = new(subtotal)
		c.listed[inode] = dir
		err := c.list(inode, dir)
		if err != nil {
			return err
		}
	}
	c.files += dir.files
	c.bytes = addBytes(c.bytes, dir.bytes)
	for _, file := range dir.links {
		c.met[file]++
	}
	for _, beneath := range dir.subdirectories {
		err := c.countTree(beneath)
		if err != nil {
			return err
		}
	}
	return nil
}

// checkLinks fails with meta.CrossVolume if a file has a link in another account. Each write is
// charged to the side by which it comes, so its owner could grow it by one and shrink it by the other.
func (c *counter) checkLinks(inode uint64) error {
	return c.eachPlace(inode, func(place meta.Place) error {
		account, err := c.accountIn(place.Directory)
		switch {
		case errors.Is(err, meta.NotFound):
			return nil // it has gone meanwhile
		case err == nil && account != c.account:
			return fmt.Errorf("%w: its file %d has a link outside it, %s in directory %d", meta.CrossVolume, inode, printable(place.Name), place.Directory)
		}
		return err
	})
}

// noteLink takes a file that has gained a link out of its first directory's subtotal, where it would count again.
func (c *counter) noteLink(inode uint64) error {
	return c.eachPlace(inode, func(place meta.Place) error {
		dir := c.listed[place.Directory]
		if dir != nil {
			dir.stale = true
		}
		return nil
	})
}

func (c *counter) eachPlace(inode uint64, visit func(meta.Place) error) error {
	places := meta.Request{Op: meta.OpPlaces, At: inode}
	for {
		reply, err := c.Do(c.ctx, &places)
		if err != nil {
			return err
		}
		for _, place := range reply.Places {
			err = visit(place)
			if err != nil {
				return err
			}
			places.HintAt = place.Directory
			places.HintName = place.Name
		}
		if !reply.More {
			return nil
		}
	}
}

// accountIn returns the account of a directory's entries.
func (c *counter) accountIn(dir uint64) (uint64, error) {
	reply, err := c.Do(c.ctx, &meta.Request{Op: meta.OpUsage, At: dir})
	if err != nil {
		return 0, err
	}
	return reply.Usage.Account, nil
}

// list counts a directory, and all beneath it that have not been listed.
func (c *counter) list(inode uint64, dir *subtotal) error {
	if inode == meta.Root {
		// All of its own count as large, since no listing shows which are small.
		attr, err := c.Stat(c.ctx, "/")
		if err == nil {
			dir.bytes, err = c.chargeOf(meta.Place{Directory: meta.Root}, attr)
		}
		if err != nil {
			return err
		}
	}
	w := walk.Walker{Bulk: c.bulk, Flags: meta.WithXattrs, Ahead: readAhead}
	w.Prepare = func(_ context.Context, page *walk.Page) error {
		return page.Each(func(e *walk.Entry) error { return unlessGone(c.add(e)) })
	}
	w.Leave = func(_ *walk.Entry, failure error) error { return unlessGone(failure) }
	return w.Walk(c.ctx, &walk.Entry{Name: fmt.Sprint("directory ", inode), Attr: meta.Attr{Inode: inode, Type: meta.TypeDirectory}, Note: dir})
}

// unlessGone passes over what has been removed meanwhile, which the feed will tell of.
func unlessGone(err error) error {
	if errors.Is(err, meta.NotFound) {
		return nil
	}
	return err
}

func (c *counter) add(e *walk.Entry) error {
	e.Skip = true
	attr, place := &e.Attr, meta.Place{Directory: e.Parent.Attr.Inode, Name: e.Name}
	bytes, err := c.chargeOf(place, attr)
	account := c.account
	if err == nil && e.IsDir() && place.Directory == meta.Root {
		account, err = c.accountIn(attr.Inode)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	dir := e.Parent.Note.(*subtotal)
	dir.files++
	c.entries++
	if err != nil {
		return err
	}
	_, wasLinked := c.linked[attr.Inode]
	if wasLinked || isLinked(attr) {
		c.linked[attr.Inode] = linkedFile{attr.Nlink, bytes}
		dir.links = append(dir.links, attr.Inode)
		return nil
	}
	dir.bytes = addBytes(dir.bytes, bytes)
	if !e.IsDir() || account != c.account {
		return nil
	}
	dir.subdirectories = append(dir.subdirectories, attr.Inode)
	if c.listed[attr.Inode] == nil {
		beneath := new(subtotal)
		c.listed[attr.Inode] = beneath
		e.Note, e.Skip = beneath, false
	}
	return nil
}

// addBytes stops at the highest figure, so that sparse files cannot make a volume seem empty.
func addBytes(a, b uint64) uint64 { return min(a+b, meta.Uncounted) }

// chargeOf adds a file's size and its large xattrs.
func (c *counter) chargeOf(place meta.Place, attr *meta.Attr) (bytes uint64, err error) {
	if attr.Type == meta.TypeFile {
		bytes = attr.Size
	}
	if int(attr.Xattrs) == len(attr.SmallXattrs) {
		return bytes, nil
	}
	listed, err := c.bulk.Do(c.ctx, &meta.Request{Op: meta.OpListXattr, At: place.Directory, Path: place.Name})
	if err != nil {
		return 0, err
	}
	for _, name := range listed.Names {
		if slices.ContainsFunc(attr.SmallXattrs, func(small meta.Xattr) bool { return small.Name == name }) {
			continue
		}
		reply, err := c.bulk.Do(c.ctx, &meta.Request{Op: meta.OpGetXattr, At: place.Directory, Path: place.Name, Name: name})
		switch {
		case err == nil:
			bytes = addBytes(bytes, uint64(len(name)+len(reply.Value)))
		case !errors.Is(err, meta.NoAttribute):
			return 0, err
		}
	}
	return bytes, nil
}

func isLinked(attr *meta.Attr) bool { return attr.Type != meta.TypeDirectory && attr.Nlink > 1 }
