package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/client"
	"ledgerline/meta"
)

// watchBeforeDisaster returns a cell in which "watched" has a feed, and a cursor at its end.
func watchBeforeDisaster(t *testing.T) (d *disaster, cursor uint64) {
	r := start(t, noStandbys)
	d = &disaster{rig: r, before: r.awaitWhole()}
	r.abandon()
	r.do(meta.Request{Op: meta.OpMkdir, Path: "watched", Mode: 0o755})
	watcher, err := r.client.Watch(r.patiently(), "watched", 0)
	r.must(err)
	return d, watcher.Cursor()
}

// resumeAfterChanges makes the files new0 to new4, and returns what a reader with an older cursor hears first.
func (d *disaster) resumeAfterChanges(cursor uint64) (path string, err error) {
	for i := range 5 {
		d.do(meta.Request{Op: meta.OpCreate, Path: fmt.Sprint("watched/new", i)})
	}
	var watcher *client.Watcher
	watcher, err = d.client.Watch(d.patiently(), "watched", cursor)
	if err != nil {
		return "", err
	}
	event, err := watcher.Next(d.patiently())
	return event.Path, err
}

func TestAFeedOutlivesARecoveryThatLosesNothing(t *testing.T) {
	d, cursor := watchBeforeDisaster(t)
	d.switchOff()
	d.lose(d.monitors()...)
	d.recover(nil, nothingLost)
	d.restart()
	if path, err := d.resumeAfterChanges(cursor); err != nil || path != "new0" {
		t.Errorf("the reader went on at %q (%v)", path, err)
	}
}

func TestOnlyAReaderWhoMayHaveHadLostEventsIsToldOfARecovery(t *testing.T) {
	d, cursor := watchBeforeDisaster(t)
	d.switchOff()
	d.lose(d.monitors()...)
	d.lose(d.before.With("active")[0])
	d.recover([]string{"--accept-loss"})
	d.restart()
	if path, err := d.resumeAfterChanges(cursor + 1); !errors.Is(err, meta.CursorExpired) {
		t.Errorf("a reader who was ahead went on at %q (%v)", path, err)
	}
	if events := d.do(meta.Request{Op: meta.OpChanges, Path: "watched", Cursor: cursor}).Events; len(events) != 5 || events[0].Path != "new0" {
		t.Errorf("a reader who was not got %+v", events)
	}
}

func TestACursorFromRoundsThatARecoveryDidNotMissSkipsNoEvent(t *testing.T) {
	d, cursor := watchBeforeDisaster(t)
	old := t.TempDir()
	d.switchOff()
	for _, n := range executorsOf(d.before) {
		d.must(os.CopyFS(filepath.Join(old, n.ID), os.DirFS(n.Dir)))
	}
	d.restart()
	d.do(meta.Request{Op: meta.OpCreate, Path: "watched/lost"})
	watcher, err := d.client.Watch(d.patiently(), "watched", cursor)
	d.must(err)
	_, err = watcher.Next(d.patiently())
	d.must(err)

	d.switchOff()
	d.lose(d.monitors()...)
	for _, n := range executorsOf(d.before) {
		d.lose(n)
		d.must(os.CopyFS(n.Dir, os.DirFS(filepath.Join(old, n.ID))))
	}
	d.recover([]string{"--accept-loss"})
	d.restart()
	if path, err := d.resumeAfterChanges(watcher.Cursor()); !errors.Is(err, meta.CursorExpired) && path != "new0" {
		t.Errorf("the reader went on at %q (%v), and was not told of the gap", path, err)
	}
}
