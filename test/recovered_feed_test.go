package test

import (
	"errors"
	"fmt"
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

func TestAReaderIsToldOfARecoveryThatMayHaveLostEvents(t *testing.T) {
	d, cursor := watchBeforeDisaster(t)
	d.switchOff()
	d.lose(d.monitors()...)
	d.lose(d.before.With("active")[0])
	d.recover([]string{"--accept-loss"})
	d.restart()
	if path, err := d.resumeAfterChanges(cursor); !errors.Is(err, meta.CursorExpired) {
		t.Errorf("the reader went on at %q (%v)", path, err)
	}
}
