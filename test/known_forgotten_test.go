//go:build known

package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/meta"
)

// A blob bears the numbers that its file had before the save, so none of this one's is new to the cell, however early it looks.
func TestAForgottenSaveOfAnOldFileIsNotCollected(t *testing.T) {
	r := start(t, setup{machines: 3, settings: "standbys = 0"})
	d := &disaster{rig: r, before: r.awaitWhole()}
	r.abandon()
	where := t.TempDir()
	r.must(blob.Assign(r.patiently(), r.client, where, blob.RequireContents))
	deed := r.saveOwnName("deed")
	nodes := append(executorsOf(d.before), d.monitors()...)
	old := t.TempDir()
	d.switchOff()
	for _, n := range nodes {
		r.must(os.CopyFS(filepath.Join(old, n.ID), os.DirFS(n.Dir)))
	}

	d.restart()
	session, err := r.client.OpenSession(r.patiently(), time.Hour)
	r.must(err)
	content, err := r.reachContents().Put(r.patiently(), deed, strings.NewReader("amended"), 7)
	r.must(err)
	_, err = session.SetContent(r.patiently(), "deed", content)
	r.must(err)
	d.switchOff()
	d.lose(nodes...)
	for _, n := range nodes {
		r.must(os.CopyFS(n.Dir, os.DirFS(filepath.Join(old, n.ID))))
	}

	d.restart()
	store := r.reachContents()
	_, first := store.Collect(r.patiently(), r.client, false)
	r.do(meta.Request{Op: meta.OpSetAttr, Path: "deed", Set: meta.SetMtimeNow})
	_, second := store.Collect(r.patiently(), r.client, false)
	_, err = os.Stat(filepath.Join(where, content.Locator))
	if err != nil {
		t.Errorf("two collections (%v, %v) removed the contents of a confirmed write: %v", first, second, err)
	}
}
