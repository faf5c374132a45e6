package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/celltest"
	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
)

// bench is a folder in which a test runs the programs.
type bench struct {
	*testing.T
	bin, dir string
}

func (b bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b bench) command(line string) *exec.Cmd {
	words := strings.Fields(line)
	command := exec.Command(b.bin+words[0], words[1:]...)
	command.Dir = b.dir
	command.Stderr = b.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	return command
}

// verdict runs a command that prints a report, and says whether it passed.
func (b bench) verdict(line string) (r report.Report, passed bool) {
	printed, err := b.command(line + " --json").Output()
	_ = json.Unmarshal(printed, &r) // a command that gives no verdict prints none
	return r, err == nil
}

// The machines are loopback addresses, whose labs share nothing but the plan.
func TestFaultsOnSeparateMachinesAreJudged(t *testing.T) {
	b := bench{t, build(t), t.TempDir()}
	t.Cleanup(func() { celltest.KeepLogs(t, b.dir) })
	machines := []string{"a", "b", "c"}
	network := fmt.Sprintf("127.%d.%d", 1+rand.N(250), rand.N(250))
	cluster := ""
	for i, name := range machines {
		cluster += fmt.Sprintf("[[machines]]\nname = %q\nhost = \"%s.%d\"\ncores = 8\n", name, network, i+1)
	}
	b.must(os.WriteFile(filepath.Join(b.dir, "cluster.toml"), []byte(cluster), 0o600))
	b.must(b.command("ledgerline deploy cluster.toml --dir deployment").Run())
	w, err := workload.Load("testdata/small.json")
	b.must(err)
	w.SessionChurn = nil
	w.Faults = []workload.Fault{{At: 1, Kind: workload.Kill, Target: workload.Active}}
	b.must(writeJSON(filepath.Join(b.dir, "workload.json"), w))
	plan, err := b.command("ledgerline-lab plan workload.json --deployment deployment").Output()
	b.must(err)
	b.must(os.WriteFile(filepath.Join(b.dir, "plan.json"), plan, 0o600))

	start := time.Now().Add(20 * time.Second)
	startAt := " --start-at " + start.Format(time.RFC3339)
	var injectors []*exec.Cmd
	var stopped sync.Once
	stop := func() {
		for _, injector := range injectors {
			_ = injector.Process.Signal(syscall.SIGTERM) // Wait tells if it has ended already
		}
		for _, injector := range injectors {
			b.must(injector.Wait())
		}
	}
	defer stopped.Do(stop)
	for _, name := range machines {
		injector := b.command("ledgerline-lab inject --plan plan.json --deployment deployment --machine " + name + " --dir " + name + startAt)
		b.must(injector.Start())
		injectors = append(injectors, injector)
	}
	for _, name := range machines {
		for printed := []byte(nil); !strings.Contains(string(printed), "ready") && time.Now().Before(start); time.Sleep(100 * time.Millisecond) {
			printed, _ = os.ReadFile(filepath.Join(cell.Logs(filepath.Join(b.dir, name)), name+".out"))
		}
	}

	load := "ledgerline-lab run workload.json --scale 0.2 --config deployment/client.toml" + startAt
	recorder := b.command(load + " --record record.json")
	b.must(recorder.Start())
	r, passed := b.verdict(load)
	if passed || r.FalseEjections != 1 {
		t.Errorf("a load that knew of no fault passed (%v) with %d false ejections of %d", passed, r.FalseEjections, r.Ejections)
	}
	b.must(recorder.Wait())
	stopped.Do(stop)

	judge := "ledgerline-lab judge record.json --plan plan.json a/logs/faults.json b/logs/faults.json"
	r, passed = b.verdict(judge + " c/logs/faults.json")
	if !passed || r.Ejections != 1 || len(r.Events) != 2 || r.RestoreMillis == 0 {
		t.Errorf("the verdict is %v, with the events %v, restored in %g ms", passed, r.Events, r.RestoreMillis)
	}
	_, passed = b.verdict(judge)
	if passed {
		t.Error("the run passed without one machine's log")
	}
	r, passed = b.verdict("ledgerline-lab judge record.json")
	if passed || r.FalseEjections != 1 {
		t.Errorf("with no fault logged, the run passed (%v) with %d false ejections", passed, r.FalseEjections)
	}
}
