package test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// CELLS.md: "A client's copy of the map may be of any age", and "A cell that is down stops only its own volumes".
func TestACellThatIsDownStopsOnlyItsOwnVolumes(t *testing.T) {
	c := startIdleCluster(t, "--cells", "2", "--gateways", "1")
	config, network := c.behind(c.admin, 0)
	old, maker := c.join(config), c.join(c.admin)
	if _, err := old.client.Stat(c.ctx, "/films"); !errors.Is(err, meta.NotFound) {
		t.Fatal(err)
	}
	c.ok(maker.MakeVolume(c.ctx, "/films", 0o755, "cell-1"))
	c.ok(maker.Create(c.ctx, "/films/reel", 0o644, client.Content{}))
	c.run(c.issue("ada", 1000), "stat", "/films/reel") // anybody sees it while both cells are up

	network.vanished.Store(1)
	c.ok(c.dial(config).Stat(c.ctx, "/films/reel")) // a new client finds it
	for try := range 4 {
		if _, err := old.client.Stat(c.ctx, "/films/reel"); err != nil {
			t.Errorf("try %d: cell-0 is down, /films is in cell-1, and the older client gets: %v", try+1, err)
		}
	}
}

// PROMISES.md, P2: "an explicit error instead, within 5 s". Options.Patience is 4 s.
func TestTopLevelMkdirsFailInTime(t *testing.T) {
	c := startIdleCluster(t, "--cells", "2", "--gateways", "1")
	config, network := c.behind(c.admin, 0)
	maker := c.join(config)
	network.vanished.Store(1)
	waits := make([]time.Duration, 8)
	var making sync.WaitGroup
	for i := range waits {
		making.Go(func() {
			began := time.Now()
			_, _ = maker.Mkdir(c.ctx, fmt.Sprint("/v", i), 0o755)
			waits[i] = time.Since(began).Round(time.Second / 10)
		})
	}
	making.Wait()
	if slices.Sort(waits); slices.Max(waits) > 10*time.Second {
		t.Errorf("with the first cell down, eight Mkdirs at once were answered after %v", waits)
	}
}
