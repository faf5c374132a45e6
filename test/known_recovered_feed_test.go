//go:build known

package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/meta"
)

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
	d.recover(nil)
	d.restart()
	if path, err := d.resumeAfterChanges(watcher.Cursor()); !errors.Is(err, meta.CursorExpired) && path != "new0" {
		t.Errorf("the reader went on at %q (%v), and was not told of the gap", path, err)
	}
}
