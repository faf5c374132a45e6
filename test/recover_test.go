package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/client"
	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/executor"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// disaster is a cell that is to lose its monitors' disks, and what it has promised
// beside what the drill checks: the load's writes, fencing tokens and the terms of leases.
type disaster struct {
	*rig
	// before is the last status of the whole cell.
	before  cell.Status
	outages []int

	session *client.Session
	lease   *client.Lease
	revoked *pki.Credentials

	// stopWriting ends some writers that are busier than the load, so that the last
	// rounds surely hold writes. It returns the names that they had confirmed.
	stopWriting func() []string
}

func prepareDisaster(t *testing.T, s setup) *disaster {
	d := &disaster{rig: start(t, s)}
	config, serial := d.issue("mallory", "1h")
	d.revoked = d.credentials(config.Authority, config.Certificate, config.Key)
	d.must(d.client.Revoke(d.patiently(), serial))
	var err error
	d.session, err = d.client.OpenSession(d.patiently(), time.Hour)
	d.must(err)
	_, err = d.session.Create(d.patiently(), "leased", 0o644, client.Content{})
	d.must(err)
	d.lease, err = d.session.Acquire(d.patiently(), "leased", meta.Exclusive, time.Hour)
	d.must(err)
	// The revocation is then long past.
	d.age()
	d.stopWriting = d.keepWriting()
	d.serve()
	d.before = d.awaitWhole()
	return d
}

func (d *disaster) keepWriting() (stop func() []string) {
	const writers = 8
	var confirmed [writers][]string
	var writing sync.WaitGroup
	stopped := make(chan struct{})
	for i := range writers {
		writing.Go(func() {
			for n := 0; ; n++ {
				name := fmt.Sprintf("written-%d-%d", i, n)
				_, err := d.session.Create(d.Context(), name, 0o644, client.Content{})
				if err == nil {
					confirmed[i] = append(confirmed[i], name)
				}
				select {
				case <-stopped:
					return
				case <-time.After(2 * time.Millisecond):
				}
			}
		})
	}
	stop = sync.OnceValue(func() []string {
		close(stopped)
		writing.Wait()
		return slices.Concat(confirmed[:]...)
	})
	d.Cleanup(func() { stop() })
	return stop
}

// switchOff kills every process in the midst of the load. The monitors are frozen
// first, so that the cell does not change its seats while the machines go one by one.
func (d *disaster) switchOff() {
	for _, n := range d.Status().Nodes {
		if n.Kind == "monitor" && len(d.outages) == 0 {
			d.must(syscall.Kill(n.PID, syscall.SIGSTOP))
		}
	}
	d.stopWardens()
}

func (d *disaster) stopWardens() {
	for _, machine := range d.Machines() {
		d.outages = append(d.outages, d.inject(cell.OnMachine(cell.Kill, machine).Lasting(untilHealed)))
	}
}

func (d *disaster) switchOn() { d.heal(d.outages...) }

func (d *disaster) lose(nodes ...cell.Node) {
	for _, n := range nodes {
		d.must(os.RemoveAll(n.Dir))
	}
}

func (d *disaster) monitors() []cell.Node {
	return append(d.before.With("leader"), d.before.With("follower")...)
}

// recover runs the command, which must succeed and say some things.
func (d *disaster) recover(flags []string, says ...string) {
	d.Helper()
	printed, err := d.command(append([]string{"recover", "--dir", d.Deployment()}, flags...)...)
	d.must(err)
	d.expectSaid(printed, says)
}

// expectObstacle runs the command, which must fail, say some things, and give no monitor a log.
func (d *disaster) expectObstacle(flags []string, says ...string) {
	d.Helper()
	printed, err := d.command(append([]string{"recover", "--dir", d.Deployment()}, flags...)...)
	if err == nil {
		d.Fatal("recover asked for no choice")
	}
	d.expectSaid(printed, says)
	d.expectNoLogs()
}

func (d *disaster) expectSaid(printed string, says []string) {
	d.Helper()
	for _, words := range says {
		if !strings.Contains(printed, words) {
			d.Errorf("recover did not say %q", words)
		}
	}
}

func (d *disaster) expectNoLogs() {
	d.Helper()
	for _, n := range d.monitors() {
		if held, _ := os.ReadDir(n.Dir); len(held) > 0 {
			d.Fatalf("%s was given %v", n.ID, held)
		}
	}
}

// expectNothingLost starts the cell. The drill makes its own checks when the test ends.
func (d *disaster) expectNothingLost() cell.Status {
	d.Helper()
	d.switchOn()
	after := d.await("the recovered cell to be whole", func(s cell.Status) bool {
		return s.Whole() && s.Node(s.Leader).PID != d.before.Node(s.Leader).PID
	})
	d.serve()
	present := map[string]bool{}
	confirmed := d.stopWriting()
	for entry, err := range d.client.List(d.patiently(), "/") {
		d.must(err)
		present[entry.Name] = true
	}
	for _, name := range confirmed {
		if !present[name] {
			d.Errorf("%s was confirmed, and is lost", name)
		}
	}
	d.expectBarred("a revoked certificate, after a recovery", d.revoked)
	d.expectLeaseKept()
	return after
}

func (d *disaster) expectLeaseKept() {
	rival, err := d.client.OpenSession(d.patiently(), time.Minute)
	d.must(err)
	_, err = rival.Acquire(d.patiently(), "leased", meta.Exclusive, time.Minute)
	if !errors.Is(err, meta.Conflict) {
		d.Errorf("a rival's request for a lease of an hour: %v", err)
	}
	d.must(d.lease.Release(d.patiently()))
	next, err := rival.Acquire(d.patiently(), "leased", meta.Exclusive, time.Minute)
	d.must(err)
	if next.ID <= d.lease.ID {
		d.Errorf("the fencing token went from %d to %d", d.lease.ID, next.ID)
	}
}

func (d *disaster) expectStoresKept(after cell.Status) {
	for _, n := range d.before.Nodes {
		logged, err := os.ReadFile(filepath.Join(cell.Logs(filepath.Dir(d.Deployment())), n.Machine, d.before.Name, n.ID+".log"))
		d.must(err)
		if after.Node(n.ID).Incarnation != n.Incarnation || strings.Contains(string(logged), "rebuilding the store") {
			d.Errorf("%s did not keep its store", n.ID)
		}
	}
}

const nothingLost = "What may be lost:\n  - Nothing."

func TestRecoverAfterEveryMonitorLosesItsDisk(t *testing.T) {
	d := prepareDisaster(t, setup{})
	_, err := d.command("recover", "--dir", d.Deployment())
	if err == nil {
		t.Fatal("a running cell was recovered")
	}
	d.switchOff()
	d.lose(d.monitors()...)
	d.recover([]string{"--dry-run"}, nothingLost, "stay revoked: 1")
	d.expectNoLogs()
	d.recover(nil, nothingLost)
	d.expectStoresKept(d.expectNothingLost())
}

// The other seven executors are then filled from them.
func TestRecoverFromTwoFolders(t *testing.T) {
	d := prepareDisaster(t, setup{})
	d.switchOff()
	seats := d.before.With("active")
	// Any write that was confirmed is in one of these two.
	left := seats[:2]
	for _, n := range d.before.Nodes {
		if n.ID != left[0].ID && n.ID != left[1].ID {
			d.lose(n)
		}
	}
	d.expectObstacle(nil, "the journal of "+seats[2].ID+" is missing", "--accept-loss")
	d.expectObstacle([]string{"--accept-loss", "--without", left[0].ID}, "Only the variant "+left[1].Variant)
	d.recover([]string{"--accept-loss"})
	d.expectNothingLost()
}

// A seat may keep rounds from the recovery, by syncing idle ones that a power cut takes from
// the others. Shown afterwards with the old leader's signature, they must not stop the new cell.
func TestALiarCannotStopARecoveredCellWithRoundsThatItHid(t *testing.T) {
	r := start(t, noStandbys)
	before := r.awaitWhole()
	r.abandon()
	r.do(meta.Request{Op: meta.OpCreate, Path: "confirmed"})
	seats := before.With("active")
	liar := seats[0]
	for _, n := range seats[1:] {
		r.inject(cell.On(cell.Pause, n.ID).Lasting(untilHealed))
	}
	shown := r.TempDir()
	r.copyFolder(liar, shown)
	time.Sleep(time.Second) // for the leader to send the liar some idle rounds
	d := &disaster{rig: r, before: before}
	d.switchOff()
	d.lose(d.monitors()...)

	hidden := filepath.Join(r.TempDir(), "hidden")
	r.must(os.Rename(liar.Dir, hidden))
	r.must(os.CopyFS(liar.Dir, os.DirFS(shown)))
	d.recover(nil, nothingLost)
	r.must(os.RemoveAll(liar.Dir))
	r.must(os.Rename(hidden, liar.Dir))

	d.switchOn()
	r.await("the recovered cell to serve", func(s cell.Status) bool {
		if hasAlarm(s, "is stale") {
			r.Fatal(s.Alarms)
		}
		return s.Checkpoint > before.Checkpoint+keptCheckpoints/2 && s.Node(s.Leader).PID != before.Node(s.Leader).PID
	})
	r.do(meta.Request{Op: meta.OpStat, Path: "confirmed"})
}

// A standby has no journal, so the last writes are lost, and the drill can give no verdict.
func TestRecoverFromOneStandbyOnTheOperatorsWord(t *testing.T) {
	d := prepareDisaster(t, setup{})
	left := d.one("standby", "btree")
	d.switchOff()
	d.abandon()
	d.forgetFirstCheckpoint(left)
	for _, n := range d.before.Nodes {
		if n.ID != left.ID {
			d.lose(n)
		}
	}
	d.expectObstacle(nil, "may be lost.", "--accept-loss", "--trust "+left.ID)
	d.recover([]string{"--accept-loss", "--trust", left.ID}, "ledgerline trust "+left.ID)
	d.switchOn()
	// It cannot take the seat until another variant has matched its vote.
	d.await("the one copy to execute for a seat", func(s cell.Status) bool {
		return s.Node(left.ID).PID != left.PID && s.Node(left.ID).Challenges != 0
	})
	d.awaitAlarm("only one variant holds the current state")
	if len(d.Status().With("active")) > 0 {
		t.Error("a seat was filled on one variant's word")
	}
	d.mustCommand("trust", left.ID)
	d.await("the one copy to be seated", func(s cell.Status) bool { return s.Node(left.ID).Role == "active" })
	d.awaitWhole()
	d.expectBarred("a revoked certificate, after a recovery", d.revoked)
	d.expectLeaseKept()
	d.mustCommand("fsck")
}

// forgetFirstCheckpoint makes a young executor's folder like an old one's. While its first
// file of checkpoints is not full it keeps them all, and empty peers need no more than those.
func (d *disaster) forgetFirstCheckpoint(n cell.Node) {
	var kept [][]byte
	folder := osdisk.Dir(n.Dir)
	d.must(wal.Read(folder, "checkpoints", func(_ wal.Location, record []byte) error {
		if !bytes.HasPrefix(record[1:], wire.Number(1)) {
			kept = append(kept, slices.Clone(record))
		}
		return nil
	}))
	d.replaceLog(folder, "checkpoints", kept)
}

func (d *disaster) replaceLog(folder disk.FS, name string, records [][]byte) {
	d.must(folder.Remove(name))
	log, err := wal.Open(folder, name, nil)
	d.must(err)
	for _, record := range records {
		_, err = log.Append(record)
		d.must(err)
	}
	d.must(errors.Join(log.Sync(), log.Close()))
}

// rewriteJournal replaces an executor's journal, with sound checksums, as a liar could.
func (d *disaster) rewriteJournal(n cell.Node, change func([]*wire.JournalEntry) []*wire.JournalEntry) {
	var entries []*wire.JournalEntry
	folder := osdisk.Dir(n.Dir)
	d.must(executor.ReadJournal(folder, func(entry *wire.JournalEntry) error {
		entries = append(entries, entry)
		return nil
	}))
	var records [][]byte
	for _, entry := range change(entries) {
		record, err := proto.Marshal(entry)
		d.must(err)
		records = append(records, record)
	}
	d.replaceLog(folder, "journal", records)
}

// The liar hides its last rounds, and another seat was slow, so only one folder has them.
func TestRecoverKeepsRoundsThatOneFolderHolds(t *testing.T) {
	d := prepareDisaster(t, setup{})
	seats := d.before.With("active")
	d.inject(cell.On(cell.Pause, seats[0].ID))
	d.do(meta.Request{Op: meta.OpMkdir, Path: "/last", Mode: 0o755})
	d.switchOff()
	d.lose(d.monitors()...)
	d.rewriteJournal(seats[1], func(entries []*wire.JournalEntry) []*wire.JournalEntry {
		return slices.DeleteFunc(entries, func(e *wire.JournalEntry) bool { return e.Number > d.before.Round })
	})
	d.recover(nil, nothingLost)
	d.expectNothingLost()
	d.do(meta.Request{Op: meta.OpStat, Path: "/last"})
}

// The liar hides rounds that it alone holds, and shows them once the cell has been recovered
// without them. They bear a monitor's signature, and yet must not refute the new log.
func TestRecoverOutlastsRoundsThatALiarShowsLater(t *testing.T) {
	d := prepareDisaster(t, setup{})
	seats := d.before.With("active")
	liar := seats[0]
	d.inject(cell.On(cell.Pause, seats[1].ID))
	d.inject(cell.On(cell.Pause, seats[2].ID))
	var honest, shown uint64
	for deadline := time.Now().Add(patience); shown <= honest && time.Now().Before(deadline); {
		honest = max(d.lastJournaled(seats[1]), d.lastJournaled(seats[2]))
		shown = d.lastJournaled(liar)
	}
	d.switchOff()
	d.lose(d.monitors()...)
	var all []*wire.JournalEntry
	d.rewriteJournal(liar, func(entries []*wire.JournalEntry) []*wire.JournalEntry {
		all = slices.Clone(entries)
		return slices.DeleteFunc(entries, func(e *wire.JournalEntry) bool { return e.Number > honest })
	})
	d.recover(nil, nothingLost)
	d.rewriteJournal(liar, func([]*wire.JournalEntry) []*wire.JournalEntry { return all })
	d.switchOn()
	d.serve()
	// If the new log cuts a checkpoint at one of the hidden rounds, the liar is off the chain, and is left to the operator.
	offChain := liar.ID + " holds a round that contradicts the log"
	settled := d.await("the liar to follow the new log, or to be named", func(s cell.Status) bool {
		return hasAlarm(s, offChain) || s.Whole() && s.Checkpoint > d.before.Checkpoint+keptCheckpoints/2
	})
	if hasAlarm(settled, offChain) {
		d.mustCommand("rebuild", liar.ID)
	}
	d.expectNothingLost()
}

func (d *disaster) lastJournaled(n cell.Node) (round uint64) {
	d.must(executor.ReadJournal(osdisk.Dir(n.Dir), func(entry *wire.JournalEntry) error {
		round = max(round, entry.Number)
		return nil
	}))
	return round
}

// Only the seats' folders hold the last writes, and all three have been set aside.
func TestRecoverReadsFoldersThatWereSetAside(t *testing.T) {
	d := prepareDisaster(t, setup{})
	d.switchOff()
	d.lose(d.monitors()...)
	for _, n := range d.before.With("active") {
		d.must(os.Rename(n.Dir, fmt.Sprint(n.Dir, warden.AsideMark, n.Incarnation)))
	}
	d.recover(nil, nothingLost, "read, and left as it is")
	d.expectNothingLost()
}

// The liar appends rounds whose time would end every lease, and lays traps in a standby's folder.
func TestRecoverBelievesNoForgedFolder(t *testing.T) {
	d := prepareDisaster(t, setup{})
	liar := d.before.With("active")[0]
	accomplice := d.one("standby", liar.Variant)
	d.switchOff()
	d.lose(d.monitors()...)
	d.rewriteJournal(liar, func(entries []*wire.JournalEntry) []*wire.JournalEntry {
		for range 1000 {
			last := entries[len(entries)-1]
			round, err := proto.Marshal(&wire.Round{Rules: uint32(meta.OldestRules), LeaseTime: 1 << 40, WallTime: time.Now().AddDate(20, 0, 0).UnixNano()})
			d.must(err)
			hash := wire.RoundHash(last.Hash, last.Number+1, round)
			entries = append(entries, &wire.JournalEntry{Number: last.Number + 1, Hash: hash, Round: round, Signature: last.Signature})
		}
		return entries
	})
	d.must(os.RemoveAll(filepath.Join(accomplice.Dir, "journal")))
	d.must(os.Symlink(filepath.Join(d.before.With("active")[1].Dir, "journal"), filepath.Join(accomplice.Dir, "journal")))
	d.must(syscall.Mkfifo(filepath.Join(accomplice.Dir, "checkpoints", "pipe"), 0o600))

	d.expectObstacle([]string{"--accept-loss"}, "probably forged", "--without "+liar.ID, "Part of "+accomplice.ID)
	d.recover([]string{"--accept-loss", "--without", liar.ID + "," + accomplice.ID})
	d.expectNothingLost()
	aside, err := filepath.Glob(liar.Dir + ".before-recovery-*/journal")
	if len(aside) != 1 {
		t.Errorf("the forged folder was not kept: %v, %v", aside, err)
	}
}

// Two monitors lose their disks, and the third's is old. The cell is started like that,
// and then recovered. The third's machine does not get the new log, and returns with its old one.
func TestRecoverADeploymentWithAStaleLog(t *testing.T) {
	d := prepareDisaster(t, setup{machines: 3})
	stale := d.monitors()[0]
	old := filepath.Join(t.TempDir(), "old")
	d.must(os.CopyFS(old, os.DirFS(stale.Dir)))
	d.serve()
	d.switchOff()
	d.lose(d.monitors()...)
	d.must(os.CopyFS(stale.Dir, os.DirFS(old)))
	d.switchOn()
	_, err := d.client.Stat(d.patiently(), "/")
	if err == nil {
		t.Fatal("the cell answered from a stale log")
	}
	d.stopWardens()

	var gathered []string
	for _, machine := range d.Machines() {
		file := filepath.Join(t.TempDir(), machine+".gathered")
		d.mustCommand(append([]string{"recover", "gather", file}, d.machineFlags(machine)...)...)
		gathered = append(gathered, file)
	}
	d.recover(append(gathered[:2:2], "--dry-run", "--accept-loss"), "Nothing was gathered on the machine c")
	d.recover(gathered, nothingLost)
	log := filepath.Join(d.Deployment(), d.before.Name+".recovered")
	for _, machine := range d.Machines() {
		install := append([]string{"recover", "install", log}, d.machineFlags(machine)...)
		if machine != stale.Machine {
			d.mustCommand(install...)
			d.mustCommand(install...)
		}
	}
	d.expectStoresKept(d.expectNothingLost())
}

func (r *rig) machineFlags(machine string) []string {
	return []string{"--machine", filepath.Join(r.Deployment(), "machines", machine), "--data", r.Folder(machine)}
}
