package main

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/meta"
)

var eventNames = map[meta.EventKind]string{
	meta.EventCreated: "created", meta.EventRemoved: "removed", meta.EventMovedFrom: "moved_from",
	meta.EventMovedTo: "moved_to", meta.EventChanged: "changed",
}

// eventRecord is a change as --json shows it.
type eventRecord struct {
	// Cursor resumes after this change.
	Cursor uint64    `json:"cursor"`
	Time   time.Time `json:"time"`
	Kind   string    `json:"kind"`
	Path   string    `json:"path"`
	Inode  uint64    `json:"inode"`
	Caller string    `json:"caller"`
	UID    uint32    `json:"uid"`
}

func init() {
	cmd := &cobra.Command{
		Use:   "watch DIRECTORY",
		Short: "Print each change beneath a directory, and who made it",
		Long: `Print each change beneath a directory, in order, until interrupted.

Each line begins with the cursor that resumes after it. From the first watch on,
the cell records the directory's changes, watched or not, until --stop.`,
		GroupID: archiveGroup,
		Args:    cobra.ExactArgs(1),
	}
	cursor := cmd.Flags().Uint64("cursor", 0, "resume from this cursor, and not from now")
	stop := cmd.Flags().Bool("stop", false, "stop recording the directory's changes")
	cmd.MarkFlagsMutuallyExclusive("cursor", "stop")
	root.AddCommand(reading(cmd, func(in *invocation) error {
		dir := in.args[0]
		if *stop {
			_, err := in.Do(in.ctx, &meta.Request{Op: meta.OpUnwatch, Path: dir, Flags: meta.Follow})
			return about(dir, err)
		}
		return about(dir, watchChanges(in, dir, *cursor))
	}))
}

func watchChanges(in *invocation, dir string, cursor uint64) error {
	watcher, err := in.Watch(in.ctx, dir, cursor)
	if err != nil {
		return err
	}
	for {
		event, err := watcher.Next(in.ctx)
		switch {
		case in.ctx.Err() != nil:
			return nil
		case isOutage(err):
			return fmt.Errorf("%w (resume with --cursor %d)", err, watcher.Cursor())
		case errors.Is(err, meta.Invalid):
			return fmt.Errorf("%w: its changes are not being recorded, or the cursor lies ahead of them", err)
		case err != nil:
			return err
		}
		e := eventRecord{
			Cursor: event.Sequence + 1, Time: utc(event.Time), Kind: eventNames[event.Kind],
			Path: path.Join(dir, event.Path), Inode: event.Inode, Caller: event.Caller, UID: event.UID,
		}
		text := fmt.Sprintf("%d  %s  %s  %-10s  %s", e.Cursor, e.Time.Format(time.RFC3339), printable(e.Caller), e.Kind, printable(e.Path))
		if err := cmp.Or(in.out.record(e, text), in.out.Flush()); err != nil {
			return err
		}
	}
}
