package sim

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/simdisk"
)

// One machine of three comes back on an old disk that has no room for second stores. Nobody lies,
// and every variant has durable copies on the other machines. The cell must become whole again.
func TestAMachinesExecutorsDoNotWaitForEachOther(t *testing.T) {
	for name, cramped := range map[string]bool{"no room": true, "control": false} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(seed, nil)
				w.deployed = true
				_, err := w.simulate(staged(func(c cast) {
					for _, e := range c.badDiskMachine.nodesOf(node.Executor) {
						e.cramped = cramped
					}
					c.runUntil(c.now + 5*time.Second)
					old := c.badDiskMachine.image()
					c.runUntil(c.now + 25*time.Second)
					c.replaceDisk(0, old)
				}))
				if err != nil {
					t.Errorf("%.150s", err)
					for _, e := range w.sitesOf(node.Executor) {
						if e.waiting != "" {
							t.Logf("%s on %s waits: %s", e.ID, e.machine.warden.ID, e.waiting)
						}
					}
				}
			})
		}
	}
}

// In a cell of three variants, every copy of one is stranded at once, and none has room for a second store.
func TestAVariantsExecutorsDoNotWaitForEachOther(t *testing.T) {
	tried := 0
	for seed := uint64(0); tried < 2; seed++ {
		w := newWorld(seed, nil)
		w.deployed = true
		_, err := w.simulate(staged(func(c cast) {
			if c.cell.Executors[wire.SeatCount].Variant != c.cell.Executors[0].Variant {
				return
			}
			tried++
			c.runUntil(c.now + 5*time.Second)
			old := map[*site]*simdisk.Disk{}
			for _, e := range c.liars {
				old[e] = e.disk.Backup()
			}
			c.runUntil(c.now + 25*time.Second)
			for _, e := range c.everyLiar() {
				c.keepDown(time.Second, e)
				e.cramped = true
				e.disk = old[e]
			}
		}))
		if err != nil {
			t.Fatalf("%.150s", err)
		}
	}
}
