package s3model

import (
	"maps"
	"slices"
	"strings"
)

// entryOf is what a node adds to a listing of unlimited length, if anything.
func entryOf(op Op, path string, n node) (Entry, bool) {
	key, inBucket := strings.CutPrefix(path, op.Bucket+"/")
	rest, inPrefix := strings.CutPrefix(key, op.Prefix)
	if !inBucket || !inPrefix {
		return Entry{}, false
	}
	head, _, cut := strings.Cut(rest, op.Delimiter)
	if cut && op.Delimiter != "" {
		name := op.Prefix + head + op.Delimiter
		return Entry{Name: name}, name > op.After && (n.object || op.Delimiter == "/")
	}
	return Entry{key, n.etag, len(n.body)}, key > op.After && n.object
}

func (op Op) pageSize() int { return min(op.Max, maxPage) }

// list answers a listing during which nothing changes.
func (m *machine) list() Answer {
	var all []Entry
	for _, path := range slices.Sorted(maps.Keys(m.nodes)) {
		if e, ok := entryOf(m.op, path, m.nodes[path]); ok {
			all = append(all, e)
		}
	}
	all = slices.Compact(all)
	size := m.op.pageSize()
	if size == 0 {
		return Answer{}
	}
	return Answer{Entries: all[:min(size, len(all))], Truncated: len(all) > size}
}

// scan judges a page that was read while the state changed. A page is no snapshot, so it makes only these claims:
// each entry was so at some moment of the call; each key that it passed over was absent at some moment;
// and, if it is truncated, something lay beyond it at some moment.
type scan struct {
	unseen  []Entry  // entries that no state has had yet
	omitted []string // paths that were passed over, and that every state has had
	more    bool     // it is truncated, and no state has had anything beyond it
}

// wellFormed says whether a page ascends, and is as long as it must be.
func wellFormed(op Op, a Answer) bool {
	for i := 1; i < len(a.Entries); i++ {
		if a.Entries[i].Name <= a.Entries[i-1].Name {
			return false
		}
	}
	if a.Truncated {
		return len(a.Entries) == op.pageSize() && len(a.Entries) > 0
	}
	return len(a.Entries) <= op.pageSize()
}

func (a Answer) beyond(e Entry) bool {
	return a.Truncated && e.Name > a.Entries[len(a.Entries)-1].Name
}

func beginScan(s State, op Op, a Answer) scan {
	c := scan{unseen: a.Entries, more: a.Truncated}
	for path, n := range s.nodes {
		e, ok := entryOf(op, path, n)
		listed := slices.ContainsFunc(a.Entries, func(l Entry) bool { return l.Name == e.Name })
		if ok && !listed && !a.beyond(e) && op.Max > 0 {
			c.omitted = append(c.omitted, path)
		}
	}
	slices.Sort(c.omitted)
	return c
}

// after strikes off the claims that a state bears out.
func (c scan) after(s State, op Op, a Answer, busy []string) scan {
	c.unseen = slices.Clone(c.unseen)
	see := func(path string, n node) {
		if e, ok := entryOf(op, path, n); ok {
			c.unseen = slices.DeleteFunc(c.unseen, func(u Entry) bool { return u == e })
			c.more = c.more && !a.beyond(e)
		}
	}
	for path, n := range s.nodes {
		see(path, n)
	}
	for _, path := range busy {
		for _, dir := range dirsOf(path) {
			if !s.underFile(dir) {
				see(dir, node{})
			}
		}
	}
	c.omitted = slices.DeleteFunc(slices.Clone(c.omitted), func(path string) bool {
		_, ok := entryOf(op, path, s.nodes[path])
		return !ok || !s.lasting(path)
	})
	return c
}

func (c scan) borneOut() bool { return len(c.unseen) == 0 && len(c.omitted) == 0 && !c.more }

func (c scan) equal(d scan) bool {
	return c.more == d.more && slices.Equal(c.unseen, d.unseen) && slices.Equal(c.omitted, d.omitted)
}
