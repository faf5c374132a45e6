package test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// forgetASave saves a file, and leaves the cell switched off with some nodes' folders as they were before that.
func (d *disaster) forgetASave(name string, nodes []cell.Node) *meta.Attr {
	d.drawNumbers("kept")
	old := d.TempDir()
	d.switchOff()
	for _, n := range nodes {
		d.must(os.CopyFS(filepath.Join(old, n.ID), os.DirFS(n.Dir)))
	}
	d.restart()
	file := d.saveOwnName(name)
	d.switchOff()
	d.lose(nodes...)
	for _, n := range nodes {
		d.must(os.CopyFS(n.Dir, os.DirFS(filepath.Join(old, n.ID))))
	}
	return file
}

// restartWithNewClient is for a cell that was rolled back, and so refuses the former one.
func (d *disaster) restartWithNewClient() {
	d.restart()
	d.client = d.dialGateway(0)
}

func TestAClientThatOutlivesARollbackIsRefusedAndRaisesAnAlarm(t *testing.T) {
	r := start(t, setup{up: []string{"--standbys", "0", "--gateways", "3"}})
	d := &disaster{rig: r, before: r.awaitWhole()}
	r.abandon()
	r.must(blob.Assign(r.patiently(), r.client, t.TempDir(), blob.RequireContents))
	witness := r.client
	d.forgetASave("deed", append(executorsOf(d.before), d.monitors()...))
	d.restartWithNewClient()
	hasAlarm := func(c *client.Client) bool {
		status, err := c.Status(r.patiently())
		return err == nil && strings.Contains(strings.Join(status.Cells[0].Alarms, "\n"), "has been rolled back")
	}
	for gateway := range 3 {
		asker := r.dialGateway(gateway)
		r.await("a refusal and an alarm", func(cell.Status) bool {
			_, err := witness.Stat(r.patiently(), "deed")
			if !errors.Is(err, meta.NoMajority) {
				t.Fatalf("the client that saved a file is told %v of it", err)
			}
			return errors.Is(err, client.ErrRolledBack) && hasAlarm(asker)
		})
	}

	d.switchOff()
	d.lose(d.monitors()...)
	d.recover([]string{"--accept-loss"})
	d.restartWithNewClient()
	r.await("the client to be served once the loss is accepted", func(cell.Status) bool {
		_, err := witness.Stat(r.patiently(), "kept")
		return err == nil && !hasAlarm(witness)
	})
}

// A deployment's disks are all put back from snapshots. A clone that shares the store is the same to a collection.
func TestACellThatWasRolledBackCollectsNothingThatItForgot(t *testing.T) {
	r := start(t, setup{machines: 3, settings: "standbys = 0"})
	d := &disaster{rig: r, before: r.awaitWhole()}
	r.abandon()
	r.must(blob.Assign(r.patiently(), r.client, t.TempDir(), blob.RequireContents))
	deed := d.forgetASave("deed", append(executorsOf(d.before), d.monitors()...))
	d.restartWithNewClient()
	for drawn := uint64(0); drawn <= deed.Version; {
		drawn = r.do(meta.Request{Op: meta.OpSetAttr, Path: "kept", Set: meta.SetMtimeNow}).Attr.Version
	}
	store := r.reachContents()
	collected, err := store.Collect(r.patiently(), r.client, false)
	if err == nil && collected.Unreferenced > 0 {
		t.Error("the collection removed the contents of a confirmed write")
	}
}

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

	d.restartWithNewClient()
	store := r.reachContents()
	_, first := store.Collect(r.patiently(), r.client, false)
	r.do(meta.Request{Op: meta.OpSetAttr, Path: "deed", Set: meta.SetMtimeNow})
	_, second := store.Collect(r.patiently(), r.client, false)
	_, err = os.Stat(filepath.Join(where, content.Locator))
	if err != nil {
		t.Errorf("two collections (%v, %v) removed the contents of a confirmed write: %v", first, second, err)
	}
}
