package test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// replaceByImport stops the cell, and starts one from a backup.
func (r *rig) replaceByImport(file string) {
	r.client.Close()
	err := r.Stop()
	r.Cell = nil
	r.must(err)
	dir := r.TempDir()
	r.offline("import", file, "--dir", filepath.Join(dir, "cell"), "--gateways", "1", "--standbys", "0")
	r.boot(cell.Options{Dir: dir})
}

// The reader's cursor is from after the backup. It must be refused, or else lose nothing.
func TestACursorFromBeforeAnImportSkipsNoEvent(t *testing.T) {
	r := prepare(t)
	r.boot(cell.Options{Dir: t.TempDir(), Args: noStandbys.up})
	create := func(prefix string, count int) {
		session, err := r.client.OpenSession(r.patiently(), time.Hour)
		r.must(err)
		for i := range count {
			_, err = session.Create(r.patiently(), fmt.Sprint("/watched/", prefix, i), 0o644, client.Content{})
			r.must(err)
		}
	}
	r.do(meta.Request{Op: meta.OpMkdir, Path: "/watched", Mode: 0o755})
	watcher, err := r.client.Watch(r.patiently(), "/watched", 0)
	r.must(err)
	file := filepath.Join(t.TempDir(), "backup")
	r.mustCommand("export", file)
	create("lost", 1)
	_, err = watcher.Next(r.patiently())
	r.must(err)

	r.replaceByImport(file)
	create("new", 5)
	watcher, err = r.client.Watch(r.patiently(), "/watched", watcher.Cursor())
	r.must(err)
	event, err := watcher.Next(r.patiently())
	if !errors.Is(err, meta.CursorExpired) && event.Path != "new0" {
		t.Errorf("the reader went on at %q (%v), and was not told of the gap", event.Path, err)
	}
}

func TestAnImportShortensNoComplianceRetention(t *testing.T) {
	u, old := unpackOld(t, "whole-cluster")
	dir := t.TempDir()
	u.offline("import", filepath.Join(old, "backup.llb"), "--dir", filepath.Join(dir, "cell"), "--gateways", "1", "--standbys", "0")
	u.boot(cell.Options{Dir: dir})
	_, err := u.command("retain", "--mode", "none", "--override", "/")
	if err == nil {
		t.Error("an administrator lifted the root's compliance retention")
	}
}
