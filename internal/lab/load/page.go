package load

import (
	"errors"
	"fmt"

	"ledgerline/internal/lab/naming"
	"ledgerline/meta"
)

var (
	errStranger  = errors.New("nobody created")
	errMisplaced = errors.New("was refused, removed or renamed")
)

// A listed is an entry of a page whose name has been read back.
type listed struct {
	text string
	name naming.Name
	attr meta.Attr
}

// checkPage judges one page of a listing: its order, its length, and that every
// entry belongs there and has the right attributes. It also returns the first
// name that is not before sought, if there is one.
//
// An entry is judged some way behind the reading, once its file is in the cache.
func (ns *Namespace) checkPage(id dirID, request *meta.Request, reply *meta.Reply, sent tick, sought string) (found string, err error) {
	var behind [8]listed
	previous, count := request.Name, 0
	for text, attr := range reply.Page.All() {
		if text <= previous {
			return "", fmt.Errorf("lists %q after %q", text, previous)
		}
		n, genuine := ns.ParseName(text)
		if !genuine || !ns.wasGiven(n) {
			return "", fmt.Errorf("lists %q, which %w", text, errStranger)
		}
		if n.Kind() != naming.Dir {
			ns.prefetchFile(fileID(n.Owner()))
		}
		e := &behind[count%len(behind)]
		if count >= len(behind) {
			if err := ns.checkListed(id, e, sent); err != nil {
				return "", err
			}
		}
		e.text, e.name, e.attr = text, n, *attr
		if found == "" && text >= sought {
			found = text
		}
		previous = text
		count++
	}
	for i := range min(count, len(behind)) {
		if err := ns.checkListed(id, &behind[i], sent); err != nil {
			return "", err
		}
	}
	if count != reply.Page.Len || count > int(request.Limit) || reply.More && count == 0 {
		return "", fmt.Errorf("has %d readable entries of %d, for a limit of %d", count, reply.Page.Len, request.Limit)
	}
	return found, nil
}

// countLinked counts the entries of a checked page whose files may have had a
// second name. Those are stubs, and a page ends early once it has meta.MaxStubs.
func (ns *Namespace) countLinked(reply *meta.Reply) (count int) {
	for text := range reply.Page.All() {
		n, _ := ns.ParseName(text)
		if n.Kind() == naming.Dir {
			continue
		}
		id := fileID(n.Owner())
		if ns.peek(ns.lock(id)).linked > 0 {
			count++
		}
		ns.unlock(id)
	}
	return count
}

// wasGiven reports whether a name's owner is one that the generator has tried to make.
func (ns *Namespace) wasGiven(n naming.Name) bool {
	if n.Kind() == naming.Dir {
		return n.Owner() < ns.dirs.len()
	}
	return n.Kind() != naming.Missing && n.Owner() < ns.files.len()
}

func (ns *Namespace) checkListed(in dirID, e *listed, sent tick) error {
	if err := ns.checkEntry(place{in, e.name}, &e.attr, sent); err != nil {
		return fmt.Errorf("lists %q, which %w", e.text, err)
	}
	return nil
}

func (ns *Namespace) checkEntry(at place, attr *meta.Attr, sent tick) error {
	if at.name.Kind() == naming.Dir {
		return ns.checkDirEntry(at, attr, sent)
	}
	id := fileID(at.name.Owner())
	f := ns.lock(id)
	defer ns.unlock(id)
	if at.name.Kind() == naming.File && f.quietSince(sent) && (f.state == absent || f.place(id) != at) {
		return errMisplaced
	}
	return ns.checkLockedAttr(&subject{id: id, place: at, sent: sent}, f, attr)
}

func (ns *Namespace) checkDirEntry(at place, attr *meta.Attr, sent tick) error {
	id := dirID(at.name.Owner())
	inode, known := ns.dir(id).inode.Load(), ns.dirPlace(id)
	switch {
	case attr.Type != meta.TypeDirectory:
		return errors.New("should be a directory")
	case !ns.dir(id).quietSince(sent):
		return nil
	case inode == 0 || known != at:
		return errMisplaced
	case attr.Inode != inode:
		return fmt.Errorf("has inode %d, not %d", attr.Inode, inode)
	}
	return nil
}

// checkCount judges a listing that found so many entries from its start, and
// perhaps more. Each write that is in flight may have added or removed one.
func (ns *Namespace) checkCount(id dirID, count int, more bool, sent tick) error {
	d := ns.dir(id)
	entries := int(d.entries.Load())
	slack := int(d.changing.Load())
	if tick(d.changed.Load()) >= sent {
		return nil
	}
	if more {
		count++
	}
	if count > entries+slack || !more && count < entries-slack {
		return fmt.Errorf("lists %d entries, not %d", count, entries)
	}
	return nil
}
