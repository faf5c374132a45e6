package objects

import (
	"context"
	"strings"

	"ledgerline/meta"
)

// Query asks for a page of keys, in the order of their bytes.
type Query struct {
	Prefix, Delimiter string
	// After is below every key and common prefix of the page.
	After string
	Limit int
}

// rollUp returns the common prefix that stands for a key, if there is one.
func (q Query) rollUp(key string) (prefix string, isRolled bool) {
	head, _, isRolled := strings.Cut(key[len(q.Prefix):], q.Delimiter)
	if q.Delimiter == "" || !isRolled {
		return "", false
	}
	return key[:len(q.Prefix)+len(head)+len(q.Delimiter)], true
}

// Page has objects without their descriptions and checksums.
type Page struct {
	Objects  []*Object
	Prefixes []string
	// Last is the highest of both.
	Last      string
	Truncated bool
}

// List returns a page, which is full if it is truncated. A directory that the user may not read fails it, rather than seem empty.
func (b *Bucket) List(ctx context.Context, q Query) (*Page, error) {
	l := lister{Bucket: b, Query: q}
	if q.Limit == 0 {
		return &l.Page, nil
	}
	err := l.walk(ctx, b.dir.Inode, "")
	for _, dead := range l.dead {
		if b.sweep(ctx, dead.Name, &dead.Attr) != nil { // the user may only read, or another listing was quicker
			break
		}
	}
	return &l.Page, err
}

type lister struct {
	*Bucket
	Query
	Page
	// dead are partial files that were passed, by path.
	dead []meta.Entry
}

// walk adds what is in the directory of a key. A subdirectory sorts as its name and a slash, so it
// waits on a stack until a name above that arrives: a, a-b and a/c are listed as a-b, a/c.
func (l *lister) walk(ctx context.Context, inode uint64, dirKey string) error {
	var waiting []meta.Entry
	release := func(isDue func(key string) bool) (err error) {
		for err == nil && !l.Truncated && len(waiting) > 0 && isDue(waiting[len(waiting)-1].Name) {
			top := waiting[len(waiting)-1]
			waiting = waiting[:len(waiting)-1]
			err = l.enter(ctx, top.Name, &top.Attr)
		}
		return err
	}
	err := l.eachCandidate(ctx, inode, dirKey, func(name string, found *meta.Attr) (bool, error) {
		key := dirKey + name
		err := release(func(waiter string) bool { return waiter < key })
		switch {
		case err != nil || l.Truncated:
		case isLeftover(name, found, partialPrefix, deadAfter) && len(l.dead) < atOnce:
			l.dead = append(l.dead, meta.Entry{Name: key, Attr: *found})
		case !isKeyName(name):
		case found.Type == meta.TypeDirectory:
			waiting = append(waiting, meta.Entry{Name: key + "/", Attr: *found})
		case found.Type == meta.TypeFile && strings.HasPrefix(key, l.Prefix):
			err = l.offer(ctx, key, found)
		}
		return !l.Truncated, err
	})
	if err != nil {
		return err
	}
	return release(func(string) bool { return true })
}

// eachCandidate visits, in the order of names, all the entries of a directory that could bear on the page.
func (l *lister) eachCandidate(ctx context.Context, inode uint64, dirKey string, visit func(string, *meta.Attr) (bool, error)) error {
	prefix, _, isOneName := strings.Cut(remainder(l.Prefix, dirKey), "/")
	after, _, _ := strings.Cut(remainder(l.After, dirKey), "/")
	first := asName(max(prefix, after))
	if isOneName {
		first = prefix
	}
	for end := max(len(prefix), 1); end <= len(first); end++ {
		// A directory whose name is below the first may still sort above it.
		isWanted := end == len(first) && isOneName || end < len(first) && first[end] < '/'
		if !isWanted || !isKeyName(first[:end]) {
			continue
		}
		found, err := l.entryAt(ctx, inode, first[:end])
		goesOn := err == nil
		if found != nil {
			goesOn, err = visit(first[:end], found)
		}
		if err != nil || !goesOn {
			return err
		}
	}
	if isOneName {
		return nil
	}
	// Two more allow for the marker's own entry, and for the one that shows the page to be truncated.
	err := l.eachEntry(ctx, inode, justBefore(first), l.Limit-len(l.Objects)-len(l.Prefixes)+2, func(name string, found *meta.Attr) (bool, error) {
		if !strings.HasPrefix(name, prefix) {
			return name < prefix, nil
		}
		return visit(name, found)
	})
	if is(err, meta.NotFound) { // it has been removed, so it was empty
		return nil
	}
	return err
}

// remainder is what follows a directory's key in a prefix or marker, or nothing if that does not lie within it.
func remainder(text, dirKey string) string {
	rest, isWithin := strings.CutPrefix(text, dirKey)
	if !isWithin {
		return ""
	}
	return rest
}

// asName is the longest beginning of a text that a request can give as a name.
func asName(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return text[:min(len(text), meta.MaxName)]
}

func (l *lister) enter(ctx context.Context, key string, dir *meta.Attr) error {
	switch {
	case key < l.After && !strings.HasPrefix(l.After, key):
		return nil
	case strings.HasPrefix(key, l.Prefix):
		err := l.offer(ctx, key, dir)
		prefix, isRolled := l.rollUp(key)
		if err != nil || l.Truncated || isRolled && l.isPassed(prefix) {
			return err
		}
	case !strings.HasPrefix(l.Prefix, key):
		return nil
	}
	return l.walk(ctx, dir.Inode, key)
}

func (l *lister) isPassed(name string) bool { return name <= l.After || name == l.Last }

// offer adds a file or a directory, whose key has the prefix, or else the common prefix that stands for it.
func (l *lister) offer(ctx context.Context, key string, found *meta.Attr) error {
	name, isRolled := l.rollUp(key)
	if !isRolled {
		name = key
	}
	if l.isPassed(name) {
		return nil
	}
	e := entry{Attr: *found}
	// With the delimiter of paths any directory is a common prefix, even an empty one.
	if !isRolled || found.Type == meta.TypeDirectory && l.Delimiter != "/" {
		var err error
		e.recordText, err = l.firstLineOf(ctx, key, found)
		if is(err, meta.NotFound) { // it has been replaced or removed
			return l.offerAgain(ctx, key)
		}
		if err != nil || !e.isAt(key) {
			return err
		}
	}
	switch {
	case len(l.Objects)+len(l.Prefixes) == l.Limit:
		l.Truncated = true
		return nil
	case isRolled:
		l.Prefixes = append(l.Prefixes, name)
	default:
		l.Objects = append(l.Objects, l.objectOf(key, found, parseFirstLine(e.recordText)))
	}
	l.Last = name
	return nil
}

func (l *lister) offerAgain(ctx context.Context, key string) error {
	e, err := l.lookUp(ctx, pathOf(key))
	if err != nil || !e.isAt(key) {
		return err
	}
	e.SmallXattrs = []meta.Xattr{{Name: recordXattr, Value: e.recordText}}
	return l.offer(ctx, key, &e.Attr)
}

// firstLineOf returns at least that much of an entry's record. It takes a read only where tags or other programs have crowded it out.
func (l *lister) firstLineOf(ctx context.Context, key string, found *meta.Attr) (string, error) {
	text, _ := l.listedXattr(found, etagXattr)
	if text != "" {
		return text, nil
	}
	return l.xattrOf(ctx, found, key, recordXattr)
}

// eachEntry visits a directory's entries above a cursor, until a visit says to stop. The first page has as many as are
// expected, unless that is 0. The attributes are valid during the visit, and have small xattrs but no locator.
func (u *User) eachEntry(ctx context.Context, dir uint64, cursor string, expected int, visit func(string, *meta.Attr) (bool, error)) error {
	for limit := min(expected, meta.MaxList); ; limit = 0 {
		reply, err := u.read(ctx, &meta.Request{Op: meta.OpList, Flags: meta.WithXattrs | meta.NoLocator, At: dir, Name: cursor, Limit: uint32(limit)})
		if err != nil {
			return err
		}
		for name, found := range reply.Page.All() {
			goesOn, err := visit(name, found)
			if err != nil || !goesOn {
				return err
			}
		}
		if !reply.More {
			return nil
		}
		cursor = reply.Page.Last
	}
}
