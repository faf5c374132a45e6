package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// deedsCell is the index of the cell that has /deeds/f in fourCells. The last has /maps.
const deedsCell = 2

func fourCells(t *testing.T) ([]*gatewaytest.Cell, *client.Config) {
	cells := gatewaytest.Start(t, 1).Grow(3)
	u := join(t, cells[0], gatewaytest.Admin, ample)
	must(u.MakeVolume(t.Context(), "/deeds", 0o755, "cell-2"))
	must(u.MakeVolume(t.Context(), "/maps", 0o755, "cell-3"))
	must(u.Mkdir(t.Context(), "/deeds/f", 0o755))
	return cells, must(client.LoadConfig(cells[0].Config(gatewaytest.Admin)))
}

func dialled(t *testing.T, config *client.Config, patience time.Duration) *client.Client {
	c := must(client.Dial(t.Context(), config, client.Options{Patience: patience}))
	t.Cleanup(c.Close)
	return c
}

// crowdAtDeeds starts clients at once, of which each reads in /deeds.
func crowdAtDeeds(t *testing.T, config *client.Config, count int) []*client.Client {
	crowd := make([]*client.Client, count)
	var starting sync.WaitGroup
	for i := range crowd {
		starting.Go(func() {
			crowd[i] = dialled(t, config, ample)
			must(crowd[i].Stat(t.Context(), "/deeds/f"))
		})
	}
	starting.Wait()
	return crowd
}

func usersOf(crowd []*client.Client, cell int) (count int) {
	for _, c := range crowd {
		if client.HasUsed(c, cell) {
			count++
		}
	}
	return count
}

func TestACrowdHoldsSocketsOnlyToTheCellThatItUses(t *testing.T) {
	_, config := fourCells(t)
	client.NeverHedge(config)
	const count = 48
	// The first crowd knows nothing, and so begins in the other cells alike. One of it asks the first cell the way.
	crowd := crowdAtDeeds(t, config, count)
	if got := usersOf(crowd, 0); got > 2 {
		t.Errorf("%d of %d clients have dialled the first cell", got, count)
	}
	for _, c := range crowd {
		client.LeaveIdle(c)
	}
	later := crowdAtDeeds(t, config, count)
	if got := usersOf(later, 0) + usersOf(later, 1) + usersOf(later, 3); got > 0 {
		t.Errorf("later clients have dialled %d other cells", got)
	}
	for _, c := range slices.Concat(crowd, later) {
		gatewaytest.Eventually(t, "a client has its one socket", func() bool { return slices.Equal(client.Sockets(c), []int{0, 0, 1, 0}) })
	}
}

func TestAnOutageSendsOneOfACrowdToTheOtherCells(t *testing.T) {
	cells, config := fourCells(t)
	client.NeverHedge(config)
	crowdAtDeeds(t, config, 1)
	crowd := crowdAtDeeds(t, config, 50)
	cells[deedsCell].Gateways[0].Kill()
	var failing sync.WaitGroup
	began := time.Now()
	for _, c := range crowd {
		client.SetPatience(c, time.Second)
		failing.Go(func() { expect(t, errorOf(c.Stat(t.Context(), "/deeds/f")), meta.NoMajority) })
	}
	failing.Wait()
	gatewaytest.Eventually(t, "one has searched", func() bool { return usersOf(crowd, 1) > 0 })
	// A turn stands for at least a second, so a slow machine has had more of them.
	if got, most := usersOf(crowd, 1), 1+int(time.Since(began)/time.Second); got > most {
		t.Errorf("%d clients have searched the other cells, and %d might", got, most)
	}
}

func TestACrowdReachesAVolumeWhileTheFirstCellIsDown(t *testing.T) {
	cells, config := fourCells(t)
	cells[0].Gateways[0].Kill()
	for _, c := range crowdAtDeeds(t, config, 20) {
		must(c.Stat(t.Context(), "/maps"))
	}
}

func TestASiblingsHintIsChecked(t *testing.T) {
	cells, config := fourCells(t)
	ctx := t.Context()
	must(dialled(t, config, ample).Stat(ctx, "/maps"))
	u := join(t, cells[0], gatewaytest.Admin, ample)
	expect(t, u.Rmdir(ctx, "/maps"), meta.OK)
	moved := must(u.MakeVolume(ctx, "/maps", 0o755, "cell-1"))
	if got := must(dialled(t, config, ample).Stat(ctx, "/maps")); got.Inode != moved.Inode {
		t.Errorf("found inode %d, and not %d", got.Inode, moved.Inode)
	}
}

func TestACellWithASessionOrAWatchNeverRests(t *testing.T) {
	_, config := fourCells(t)
	c := dialled(t, config, ample)
	demand := func() (isHeld, mayRest bool) {
		must(c.Stat(t.Context(), "/maps"))
		client.LeaveIdle(c)
		return client.Demand(c, deedsCell)
	}
	s := must(c.OpenSession(t.Context(), ample))
	must(s.Mkdir(t.Context(), "/deeds/g", 0o755))
	if _, mayRest := demand(); mayRest {
		t.Error("it may rest with a session")
	}
	expect(t, s.Close(t.Context()), meta.OK)

	watcher := must(c.Watch(t.Context(), "/deeds", 0))
	ctx, stop := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	watching.Go(func() {
		for ctx.Err() == nil {
			_, _ = watcher.Next(ctx)
		}
	})
	gatewaytest.Eventually(t, "the watcher waits", func() bool {
		isHeld, mayRest := demand()
		if isHeld && mayRest {
			t.Error("it may rest with a watch")
		}
		return isHeld
	})
	stop()
	watching.Wait()
	gatewaytest.Eventually(t, "it rests", func() bool {
		_, mayRest := demand()
		return mayRest || client.Sockets(c)[deedsCell] == 0
	})
}

func TestACellThatHasRestedKeepsItsReceipt(t *testing.T) {
	_, config := fourCells(t)
	client.NeverHedge(config)
	c := dialled(t, config, ample)
	must(c.Stat(t.Context(), "/deeds/f"))
	seen := api.Receipt{Era: 1, Began: 1, Time: 1} // the pretend cell gives none
	client.Receipt(c, deedsCell).Store(&seen)
	must(c.Stat(t.Context(), "/maps"))
	client.LeaveIdle(c)
	gatewaytest.Eventually(t, "the cell rests", func() bool { return client.Sockets(c)[deedsCell] == 0 })
	must(c.Stat(t.Context(), "/deeds/f"))
	if kept := *client.Receipt(c, deedsCell).Load(); kept != seen {
		t.Errorf("its receipt is %v", kept)
	}
}

func TestASiblingThatGivesUpLeavesItsSearchToAnother(t *testing.T) {
	cells, config := fourCells(t)
	cells[0].Gateways[0].Kill()
	cells[deedsCell].Gateways[0].Kill()
	hasty, other := dialled(t, config, ample), dialled(t, config, ample)
	ctx, giveUp := context.WithCancel(t.Context())
	var searching sync.WaitGroup
	searching.Go(func() { _, _ = hasty.Stat(ctx, "/deeds/f") })
	gatewaytest.Eventually(t, "it searches", func() bool { return client.HasSearched(hasty, "deeds") })
	giveUp()
	searching.Wait()
	cells[deedsCell].Gateways[0].Start()
	must(other.Stat(t.Context(), "/deeds/f"))
}
