package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

var eventNames = map[meta.EventKind]string{
	meta.EventCreated: "created", meta.EventRemoved: "removed", meta.EventMovedFrom: "moved_from",
	meta.EventMovedTo: "moved_to", meta.EventChanged: "changed",
}

// eventRecord is a change as --json shows it.
type eventRecord struct {
	// Cursor resumes after this change. CursorText is the same, and always a string.
	Cursor     jsonCursor `json:"cursor"`
	CursorText string     `json:"cursor_text"`
	Time       time.Time  `json:"time"`
	Kind       string     `json:"kind"`
	Path       string     `json:"path"`
	Inode      uint64     `json:"inode"`
	Caller     string     `json:"caller"`
	UID        uint32     `json:"uid"`
	// Operation is the write that made the change, and Detail says what a "changed" was.
	Operation string `json:"operation"`
	Detail    string `json:"detail,omitempty"`
	Override  bool   `json:"override,omitempty"`
	// Missed says that earlier changes of this file may be missing.
	Missed bool `json:"missed,omitempty"`
}

// jsonCursor is a number only as long as no reader would round it, since a rounded one skips or repeats events.
type jsonCursor uint64

// MarshalJSON implements json.Marshaler.
func (c jsonCursor) MarshalJSON() ([]byte, error) {
	if c < 1<<53 {
		return fmt.Append(nil, uint64(c)), nil
	}
	return fmt.Appendf(nil, `"%d"`, uint64(c)), nil
}

// setNames are those of the bits of meta.Set.
var setNames = [...]string{"mode", "owner", "group", "size", "contents", "atime", "mtime", "atime", "mtime"}

func detailText(d meta.EventDetail) string {
	mode := retainModeName(meta.RetainMode(d.Detail))
	switch {
	case d.Op == meta.OpSetAttr:
		var names []string
		for bit, name := range setNames {
			if d.Detail&(1<<bit) != 0 {
				names = append(names, name)
			}
		}
		return strings.Join(names, ", ") + " set"
	case d.Op == meta.OpSetXattr:
		return "attribute " + printable(d.Text) + " set"
	case d.Op == meta.OpRemoveXattr:
		return "attribute " + printable(d.Text) + " removed"
	case d.Op == meta.OpHold:
		return "hold " + printable(d.Text) + " placed"
	case d.Op == meta.OpUnhold:
		return "hold " + printable(d.Text) + " lifted"
	case d.Op == meta.OpMakeVault:
		return fmt.Sprintf("vault made, mode %s, period %s", mode, periodText(uint64(d.Term)))
	case d.Op == meta.OpRetain && d.Flags&meta.Default != 0 && d.Detail == 0:
		return "default retention cleared"
	case d.Op == meta.OpRetain && d.Flags&meta.Default != 0:
		return fmt.Sprintf("default retention set, mode %s, period %s", mode, periodText(uint64(d.Term)))
	case d.Op == meta.OpRetain && d.Term == 0:
		return "retention cleared"
	case d.Op == meta.OpRetain:
		return fmt.Sprintf("retained until %s, mode %s", utc(d.Term).Format(time.RFC3339), mode)
	}
	return ""
}

// eventOf shows an event in the feed of dir. The cell cuts a very long path down to its last name.
func eventOf(dir string, event meta.Event) eventRecord {
	shown := path.Join(dir, event.Path)
	if strings.HasPrefix(event.Path, "/") {
		shown = path.Join(dir, "...", event.Path)
	}
	return eventRecord{
		Cursor: jsonCursor(event.Sequence + 1), CursorText: fmt.Sprint(event.Sequence + 1), Time: utc(event.Time), Kind: eventNames[event.Kind],
		Path: shown, Inode: event.Inode, Caller: event.Caller, UID: event.UID,
		Operation: event.Detail.Op.String(), Detail: detailText(event.Detail), Override: event.Detail.Flags&meta.Override != 0,
		Missed: event.Detail.Flags&meta.Missed != 0,
	}
}

func (e eventRecord) String() string {
	// The caller is a certificate's name. An administrator's, as on a shared mount, acts for many users.
	who := printable(e.Caller)
	if e.UID != 0 {
		who = fmt.Sprintf("uid=%d,via=%s", e.UID, who)
	}
	text := fmt.Sprintf("%d  %s  %s  %-10s  %s", e.Cursor, e.Time.Format(time.RFC3339), who, e.Kind, printable(e.Path))
	if e.Detail != "" {
		text += "  (" + e.Detail + ")"
	}
	if e.Override {
		text += "  (with override)"
	}
	if e.Missed {
		text += "  (earlier changes of this file may be missing)"
	}
	return text
}

func init() {
	cmd := &cobra.Command{
		Use:   "watch DIRECTORY",
		Short: "Print each change beneath a directory, and who made it",
		Long: `Print each change beneath a directory, in order, until interrupted. Only its owner may, or uid 0.

Each line has the cursor that resumes after it, the time, the user and the certificate that
acted for her, the change and the path. The watch follows the directory if that is renamed,
and paths begin with the directory's present one. From the first watch on,
the cell records the directory's changes, watched or not, until --stop.

A cursor is refused if another directory has been renamed to the path. To go on with
the one that was watched, give --inode as well, which "ledgerline stat" shows.
With --json, resume from cursor_text, which is always a string. So is cursor from 2^53 on.`,
		GroupID: archiveGroup,
		Args:    cobra.ExactArgs(1),
	}
	cursor := cmd.Flags().Uint64("cursor", 0, "resume from this cursor, and not from now")
	inode := cmd.Flags().Uint64("inode", 0, "with --cursor or --stop, the directory that was watched, wherever it is now")
	stop := cmd.Flags().Bool("stop", false, "stop recording the directory's changes")
	cmd.MarkFlagsMutuallyExclusive("cursor", "stop")
	root.AddCommand(reading(cmd, func(in *invocation) error {
		dir := in.args[0]
		if *stop {
			request := &meta.Request{Op: meta.OpUnwatch, Path: dir, Flags: meta.Follow}
			if *inode != 0 {
				request = &meta.Request{Op: meta.OpUnwatch, At: *inode}
			}
			_, err := in.Do(in.ctx, request)
			return about(dir, err)
		}
		if *inode != 0 && *cursor == 0 {
			return fmt.Errorf("%w: --inode needs --cursor", meta.Invalid)
		}
		if *inode != 0 {
			return about(dir, watchChanges(in, cmd.ErrOrStderr(), dir, in.Resume(*inode, *cursor)))
		}
		return about(dir, watchPath(in, cmd.ErrOrStderr(), dir, *cursor))
	}))
}

func watchPath(in *invocation, notes io.Writer, dir string, cursor uint64) error {
	dir, err := walk.WithoutDotDot(in.ctx, in.Client, dir)
	if err != nil {
		return err
	}
	watcher, err := in.Watch(in.ctx, dir, cursor)
	if err != nil {
		return err
	}
	return watchChanges(in, notes, dir, watcher)
}

func watchChanges(in *invocation, notes io.Writer, dir string, watcher *client.Watcher) error {
	for {
		cursor, was := watcher.Cursor(), dir
		event, err := watcher.Next(in.ctx)
		if err == nil {
			dir, err = presentPath(in, watcher, was)
		}
		switch {
		case in.ctx.Err() != nil:
			return nil
		case errors.Is(err, client.ErrMissed):
			continue // The next event's line says so.
		case isOutage(err):
			return fmt.Errorf("%w (resume with --cursor %d --inode %d)", err, cursor, watcher.Directory())
		case errors.Is(err, meta.Invalid):
			return fmt.Errorf("%w: its changes are not being recorded, or the cursor lies ahead of them", meta.Invalid)
		case err != nil:
			return err
		}
		if dir != was {
			fmt.Fprintf(notes, "the watched directory is no longer %s, but %s\n", printable(was), printable(dir))
		}
		e := eventOf(dir, event)
		if err := cmp.Or(in.out.record(e, e.String()), in.out.Flush()); err != nil {
			return err
		}
	}
}

// presentPath names a directory that has been removed by its number, since its last path may be another's by now.
func presentPath(in *invocation, watcher *client.Watcher, was string) (string, error) {
	dir, err := watcher.Path(in.ctx)
	if errors.Is(err, meta.NotFound) {
		return fmt.Sprintf("<removed:%d>", watcher.Directory()), nil
	}
	if dir == path.Join("/", was) {
		return was, err // a resumed watcher does not know how it was typed
	}
	return dir, err
}
