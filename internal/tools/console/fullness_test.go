package console

import (
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func dial(t *testing.T, cell *gatewaytest.Cell, caller meta.Caller) *client.Client {
	config := gatewaytest.Must(client.LoadConfig(cell.Config(caller)))
	cluster := gatewaytest.Must(client.Dial(t.Context(), config, client.Options{Patience: time.Minute}))
	t.Cleanup(func() { cluster.Close() })
	return cluster
}

func TestACellIsSummedFromItsAccounts(t *testing.T) {
	for _, rules := range []meta.Rules{meta.OldestRules, meta.NewestRules} {
		ctx, cell := t.Context(), gatewaytest.StartUnder(t, 1, rules)
		cluster := dial(t, cell, gatewaytest.Admin)
		s := gatewaytest.Must(cluster.OpenSession(ctx, time.Minute))
		for i := range uint64(12) {
			path := fmt.Sprintf("/v%02d", i)
			gatewaytest.Must(s.Mkdir(ctx, path, 0o700))
			gatewaytest.Must(0, s.SetQuota(ctx, path, 13-i, 0))
			gatewaytest.Must(s.Mkdir(ctx, path+"/d", 0o700))
			gatewaytest.Must(s.Create(ctx, path+"/d/f", 0o600, client.Content{Size: 100}))
		}
		gatewaytest.Must(s.Mkdir(ctx, "/plain", 0o700))
		gatewaytest.Must(s.Mkdir(ctx, "/vault", 0o700))
		gatewaytest.Must(s.Do(ctx, &meta.Request{Op: meta.OpMakeVault, Path: "/vault", RetainMode: meta.Governance, Period: 60, TTL: 1000}))
		gatewaytest.Must(s.Create(ctx, "/zfile", 0o600, client.Content{Size: 7}))

		f, reads, err := sumCell(ctx, cluster, 0, "cell-0", maxTopLevel)
		if err != nil || f.Files != 12*3+3 || f.Bytes != 1207 || f.Volumes != 12 || f.Vaults != 1 || f.Full != 1 || f.Unlisted != 4 ||
			f.IsPartial || f.Fullest[0].Path != "/v11" || reads != 2+14 {
			t.Errorf("rules %d: %d reads gave %+v, %v", rules, reads, f, err)
		}
		f, _, err = sumCell(ctx, cluster, 0, "cell-0", 3)
		if err != nil || !f.IsPartial || f.Volumes != 2 {
			t.Errorf("rules %d: three names gave %+v, %v", rules, f, err)
		}
	}
}

func TestFullnessIsReadOnlyForAPageAndNeedsNoOtherCell(t *testing.T) {
	ctx, cells := t.Context(), gatewaytest.Start(t, 1).Grow(1)
	cluster := dial(t, cells[0], gatewaytest.Admin)
	s := gatewaytest.Must(cluster.OpenSession(ctx, time.Minute))
	gatewaytest.Eventually(t, "the second cell is announced", func() bool {
		_, err := s.MakeVolume(ctx, "/far", 0o700, "cell-1")
		return err == nil
	})
	gatewaytest.Must(0, s.SetQuota(ctx, "/far", 5, 0))
	gatewaytest.Must(0, s.Close(ctx))
	cells[0].Gateways[0].Kill()

	c, now := newConsole(), time.Now()
	status := &client.Status{Cells: []client.CellStatus{{Name: "cell-0", Error: "no gateway"}, {Name: "cell-1", Voting: 3}}}
	second := &c.memoryOf("cell-1").fullness
	after := func(address string) reading[fullness] {
		c.handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", address, nil))
		c.readFullness(ctx, now, cluster, status)
		await(t, second)
		return second.at(now)
	}
	if r := after(metricsPath); r != (reading[fullness]{}) {
		t.Errorf("a scraper had it read: %+v", r)
	}
	if r := after("/state.json"); r.Value == nil || r.Value.Volumes != 1 || r.Value.Files != 1 {
		t.Errorf("a page is shown %+v: %s", r.Value, r.Error)
	}
}
