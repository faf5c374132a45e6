package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"ledgerline/client/walk"
	"ledgerline/meta"
)

// maxColumnNames is the most names that a terminal waits for, to set them in columns.
const maxColumnNames = 2000

// lister is one run of ls.
type lister struct {
	*invocation
	long, all, plain, itself, xattrs, recursive, human bool
	report                                             *report
	// held are the names that have yet to be set in columns.
	held    []string
	started bool
}

func init() {
	cmd := &cobra.Command{Use: "ls [PATH...]", Short: "List directories", GroupID: namespaceGroup}
	var l lister
	cmd.Flags().BoolVarP(&l.long, "long", "l", false, "show permissions, owners, sizes and times")
	cmd.Flags().BoolVarP(&l.all, "all", "a", false, "include names that begin with a dot")
	cmd.Flags().BoolVarP(&l.plain, "one", "1", false, "print one name a line, even on a terminal")
	cmd.Flags().BoolVarP(&l.itself, "directory", "d", false, "show a directory itself, not its entries")
	cmd.Flags().BoolVarP(&l.xattrs, "xattrs", "x", false, "as -l, with digests, and with the small extended attributes of a directory's entries")
	cmd.Flags().BoolVarP(&l.recursive, "recursive", "R", false, "also list every directory beneath")
	cmd.Flags().BoolVarP(&l.human, "human-readable", "h", false, "with -l, print sizes as in 1.5 GiB")
	cmd.Flags().Bool("help", false, "help for ls") // cobra's own would take -h
	progressFlag(cmd)
	root.AddCommand(reading(cmd, func(in *invocation) error {
		l.invocation, l.started = in, false
		l.long = l.long || l.xattrs
		l.report = newListingReport(in, cmd, "listed")
		return l.report.eachTree(in.args, l.list)
	}))
}

func (l *lister) list(dir string) error {
	defer l.printColumns()
	attr, err := l.Lstat(l.ctx, dir)
	if err != nil {
		return err
	}
	if attr.Type == meta.TypeSymlink && !l.long && !l.itself {
		target, err := l.Stat(l.ctx, dir)
		switch {
		case err == nil:
			attr = target
		case strings.HasSuffix(dir, "/") || isOutage(err): // the link itself is not what was asked for
			return err
		}
	}
	if attr.Type != meta.TypeDirectory || l.itself {
		return l.print(dir, dir, attr)
	}
	if l.recursive {
		return l.listTree(&walk.Entry{Name: dir, Attr: *attr})
	}
	if len(l.args) > 1 {
		l.printHeading(dir)
	}
	return l.listAfter(&walk.Entry{Name: dir, Attr: *attr}, "")
}

func (l *lister) printHeading(dir string) {
	l.printColumns()
	if l.out.json {
		return
	}
	if l.started {
		fmt.Fprintln(l.out)
	}
	fmt.Fprintf(l.out, "%s:\n", l.out.name(dir))
	l.started = true
}

func (l *lister) flags() meta.Flags {
	if l.xattrs {
		return meta.WithXattrs
	}
	return 0
}

func (l *lister) hides(name string) bool { return !l.all && strings.HasPrefix(name, ".") }

func (l *lister) printEntry(e *walk.Entry) error {
	if l.hides(e.Name) || e.IsPathKnown() {
		return nil
	}
	l.report.Add(0)
	if l.out.json {
		return l.print(e.Path(), e.Name, &e.Attr)
	}
	return l.print("", e.Name, &e.Attr)
}

// listAfter prints a directory's own entries from a name on.
func (l *lister) listAfter(dir *walk.Entry, after string) error {
	for {
		reply, err := l.Do(l.ctx, &meta.Request{Op: meta.OpList, At: dir.Attr.Inode, Name: after, Flags: l.flags()})
		if err != nil {
			return err
		}
		for name, attr := range reply.Page.All() {
			err = l.printEntry(&walk.Entry{Parent: dir, Name: name, Attr: *attr})
			if err != nil {
				return err
			}
		}
		if !reply.More {
			return nil
		}
		after = reply.Page.Last
	}
}

// listTree prints all of a directory before anything beneath it. So if the walk is about to go
// down with pages still to come, those are listed twice, which costs time where keeping them would cost memory.
func (l *lister) listTree(top *walk.Entry) error {
	type printed struct{}
	w := walk.Whole{Walker: walk.Walker{Bulk: l.Bulk(), Flags: l.flags()}, Begin: func(*walk.Entry) error { return nil }}
	w.IsPassing = func(e *walk.Entry) bool { return l.hides(e.Name) }
	w.Prepare = func(_ context.Context, page *walk.Page) error {
		for _, e := range page.Entries {
			e.Skip = l.hides(e.Name)
		}
		return nil
	}
	w.Open = func(page *walk.Page) (err error) {
		if page.Dir.Note == (printed{}) {
			return nil
		}
		hasNews := slices.ContainsFunc(page.Entries, func(e *walk.Entry) bool { return !e.IsPathKnown() })
		if page.After == "" && (hasNews || !page.Dir.IsPathKnown()) {
			l.printHeading(page.Dir.Path())
		}
		goesDown := false
		for _, e := range page.Entries {
			goesDown = goesDown || e.IsDir() && !e.Skip
			err = cmp.Or(err, l.printEntry(e))
		}
		if err != nil || !goesDown || !page.More {
			return err
		}
		page.Dir.Note = printed{}
		return l.report.Fail(page.Dir.About(unlessGone(l.listAfter(page.Dir, page.Entries[len(page.Entries)-1].Name))))
	}
	w.Leave = func(dir *walk.Entry, failure error) error { return l.report.Fail(dir.About(unlessGone(failure))) }
	w.Changed = w.Leave
	return w.Walk(l.ctx, top)
}

func (l *lister) print(path, name string, a *meta.Attr) error {
	l.started, name = true, l.out.name(name)
	switch {
	case l.out.json:
		return l.out.record(fileOf(path, a), "")
	case l.long:
		if a.Type == meta.TypeSymlink {
			name += " -> " + l.out.name(a.Text)
		}
		return l.out.record(nil, fmt.Sprintf("%s %3d %5d %5d %12s %s %s",
			permissions(a), a.Nlink, a.UID, a.GID, sizeText(a.Size, l.human), time.Unix(0, a.Mtime).Format("2006-01-02 15:04"), name)+l.details(a))
	case l.plain || l.out.width == 0:
		return l.out.record(nil, name)
	}
	if l.held = append(l.held, name); len(l.held) == maxColumnNames {
		l.printColumns()
	}
	return nil
}

// details gives the lines that follow a file's with --xattrs.
func (l *lister) details(a *meta.Attr) (lines string) {
	if !l.xattrs {
		return ""
	}
	if a.Digest != (meta.Digest{}) {
		lines += fmt.Sprintf("\n    sha256 %x", a.Digest[:])
	}
	for _, xattr := range a.SmallXattrs {
		lines += fmt.Sprintf("\n    %s=%s", printable(xattr.Name), printable(xattr.Value))
	}
	unshown := int(a.Xattrs) - len(a.SmallXattrs)
	if unshown > 0 {
		lines += fmt.Sprintf("\n    (%d not shown; see `ledgerline xattr`)", unshown)
	}
	return lines
}

func (l *lister) printColumns() {
	widest := 0
	for _, name := range l.held {
		widest = max(widest, utf8.RuneCountInString(name))
	}
	columns := max(l.out.width/(widest+2), 1)
	rows := (len(l.held) + columns - 1) / columns
	for row := range rows {
		i := row
		for ; i+rows < len(l.held); i += rows {
			fmt.Fprintf(l.out, "%-*s", widest+2, l.held[i])
		}
		fmt.Fprintln(l.out, l.held[i])
	}
	l.held = l.held[:0]
}
