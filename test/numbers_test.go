package test

import (
	"fmt"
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

// drawNumbers returns the lowest and the highest of a new session, inode, version and fencing token.
func (r *rig) drawNumbers(name string) (lowest, highest uint64) {
	ctx := r.patiently()
	session, err := r.client.OpenSession(ctx, time.Hour)
	r.must(err)
	file, err := session.Create(ctx, name, 0o644, client.Content{})
	r.must(err)
	lease, err := session.Acquire(ctx, name, meta.Exclusive, time.Hour)
	r.must(err)
	return min(session.ID(), file.Inode, file.Version, lease.ID), max(session.ID(), file.Inode, file.Version, lease.ID)
}

// rollBackAll leaves a cell switched off, without its monitors' disks, and with every other folder as it
// once was. The rounds that are lost made the file "deed", and drew numbers up to the one that it returns.
func rollBackAll(t *testing.T) (d *disaster, deed *meta.Attr, lost uint64) {
	r := start(t, noStandbys)
	d = &disaster{rig: r, before: r.awaitWhole()}
	r.abandon()
	r.drawNumbers("kept")
	old := t.TempDir()
	d.switchOff()
	for _, n := range executorsOf(d.before) {
		r.must(os.CopyFS(filepath.Join(old, n.ID), os.DirFS(n.Dir)))
	}
	d.restart()
	deed = r.saveOwnName("deed")
	_, lost = r.drawNumbers("lost")

	d.switchOff()
	d.lose(d.monitors()...)
	for _, n := range executorsOf(d.before) {
		d.lose(n)
		r.must(os.CopyFS(n.Dir, os.DirFS(filepath.Join(old, n.ID))))
	}
	return d, deed, lost
}

// The executors' folders show no loss. Only the gateways do.
func TestARecoveryThatSeesNoLossStillSparesTheContentsOfLostWrites(t *testing.T) {
	d, deed, _ := rollBackAll(t)
	d.expectObstacle(nil, "Writes ARE lost", "--accept-loss")
	d.recover([]string{"--accept-loss"})
	d.restart()
	store := d.reachContents()
	collected, err := store.Collect(d.patiently(), d.client, false)
	if err != nil || collected.Unreferenced != 0 {
		t.Errorf("the collection after the recovery: %+v, %v", collected, err)
	}
	d.expectContents(store, deed, "deed")
}

// Nothing shows what the lost rounds drew.
func TestARecoveryDrawsNoNumberOfTheRoundsThatWereLost(t *testing.T) {
	d, deed, lost := rollBackAll(t)
	r := d.rig
	d.recover([]string{"--accept-loss"})
	// The first log is never started.
	d.recover([]string{"--accept-loss"})
	d.restart()
	r.do(meta.Request{Op: meta.OpStat, Path: "kept"})
	next, _ := r.drawNumbers("next")
	if next <= lost {
		t.Errorf("the lost rounds drew numbers up to %d, and the recovered cell drew %d", lost, next)
	}
	r.mustCommand("fsck")

	r.saveOwnName("removed")
	r.do(meta.Request{Op: meta.OpUnlink, Path: "removed"})
	r.must(r.client.EmptyTrash(r.patiently()))
	store := r.reachContents()
	collected, err := store.Collect(r.patiently(), r.client, false)
	if err != nil || collected.Unreferenced != 1 {
		t.Errorf("the collection of one file that was removed after the recovery: %+v, %v", collected, err)
	}
	r.expectContents(store, deed, "deed")
}

func (r *rig) reachContents() *blob.Store {
	store, err := blob.Open(r.patiently(), r.client, "")
	r.must(err)
	return store
}

// saveOwnName makes a file that holds its own name.
func (r *rig) saveOwnName(name string) *meta.Attr {
	ctx := r.patiently()
	session, err := r.client.OpenSession(ctx, time.Hour)
	r.must(err)
	file, err := session.Create(ctx, name, 0o644, client.Content{})
	r.must(err)
	content, err := r.reachContents().Put(ctx, file, strings.NewReader(name), int64(len(name)))
	r.must(err)
	file, err = session.SetContent(ctx, name, content)
	r.must(err)
	return file
}

// restart switches the machines on, and waits until a new leader has made the cell whole.
func (d *disaster) restart() {
	d.switchOn()
	d.outages = nil
	d.before = d.await("the cell to be whole again", func(s cell.Status) bool {
		return s.Whole() && s.Node(s.Leader).PID != d.before.Node(s.Leader).PID
	})
}

// The operator restores an old backup, then finds a newer one, and then starts again with that.
func TestEachImportDrawsHigherNumbersThanAllBefore(t *testing.T) {
	r := start(t, noStandbys)
	r.awaitWhole()
	r.abandon()
	older := filepath.Join(t.TempDir(), "older")
	newer := filepath.Join(t.TempDir(), "newer")
	r.mustCommand("export", older)
	time.Sleep(5 * time.Second) // longer than the first restored cluster lives
	r.mustCommand("export", newer)
	_, drawn := r.drawNumbers("original")
	for i, file := range []string{older, newer, newer} {
		r.client.Close()
		err := r.Stop()
		r.Cell = nil
		r.must(err)
		dir := t.TempDir()
		r.offline("import", file, "--dir", filepath.Join(dir, "cell"), "--standbys", "0")
		r.boot(cell.Options{Dir: dir})
		lowest, highest := r.drawNumbers(fmt.Sprint("restored-", i))
		if lowest <= drawn {
			t.Errorf("import %d drew %d, after %d had been drawn", i+1, lowest, drawn)
		}
		drawn = highest
	}
}

// No executor can write while the order is given, and then every monitor's disk is lost.
func TestARevocationIsConfirmedOnlyOnceARecoveryWouldKeepIt(t *testing.T) {
	r := start(t, noStandbys)
	d := &disaster{rig: r, before: r.awaitWhole()}
	r.abandon()
	config, serial := r.issue("mallory", "1h")
	revoked := r.credentials(config.Authority, config.Certificate, config.Key)
	var pauses []int
	for _, n := range executorsOf(d.before) {
		pauses = append(pauses, r.inject(cell.On(cell.Pause, n.ID).Lasting(untilHealed)))
	}
	err := r.client.Revoke(r.patiently(), serial)
	if err != nil {
		r.heal(pauses...)
		r.drawNumbers("answering")
		r.must(r.client.Revoke(r.patiently(), serial))
	}
	d.switchOff()
	d.lose(d.monitors()...)
	d.recover([]string{"--accept-loss"})
	d.restart()
	r.expectBarred("a certificate whose revocation was confirmed", revoked)
}
