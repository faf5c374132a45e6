package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
	"ledgerline/internal/tools/audit"
	"ledgerline/internal/tools/audit/audittest"
	"ledgerline/meta"
)

// startArchiver returns the way to kill it.
func (r *rig) startArchiver() (kill func()) {
	command := exec.Command(filepath.Join(programs, "ledgerline"), "audit", "archiver", "--wait", "300ms", "--config", r.Config())
	command.Stderr = r.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	r.must(command.Start())
	kill = sync.OnceFunc(func() {
		command.Process.Kill()
		command.Wait()
	})
	r.Cleanup(kill)
	return kill
}

func (r *rig) printed(args ...string) string {
	r.Helper()
	printed, err := runAs(r.Config(), args...)
	if err != nil {
		r.Fatalf("ledgerline %s: %v: %s", strings.Join(args, " "), err, printed)
	}
	return printed
}

// awaitArchiver waits until one has had the cell delete more pages.
func (r *rig) awaitArchiver() {
	r.Helper()
	var first uint64
	hasTrimmed := holdsWithin(2*time.Minute, func() bool {
		log, err := r.client.Audit(r.patiently(), 0)
		if err == nil && first == 0 {
			first = log.First
		}
		return err == nil && log.First > first
	})
	if !hasTrimmed {
		r.Fatal("no archiver is at work")
	}
}

// It runs on several machines, since `up` has an archiver that cannot be killed alone.
func TestTheAuditLogGivesTheTreeThroughFaults(t *testing.T) {
	r := start(t, setup{machines: 3})
	contents := t.TempDir()
	r.must(os.Chmod(contents, 0o700))
	r.must(blob.Assign(r.patiently(), r.client, contents, blob.RequireNothing))
	r.do(meta.Request{Op: meta.OpMkdir, Path: "churn", Mode: 0o777})
	session, err := r.client.OpenSession(r.patiently(), time.Minute)
	r.must(err)
	stopping := make(chan struct{})
	var writers sync.WaitGroup
	stopWriting := sync.OnceFunc(func() {
		close(stopping)
		writers.Wait()
	})
	defer stopWriting()
	for seed := range uint64(4) {
		writers.Go(func() { audittest.Churn(t.Context(), session, seed, []string{"/churn"}, stopping) })
	}
	r.printed("audit", "start")
	kill := r.startArchiver()
	for _, fail := range []func(){
		func() { r.replace(cell.Of(cell.Lie, workload.Active), "wrong") },
		func() { r.awaitRestart(r.inject(cell.Of(cell.Kill, workload.MonitorLeader))) },
	} {
		r.awaitArchiver()
		killNext := r.startArchiver()
		fail()
		kill()
		kill = killNext
	}
	r.awaitArchiver()
	r.printed("put", "testdata", "/churn/put")
	stopWriting()
	r.finish()

	c, err := client.Dial(r.patiently(), r.config, client.Options{})
	r.must(err)
	defer c.Close()
	store, err := blob.Open(r.patiently(), c, "")
	r.must(err)
	entries, err := audittest.Compare(r.patiently(), &audit.Log{Client: c, Store: store})
	if err != nil || entries < 2000 {
		t.Errorf("after %d entries: %v", entries, err)
	}
	t.Log(r.printed("audit", "verify"))
	if history := r.printed("history", "/churn/put"); !strings.Contains(history, "mkdir") || strings.Count(history, "GAP") != 1 || !strings.Contains(history, "nothing is recorded before this") {
		t.Errorf("the history of a new directory is\n%s", history)
	}
}
