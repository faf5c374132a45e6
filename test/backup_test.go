package test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/internal/core/node"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

const (
	// The entries of so many long names fill several ranges, and lie between
	// those of the two directories that the tokens move between.
	ballastFiles = 16_000
	tokens       = 16
)

// archive is what a test has put in a cell, to look for after a restore.
type archive struct {
	*rig
	session *client.Session
	// kept is a file with everything that must survive, and unlinked one that must not.
	kept, unlinked *meta.Attr
	// cursor is where the feed of the vault began, and lastToken the last fencing token before the restore.
	cursor, lastToken uint64
	// leaseMillis is a lease time from before the backup.
	leaseMillis uint64
}

func (r *rig) fillArchive() *archive {
	ctx := r.patiently()
	session, err := r.client.OpenSession(ctx, time.Hour)
	r.must(err)
	a := &archive{rig: r, session: session}
	check := func(attr *meta.Attr, err error) *meta.Attr { r.Helper(); r.must(err); return attr }
	for _, dir := range []string{"left", "ballast", "right"} {
		check(session.Mkdir(ctx, dir, 0o755))
	}
	var filling errgroup.Group
	filling.SetLimit(64)
	for i := range ballastFiles + tokens {
		path := fmt.Sprintf("ballast/%0255d", i)
		if i < tokens {
			path = fmt.Sprint("left/", i)
		}
		filling.Go(func() error { _, err := session.Create(ctx, path, 0o644, client.Content{}); return err })
	}
	r.must(filling.Wait())

	check(session.Create(ctx, "unlinked", 0o644, client.Content{}))
	a.unlinked = check(session.SetXattr(ctx, "unlinked", "user.note", "gone"))
	_, err = session.Open(ctx, "unlinked", meta.Read)
	r.must(err)
	r.must(session.Unlink(ctx, "unlinked"))

	check(session.Create(ctx, "kept", 0o644, client.Content{}))
	_, err = session.Acquire(ctx, "kept", meta.Exclusive, time.Hour)
	r.must(err)
	check(session.SetXattr(ctx, "kept", "user.note", "here"))
	check(session.Retain(ctx, "kept", meta.Compliance, time.Now().Add(time.Hour)))
	a.kept = check(session.Hold(ctx, "kept", "inquiry"))

	check(session.Mkdir(ctx, "vault", 0o755))
	r.must(session.SetQuota(ctx, "vault", 2, 0))
	check(session.MakeVault(ctx, "vault", meta.Compliance, time.Hour, time.Second))
	a.cursor = r.do(meta.Request{Op: meta.OpWatch, Path: "vault"}).Cursor
	check(session.Create(ctx, "vault/settled", 0o644, client.Content{Size: 1}))
	_, err = session.CreateOpen(ctx, "vault/broken-off", 0o644, meta.Write)
	r.must(err)
	r.await("the deposit to settle", func(cell.Status) bool { return check(r.client.Stat(ctx, "vault/settled")).RetainMode != 0 })
	status, err := r.client.Status(ctx)
	r.must(err)
	a.leaseMillis = status.Cells[0].LeaseTimeMS
	return a
}

// shuttle moves the tokens to and fro until it is stopped.
func (a *archive) shuttle() (stop func()) {
	var moving errgroup.Group
	var stopped atomic.Bool
	for i := range tokens {
		moving.Go(func() (err error) {
			for from, to := fmt.Sprint("left/", i), fmt.Sprint("right/", i); err == nil && !stopped.Load(); from, to = to, from {
				err = a.session.Rename(context.Background(), from, to, 0)
				time.Sleep(20 * time.Millisecond)
			}
			return err
		})
	}
	return func() { stopped.Store(true); a.must(moving.Wait()) }
}

func (r *rig) command(args ...string) (string, error) {
	command := exec.CommandContext(r.patiently(), filepath.Join(programs, "ledgerline"), args...)
	command.Env = append(os.Environ(), "LEDGERLINE_CONFIG="+r.Config())
	began := time.Now()
	printed, err := command.CombinedOutput()
	r.Logf("ledgerline %s took %v:\n%s", args[0], time.Since(began).Round(time.Millisecond), printed)
	return string(printed), err
}

func (r *rig) mustCommand(args ...string) {
	r.Helper()
	_, err := r.command(args...)
	r.must(err)
}

// restore ends the drill and its cell, and puts one made from a backup in its place.
func (a *archive) restore(file string) {
	a.finish()
	dir := a.TempDir()
	a.mustCommand("import", file, "--dir", filepath.Join(dir, "cell"))
	a.replaceCell(cell.Options{Dir: dir})
}

func (a *archive) replaceCell(options cell.Options) {
	session, err := a.client.OpenSession(a.patiently(), time.Minute)
	a.must(err)
	lease, err := session.Acquire(a.patiently(), "left", meta.Exclusive, time.Minute)
	a.must(err)
	a.lastToken = lease.ID
	a.client.Close()
	err = a.Stop()
	a.Cell = nil
	a.must(err)
	a.boot(options)
}

// boot starts a cell with no drill.
func (r *rig) boot(options cell.Options) {
	options.Programs = cmp.Or(options.Programs, programs)
	options.Seed = *seed
	options.Progress = r.Output()
	r.Cleanup(func() { r.stop(options.Dir); r.Cell = nil })
	var err error
	r.Cell, err = cell.Start(r.patiently(), options)
	r.must(err)
	r.config, err = client.LoadConfig(r.Config())
	r.must(err)
	r.client, err = client.Dial(r.patiently(), r.config, client.Options{})
	r.must(err)
	r.Cleanup(r.client.Close)
}

func (a *archive) expectRestored() {
	ctx := a.patiently()
	names := map[string]int{}
	for _, dir := range []string{"left", "ballast", "right"} {
		for entry, err := range a.client.List(ctx, dir) {
			a.must(err)
			if names[entry.Name]++; names[entry.Name] > 1 || entry.Attr.Mode != 0o644 {
				a.Errorf("%s/%s is there twice, or altered: %+v", dir, entry.Name, entry.Attr)
			}
		}
	}
	if len(names) != ballastFiles+tokens {
		a.Errorf("%d files were restored, of %d", len(names), ballastFiles+tokens)
	}
	kept, err := a.client.Stat(ctx, "kept")
	a.must(err)
	note, err := a.client.GetXattr(ctx, "kept", "user.note")
	if fmt.Sprint(kept) != fmt.Sprint(a.kept) || note != "here" {
		a.Errorf("restored %+v with the note %q (%v); want %+v", kept, note, err, a.kept)
	}
	if _, err := a.client.Do(ctx, &meta.Request{Op: meta.OpStat, At: a.unlinked.Inode}); err != meta.NotFound {
		a.Errorf("the file that was open but unlinked: %v", err)
	}
	session, err := a.client.OpenSession(ctx, time.Minute)
	a.must(err)
	if lease, err := session.Acquire(ctx, "kept", meta.Exclusive, time.Minute); err != nil || lease.ID <= a.lastToken {
		a.Errorf("a new lease, which must be free and have a number above %d: %+v, %v", a.lastToken, lease, err)
	}
	if err := session.Unlink(ctx, "kept"); err != meta.Retained {
		a.Errorf("removing a retained file: %v", err)
	}
	a.expectVaultRestored(session)
}

func (a *archive) expectVaultRestored(session *client.Session) {
	ctx := a.patiently()
	// Settling is measured in lease time, so that must not have begun again.
	status, err := a.client.Status(ctx)
	a.must(err)
	if status.Cells[0].LeaseTimeMS < a.leaseMillis {
		a.Errorf("the lease time fell from %d to %d", a.leaseMillis, status.Cells[0].LeaseTimeMS)
	}
	err = session.Unlink(ctx, "vault/settled")
	if err != meta.Retained {
		a.Errorf("removing a settled deposit: %v", err)
	}
	_, err = session.Create(ctx, "vault/third", 0o644, client.Content{})
	if err != meta.NoSpace {
		a.Errorf("exceeding a quota: %v", err)
	}
	events := a.do(meta.Request{Op: meta.OpChanges, Path: "vault", Cursor: a.cursor}).Events
	if len(events) != 2 || events[0].Path != "settled" {
		a.Errorf("the vault's feed holds %+v", events)
	}
	_, err = session.SetContent(ctx, "vault/broken-off", client.Content{Size: 1})
	if err != nil {
		a.Errorf("repeating a deposit that the restore broke off: %v", err)
	}
}

// expectRefused tries to import a damaged copy of a backup.
func (r *rig) expectRefused(data []byte) {
	dir := r.TempDir()
	file := filepath.Join(dir, "damaged")
	r.must(os.WriteFile(file, data, 0o600))
	printed, err := r.command("import", file, "--dir", filepath.Join(dir, "cell"))
	if left, _ := os.ReadDir(dir); err == nil || len(left) != 1 || !strings.Contains(printed, "not a sound backup") {
		r.Errorf("importing a damaged backup gave %v, and left %v", err, left)
	}
}

func TestBackupUnderLoadRestores(t *testing.T) {
	a := start(t, setup{}).fillArchive()
	file := filepath.Join(t.TempDir(), "backup")
	stop := a.shuttle()
	a.mustCommand("export", file)
	a.mustCommand("fsck")
	stop()
	a.expectEjectedOnly()
	a.mustCommand("fsck", file, "--json")
	data, err := os.ReadFile(file)
	a.must(err)
	a.expectRefused(data[:len(data)-1])
	a.expectRefused(bytes.Replace(data, []byte("inquiry"), []byte("inquest"), 1))

	a.restore(file)
	// An empty store must not pass for the cell's beginning.
	standby := a.one("standby", "btree")
	a.awaitRestart(a.inject(cell.On(cell.WipeDisk, standby.ID)))
	a.expectRestored()
	a.mustCommand("fsck")
	a.expectEjectedOnly(standby.ID)
}

func TestBackupRestoresOntoADeployment(t *testing.T) {
	a := start(t, setup{}).fillArchive()
	file := filepath.Join(t.TempDir(), "backup")
	later := filepath.Join(t.TempDir(), "later")
	stop := a.shuttle()
	a.mustCommand("export", file)
	a.mustCommand("export", later)
	stop()
	a.finish()
	a.replaceCell(cell.Options{Dir: t.TempDir(), Machines: 3, Backup: file})

	// The layout must still say where the cell began after it is written again.
	a.mustCommand("deploy", a.ClusterFile(), "--dir", a.Deployment())
	off := a.inject(cell.OnMachine(cell.Kill, "a").Lasting(untilHealed))
	printed, err := a.command(append([]string{"import", file}, a.machineFlags("a")...)...)
	if err == nil || !strings.Contains(printed, "has been used") {
		t.Fatal("a backup was imported over a running cluster's stores")
	}
	a.must(os.RemoveAll(filepath.Join(a.Folder("a"), "data")))
	printed, err = a.command(append([]string{"import", later}, a.machineFlags("a")...)...)
	if err == nil || !strings.Contains(printed, "not the backup") {
		t.Fatal("one machine was given another backup than the rest")
	}
	// The machine has no seeds now, and must resync.
	a.heal(off)
	a.await("the machine to return", func(s cell.Status) bool {
		return s.Whole() && s.Checkpoint > node.ImportedCheckpoint+keptCheckpoints
	})
	a.expectRestored()
	a.mustCommand("fsck")
}

// Every copy of one variant signs false ranges and checkpoints, and the gateway
// that the export began with dies.
func TestLiarCannotPoisonBackup(t *testing.T) {
	a := start(t, setup{}).fillArchive()
	file := filepath.Join(t.TempDir(), "backup")
	var lies []int
	liars := a.actives()[0].Variant // only a seated one makes checkpoints
	for _, kind := range []fault.Kind{fault.CorruptRanges, fault.CorruptCheckpoints} {
		lie := cell.InEveryCopy(kind, liars)
		lie.Forged = true
		lies = append(lies, a.inject(lie))
	}
	stop := a.shuttle()
	var exporting errgroup.Group
	exporting.Go(func() error { _, err := a.command("export", file, "--rate", "1MiB"); return err })
	began := a.Status().Checkpoint
	a.await("the export to be under way", func(s cell.Status) bool { return s.Checkpoint > began+6 })
	a.inject(cell.On(cell.Kill, "g1"))
	a.must(exporting.Wait())
	stop()
	a.awaitAnyEffect("the first forgery costs the liar its seat", lies...)
	a.heal(lies...)
	a.restore(file)
	a.expectRestored()
}

// With no resync under way, only a gateway ever sees the false ranges, so the
// liars stay in the cell and nothing but the export's own vote stops them.
func TestUncaughtLiarCannotPoisonBackup(t *testing.T) {
	a := start(t, setup{}).fillArchive()
	file := filepath.Join(t.TempDir(), "backup")
	lie := cell.InEveryCopy(fault.CorruptRanges, "btree")
	lie.Forged = true
	incident, stop := a.inject(lie), a.shuttle()
	a.await("an export to be sent a false range", func(cell.Status) bool {
		a.mustCommand("export", file)
		a.mustCommand("fsck", file)
		return !a.incident(incident).Effect.IsZero()
	})
	stop()
	a.heal(incident)
	a.restore(file)
	a.expectRestored()
}

func TestAnImportFillsAnEmptyFolderWhereItIs(t *testing.T) {
	r := prepare(t)
	old := t.TempDir()
	r.must(exec.Command("tar", "-xzf", filepath.Join("testdata", "old-backups", "rules-2.tgz"), "-C", old).Run())
	disk := t.TempDir()
	r.must(os.Mkdir(filepath.Join(disk, "lost+found"), 0o700))
	dir := t.TempDir()
	r.must(os.Symlink(disk, filepath.Join(dir, "cell")))
	r.offline("import", filepath.Join(old, "backup.llb"), "--dir", filepath.Join(dir, "cell"), "--standbys", "0")
	r.boot(cell.Options{Dir: dir})
	r.do(meta.Request{Op: meta.OpStat, Path: "a/plain"})
}
