package walk

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"ledgerline/client"
	"ledgerline/meta"
)

const dotDot = "/../"

// Entry is a name that a walk has reached. Keeping a directory's costs only its own memory
// and that of those above it. Any other keeps its whole page.
type Entry struct {
	// Parent is nil for the top of a tree, whose Name is a whole path.
	Parent *Entry
	Name   string
	Attr   meta.Attr
	// Depth is that of the top, and one more for each level beneath it.
	Depth int

	// Prepare sets Skip to keep the walk from going into a directory, and Note to whatever later steps need.
	Note any
	Skip bool
	// Prepare sets LeavesPathFree for an entry that is of no interest, so that IsPathKnown is false for one which takes its path.
	LeavesPathFree bool
	// Return is zero unless a Whole has gone back for the entry.
	Return Return
	// SeemsSaved is set for Whole.Displaced, if the forerunner has left the tree and the entry seems to have been made during the walk.
	// That is a guess, by times that its owner can set.
	SeemsSaved bool

	// first is a directory's first page, from when the entry has been prepared until it is visited.
	first *Page
	// pathHash stands for the path in a trail. gathered, unless nil, takes the place of a directory's listing on the way back.
	pathHash uint64
	gathered *gathered
	// ordinal is a directory's place among the marks of the trail that it was read from.
	ordinal int
	// former is the inode that was last met at the path of an entry that is Replaced.
	former uint64
	// isPathTaken says that one of those which were met there did not leave it free.
	isPathTaken bool
	// wasMet says that its inode has been met by another name.
	wasMet bool
}

// Top looks up the top of a tree. As in a shell, it follows a final symlink only if the path ends with a slash.
func Top(ctx context.Context, c *client.Client, name string) (*Entry, error) {
	stat := c.Lstat
	if strings.HasSuffix(name, "/") {
		stat = c.Stat
	}
	attr, err := stat(ctx, name)
	if err != nil {
		return nil, About(name, err)
	}
	plain, err := WithoutDotDot(ctx, c, name)
	if err != nil {
		return nil, About(name, err)
	}
	return &Entry{Name: "/" + strings.TrimLeft(plain, "/"), Attr: *attr}, nil
}

// WithoutDotDot has the cell resolve a path up to its last "..", since a symlink before that decides where it leads.
// The result can be cleaned as text.
func WithoutDotDot(ctx context.Context, c *client.Client, whole string) (string, error) {
	at := strings.LastIndex("/"+whole+"/", dotDot)
	if at < 0 {
		return whole, nil
	}
	end := at + len("..")
	dir, err := c.Stat(client.PassingRoot(ctx), whole[:end])
	if errors.Is(err, meta.NotFound) {
		return "", fmt.Errorf(`%w: ".." can follow only a directory that is still there`, err)
	}
	if err != nil {
		return "", err
	}
	reached, err := c.PathOf(ctx, dir.Inode)
	return "/" + strings.TrimLeft(reached+whole[end:], "/"), err
}

// Child returns an entry of a directory, and keeps no part of the reply that the name and attributes came in.
func (e *Entry) Child(name string, attr *meta.Attr) *Entry {
	child := &Entry{Parent: e, Name: strings.Clone(name), Attr: *attr, Depth: e.Depth + 1}
	a := &child.Attr
	a.Text = strings.Clone(a.Text)
	a.Locator = strings.Clone(a.Locator)
	a.Holds = slices.Clone(a.Holds)
	for i, hold := range a.Holds {
		a.Holds[i] = strings.Clone(hold)
	}
	a.SmallXattrs = slices.Clone(a.SmallXattrs)
	for i, xattr := range a.SmallXattrs {
		a.SmallXattrs[i] = meta.Xattr{Name: strings.Clone(xattr.Name), Value: strings.Clone(xattr.Value)}
	}
	return child
}

// IsDir reports whether e is a directory.
func (e *Entry) IsDir() bool { return e.Attr.Type == meta.TypeDirectory }

// Names returns those that lead from the top to e.
func (e *Entry) Names() (names []string) {
	for ; e.Parent != nil; e = e.Parent {
		names = append(names, e.Name)
	}
	slices.Reverse(names)
	return names
}

// Path is spelt out only when it is wanted: a string for each level of a deep tree would take the square of its depth.
func (e *Entry) Path() string {
	if e.Parent == nil {
		return e.Name
	}
	return string(e.appendPath(make([]byte, 0, 256)))
}

func (e *Entry) appendPath(to []byte) []byte {
	if e.Parent == nil && strings.Contains("/"+e.Name+"/", dotDot) {
		return append(to, strings.TrimRight(e.Name, "/")...) // a symlink may come before it
	}
	if e.Parent == nil {
		return append(to, strings.TrimSuffix(path.Clean(e.Name), "/")...)
	}
	return append(append(e.Parent.appendPath(to), '/'), e.Name...)
}

// Weight spares a request for something deep the round in which it would be found too light.
func (e *Entry) Weight() meta.Flags {
	if e.Depth > meta.LightSteps {
		return meta.Heavy
	}
	return 0
}

// Request returns one about e's inode, wherever that is by now.
func (e *Entry) Request(op meta.Op) *meta.Request {
	r := &meta.Request{Op: op, At: e.Attr.Inode, Flags: e.Weight()}
	if e.Parent != nil {
		r.HintAt, r.HintName = e.Parent.Attr.Inode, e.Name
	}
	return r
}

// PresentVersion returns a number that changes whenever a directory's entries do.
func (e *Entry) PresentVersion(ctx context.Context, bulk *client.Bulk) (uint64, error) {
	if e.Attr.Inode == meta.Root {
		root, err := bulk.WholeRoot(ctx)
		return root.Version, err
	}
	reply, err := bulk.Do(ctx, e.Request(meta.OpStat))
	if err != nil {
		return 0, err
	}
	return reply.Attr.Version, nil
}

// Error names the path that an error is about.
type Error struct {
	Entry *Entry
	Err   error
}

func (e *Error) Error() string { return Printable(e.Entry.Path()) + ": " + e.Err.Error() }

func (e *Error) Unwrap() error { return e.Err }

// About names e in an error, unless that is nil or names a path already.
func (e *Entry) About(err error) error {
	if _, isNamed := errors.AsType[*Error](err); err == nil || isNamed {
		return err
	}
	return &Error{e, err}
}

// About is Entry.About for a path.
func About(path string, err error) error { return (&Entry{Name: path}).About(err) }

// Printable quotes a string that is empty or would not show as itself on one line.
func Printable(s string) string {
	if s == "" || !utf8.ValidString(s) || strings.ContainsFunc(s, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(s)
	}
	return s
}
