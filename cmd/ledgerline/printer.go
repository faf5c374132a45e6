package main

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"io"
	"time"
	"unicode"

	"golang.org/x/term"

	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// printer is a command's standard output. Flush reports any error in writing to it.
type printer struct {
	*bufio.Writer
	json bool
	// width is that of the terminal, and 0 for a pipe or a file.
	width int
}

func newPrinter(w io.Writer, asJSON bool) *printer {
	w = guarded(w)
	p := &printer{Writer: bufio.NewWriter(w), json: asJSON}
	if t, ok := w.(*terminal); ok {
		p.width, _, _ = term.GetSize(int(t.file.Fd()))
	}
	return p
}

// record prints a value as JSON if that was asked for, and otherwise its text, if it has any.
func (p *printer) record(value any, text string) (err error) {
	if p.json {
		return encodeExactly(p, value)
	}
	if text != "" {
		_, err = fmt.Fprintln(p, text)
	}
	return err
}

// name gives scripts a name's exact bytes, and keeps it from steering a terminal.
func (p *printer) name(name string) string {
	if p.width == 0 {
		return name
	}
	return printable(name)
}

func printable(s string) string { return walk.Printable(s) }

// fileRecord is an inode as --json shows it.
type fileRecord struct {
	Path           string    `json:"path"`
	Inode          uint64    `json:"inode"`
	Type           string    `json:"type"`
	Mode           string    `json:"mode"`
	UID            uint32    `json:"uid"`
	GID            uint32    `json:"gid"`
	Nlink          uint64    `json:"nlink"`
	Size           uint64    `json:"size"`
	Version        uint64    `json:"version"`
	Atime          time.Time `json:"atime"`
	Mtime          time.Time `json:"mtime"`
	Ctime          time.Time `json:"ctime"`
	Digest         string    `json:"digest,omitempty"`
	Locator        string    `json:"locator,omitempty"`
	Target         string    `json:"target,omitempty"`
	Device         uint64    `json:"device,omitempty"`
	Xattrs         uint32    `json:"xattrs,omitempty"`
	RetainMode     string    `json:"retain_mode,omitempty"`
	RetainUntil    time.Time `json:"retain_until,omitzero"`
	DefaultMode    string    `json:"default_mode,omitempty"`
	DefaultPeriodS uint64    `json:"default_period_s,omitempty"`
	Holds          []string  `json:"holds,omitempty"`
	Part           bool      `json:"part,omitempty"`
	Watched        bool      `json:"watched,omitempty"`
	// InheritedHolds come only with stat and find.
	InheritedHolds []client.InheritedHold `json:"inherited_holds,omitempty"`
	// SmallXattrs come only with a listing that asks for them. They are all there if they are as many as Xattrs.
	SmallXattrs []xattrRecord `json:"small_xattrs,omitempty"`
}

type xattrRecord struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

func utc(nanos int64) time.Time { return time.Unix(0, nanos).UTC() }

func fileOf(path string, a *meta.Attr) fileRecord {
	f := fileRecord{
		Path: path, Inode: a.Inode, Type: archive.TypeNames[a.Type], Mode: fmt.Sprintf("%04o", a.Mode), UID: a.UID, GID: a.GID,
		Nlink: a.Nlink, Size: a.Size, Version: a.Version, Atime: utc(a.Atime), Mtime: utc(a.Mtime), Ctime: utc(a.Ctime),
		Locator: a.Locator, Device: a.Device, Xattrs: a.Xattrs, RetainMode: archive.RetainModeNames[a.RetainMode],
		DefaultMode: archive.RetainModeNames[a.DefaultMode], DefaultPeriodS: a.DefaultPeriod, Holds: a.Holds, Watched: a.Watched,
	}
	switch a.Digest {
	case meta.Digest{}:
	case meta.HiddenDigest:
		f.Digest = "hidden"
	default:
		f.Digest = hex.EncodeToString(a.Digest[:])
	}
	if a.Type == meta.TypeSymlink {
		f.Target = a.Text
	}
	for _, xattr := range a.SmallXattrs {
		f.SmallXattrs = append(f.SmallXattrs, xattrRecord{xattr.Name, xattr.Value})
	}
	if a.RetainUntil != 0 {
		f.RetainUntil = utc(a.RetainUntil)
	}
	return f
}

// permissions writes a type and mode as ls does.
func permissions(a *meta.Attr) string {
	const typeLetters = "?-dlpscb"
	letters := []byte("?rwxrwxrwx")
	if int(a.Type) < len(typeLetters) {
		letters[0] = typeLetters[a.Type]
	}
	for i := range 9 {
		if a.Mode&(0o400>>i) == 0 {
			letters[1+i] = '-'
		}
	}
	for i, special := range []byte("sst") {
		if execute := &letters[3+3*i]; a.Mode&(0o4000>>i) != 0 {
			if *execute == '-' {
				special = byte(unicode.ToUpper(rune(special)))
			}
			*execute = special
		}
	}
	return string(letters)
}
