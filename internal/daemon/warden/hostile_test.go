package warden

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/wire"
)

func TestAnOvergrownFolderIsDamage(t *testing.T) {
	m := newMachine(t)
	old, _ := m.leave("e1", "data")
	m.check(os.MkdirAll(old.Dir+strings.Repeat("/d", 100), 0o700))
	m.await("e1", func(p *wire.Process) bool { return p.Damaged })
	if alive(old) {
		t.Error("the executor can go on filling it")
	}
	m.sentence("e1", 1, 0)
	m.await("e1", func(p *wire.Process) bool { return p.Incarnation == 2 && p.Pid != 0 && !p.Damaged })
}

func TestASlowLauncherDelaysNeitherASentenceNorAStop(t *testing.T) {
	m := newMachine(t)
	for _, id := range []string{"e1", "e2"} {
		old, _ := m.leave(id, slowLaunchName)
		m.kill(old)
		m.await(id, func(*wire.Process) bool { return exists(old.Dir, launchingName) })
	}
	m.sentence("e1", 1, 0)
	m.awaitIncarnation("e1", 2)
	began := time.Now()
	m.stop()
	if time.Since(began) > slowLaunch/2 {
		t.Errorf("the warden took %v to stop", time.Since(began))
	}
}

// A launcher that finds slowLaunchName in its folder leaves launchingName there, and takes slowLaunch.
const (
	slowLaunchName = "slow-launch"
	launchingName  = "launching"
	slowLaunch     = 2 * time.Minute
)

func delayLaunch(folder string) {
	if exists(folder, slowLaunchName) && os.WriteFile(filepath.Join(folder, launchingName), nil, 0o600) == nil {
		time.Sleep(slowLaunch)
	}
}
