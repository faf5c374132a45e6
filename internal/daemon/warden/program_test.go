package warden

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/release"
	"ledgerline/meta"
)

func TestForeignDataIsNeitherDamagedNorSetAside(t *testing.T) {
	m := newMachine(t)
	for _, id := range []string{"e1", "m2"} {
		last, kept := m.leave(id, "foreign")
		m.kill(last)
		for range crashesForDamage + 2 {
			last = m.await(id, func(p *wire.Process) bool { return p.Exited > last.Exited })
		}
		if last.Damaged || last.Unfit == "" || !kept() {
			t.Fatalf("it became %v; data kept: %v", last, kept())
		}
		// An executor that only says so cannot bar a switch with it.
		if meta.Rules(last.NewestRules) != meta.NewestRules {
			t.Errorf("rules %d are attested for %s", last.NewestRules, id)
		}
		m.check(os.Remove(filepath.Join(last.Dir, "foreign")))
		m.await(id, func(p *wire.Process) bool { return p.Pid != 0 && p.Unfit == "" })
	}
}

func TestANewProgramThatCrashesSaysNothingAgainstTheData(t *testing.T) {
	m := newMachine(t)
	last, kept := m.leave("e1", "crash")
	installed := filepath.Join(m.programs.ExecutorDir, "ledgerline-executor-a")
	// Another process copies, so that no fork of this one holds the file open for writing.
	m.check(exec.Command("cp", m.programs.Daemon, installed+".new").Run())
	m.check(os.Rename(installed+".new", installed))
	m.kill(last)
	for range crashesForDamage + 2 {
		last = m.await("e1", func(p *wire.Process) bool { return p.Exited > last.Exited })
	}
	if last.Damaged || last.Unfit == "" || !kept() {
		t.Fatalf("it became %v; data kept: %v", last, kept())
	}

	// Once the program has run on that data, its crashes count again.
	m.check(os.Remove(filepath.Join(last.Dir, "crash")))
	m.await("e1", func(p *wire.Process) bool { return p.Pid != 0 && p.Unfit == "" })
	last, _ = m.leave("e1", "crash")
	m.kill(last)
	m.await("e1", func(p *wire.Process) bool { return p.Damaged })
}

func TestAWardenRemembersWhichProgramRanWellOnAStore(t *testing.T) {
	m := newMachine(t)
	last, kept := m.leave("e1", "crash")
	m.leave("e2", "crash")
	m.stop()
	installed := filepath.Join(m.programs.ExecutorDir, "ledgerline-executor-a")
	m.check(exec.Command("cp", m.programs.Daemon, installed+".new").Run())
	m.check(os.Rename(installed+".new", installed))
	m.start()
	for range crashesForDamage + 2 {
		last = m.await("e1", func(p *wire.Process) bool { return p.Exited > last.Exited })
	}
	if last.Damaged || last.Unfit == "" || !kept() {
		t.Fatalf("it became %v; data kept: %v", last, kept())
	}
	m.await("e2", func(p *wire.Process) bool { return p.Damaged })
}

func TestAWardenAttestsWhatANodeRunsAndWhatItWouldRun(t *testing.T) {
	with := func(newest meta.Rules) program {
		return program{stamp: release.Stamp{Rules: release.Range[meta.Rules]{Oldest: 1, Newest: newest}}}
	}
	for what, c := range map[string]struct {
		pid                      int
		started, installed, want meta.Rules
	}{
		"upgraded":           {pid: 7, started: 2, installed: 2, want: 2},
		"not yet restarted":  {pid: 7, started: 1, installed: 2, want: 1},
		"being rolled back":  {pid: 7, started: 2, installed: 1, want: 1},
		"down, and upgraded": {started: 1, installed: 2, want: 2},
	} {
		s := state{pid: c.pid, build: build{program: with(c.started)}, versions: versions{installed: with(c.installed)}}
		if got := s.attestedRules(); got != c.want {
			t.Errorf("%s: rules %d; want %d", what, got, c.want)
		}
	}
}

func TestAProgramMustShareRulesAndAConfiguration(t *testing.T) {
	own := program{stamp: release.Own()}
	later := own
	later.stamp.Configs.Newest++
	muchLater := later
	muchLater.stamp.Configs.Oldest = later.stamp.Configs.Newest
	if version, _ := later.configVersion(); later.check(meta.NewestRules) != nil || version != own.stamp.Configs.Newest {
		t.Errorf("the next release would be given configuration %d: %v", version, later.check(meta.NewestRules))
	}
	for what, err := range map[string]error{
		"no stamp":         program{inode: 1}.check(0),
		"no configuration": muchLater.check(0),
		"too old":          own.check(meta.NewestRules + 1),
	} {
		if err == nil {
			t.Errorf("%s: it would be started", what)
		}
	}
}

// The cell's rules are not known when its nodes first start.
func TestTheProgramsOfTheFirstSpecificationAndOfThisOneNeverStartEachOther(t *testing.T) {
	old := program{stamp: release.Stamp{
		Name: "0.2.0", Rules: release.Range[meta.Rules]{Oldest: 1, Newest: 2}, Configs: release.Range[release.ConfigVersion]{Oldest: 1, Newest: 1},
	}}
	if old.check(0) == nil {
		t.Error("an old executor would be started on a new store")
	}
	if _, agreed := old.stamp.Configs.Agree(release.Own().Configs); agreed {
		t.Error("an old warden would start a new executor on an old store")
	}
}
