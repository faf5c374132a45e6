package main

import (
	"fmt"
	"path"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"ledgerline/meta"
)

// maxColumnNames is the most names that a terminal waits for, to set them in columns.
const maxColumnNames = 2000

// lister is one run of ls.
type lister struct {
	*invocation
	long, all, plain, itself, xattrs bool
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
	root.AddCommand(reading(cmd, func(in *invocation) error {
		l.invocation, l.started = in, false
		l.long = l.long || l.xattrs
		if len(in.args) == 0 {
			return l.list("/")
		}
		return in.eachPath(in.args, l.list)
	}))
}

func (l *lister) list(dir string) error {
	defer l.printColumns()
	attr, err := l.Lstat(l.ctx, dir)
	if err != nil {
		return err
	}
	if attr.Type == meta.TypeSymlink && !l.long && !l.itself {
		if target, err := l.Stat(l.ctx, dir); err == nil {
			attr = target
		}
	}
	if attr.Type != meta.TypeDirectory || l.itself {
		return l.print(dir, dir, attr)
	}
	if len(l.args) > 1 && !l.out.json {
		if l.started {
			fmt.Fprintln(l.out)
		}
		fmt.Fprintf(l.out, "%s:\n", l.out.name(dir))
		l.started = true
	}
	list := l.List
	if l.xattrs {
		list = l.ListWithXattrs
	}
	for entry, err := range list(l.ctx, dir) {
		if err == nil && (l.all || !strings.HasPrefix(entry.Name, ".")) {
			err = l.print(path.Join(dir, entry.Name), entry.Name, &entry.Attr)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
		return l.out.record(nil, fmt.Sprintf("%s %3d %5d %5d %12d %s %s",
			permissions(a), a.Nlink, a.UID, a.GID, a.Size, time.Unix(0, a.Mtime).Format("2006-01-02 15:04"), name)+l.details(a))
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
