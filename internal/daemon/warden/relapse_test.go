package warden

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/process"
)

func TestOnlyFailuresThatKeepEndingInstancesWhichHadLastedAreDamage(t *testing.T) {
	diskFails := fmt.Sprint("exit ", process.ExitDiskFailed)
	for name, c := range map[string]struct {
		end    string
		uptime time.Duration
		// damagedAt is the first exit that reports damage, or 0.
		damagedAt int
	}{
		"a sector that is met late":             {diskFails, 2 * minUptime, relapsesForDamage},
		"a disk that fails seldom":              {diskFails, steadyUptime, 0},
		"a disk that fails for a bit":           {diskFails, minUptime / 2, 0},
		"kills":                                 {"kill -KILL $$", 2 * minUptime, 0},
		"requests for a stack dump":             {fmt.Sprint("exit ", process.ExitDumped), 2 * minUptime, 0},
		"such requests just after each start":   {fmt.Sprint("exit ", process.ExitDumped), minUptime / 2, 0},
		"a panic that comes late":               {"exit 2", 2 * minUptime, relapsesForDamage},
		"a panic at each pass of a day's audit": {"exit 2", 24 * time.Hour, relapsesForDamage},
		"an error that hides the disk's":        {"exit 1", 2 * minUptime, relapsesForDamage},
	} {
		cell := &cluster.Cell{Name: "cell-0", Nodes: []cluster.Node{{ID: "e1", Kind: node.Executor, Variant: "a"}}}
		sv := &supervisor{warden: &Warden{dir: t.TempDir()}, group: &cellGroup{name: cell.Name}, node: cell.Nodes[0], folder: folder(t.TempDir())}
		sv.group.config.Store(&config{cell: cell})
		sv.record.Known = program{}.edition()
		ended := exec.Command("sh", "-c", c.end)
		_ = ended.Run() // its status is what is wanted
		damagedAt := 0
		for exit := 1; exit <= 4*relapsesForDamage && damagedAt == 0; exit++ {
			if c.uptime >= minUptime {
				sv.recordLasting()
			}
			err := sv.recordExit(t.Context(), &child{status: ended.ProcessState, uptime: c.uptime}, uint64(exit), nil)
			if err != nil {
				t.Fatal(err)
			}
			if sv.read().damaged {
				damagedAt = exit
			}
		}
		if damagedAt != c.damagedAt {
			t.Errorf("%s: damage is reported at exit %d, and should be at %d", name, damagedAt, c.damagedAt)
		}
	}
}
