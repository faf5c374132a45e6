package client_test

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestANewVolumeGoesToACellWithTheMostRoom(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(2)
	for i, room := range []uint64{0, 100 << 30, 90 << 30} {
		cells[i].SetRoom(room)
	}
	u := join(t, cells[0], gatewaytest.User, ample)
	client.AwaitEveryOffer(u.client)
	volumes := map[string]int{}
	for i := range 4 {
		volumes[u.client.CellOf(must(u.Mkdir(t.Context(), fmt.Sprint("/v", i), 0o755)).Inode)]++
	}
	if volumes["cell-1"] != 2 || volumes["cell-2"] != 2 {
		t.Errorf("the first cell is full and the others are about equal, but the volumes went to %v", volumes)
	}
}

func TestAGatewaysStallFailsNoNewVolume(t *testing.T) {
	cells, u := threeCells(t)
	hung := &cells[0].Gateways[0].Hung
	hung.Store(true)
	time.AfterFunc(2*client.StatusTime, func() { hung.Store(false) })
	expect(t, client.CheckAnnounced(t.Context(), u.client), meta.OK)
}
