package client_test

import (
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// CELLS.md: making a volume "is a forward and then a plain Mkdir: a client that dies in
// between leaves the name free". TestAMakerThatDiesLeavesNothingWrong asks only administrators.
func TestAMakerThatDiesLeavesTheNameFreeForOthers(t *testing.T) {
	ctx, cells := t.Context(), gatewaytest.Start(t, 1).Grow(1)
	join := func(name string, uid uint32) (*client.Client, *client.Session) {
		config := gatewaytest.Must(client.LoadConfig(cells[0].Config(meta.Caller{Name: name, User: meta.User{UID: uid, GID: uid}})))
		c := gatewaytest.Must(client.Dial(ctx, config, client.Options{}))
		t.Cleanup(c.Close)
		return c, gatewaytest.Must(c.OpenSession(ctx, time.Minute))
	}
	adaClient, ada := join("ada", 1000)
	gatewaytest.Must(ada.MakeVolume(ctx, "/v", 0o755, "cell-1"))
	if err := ada.Rmdir(ctx, "/v"); err != nil {
		t.Fatal(err)
	}
	// Ada makes it again in the first cell, and dies at her first write there.
	cells[0].Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if !calls[0].Op.ChangesTree() {
			return gatewaytest.Answered
		}
		adaClient.Close()
		return gatewaytest.NoMajority
	})
	if _, err := ada.MakeVolume(ctx, "/v", 0o755, "cell-0"); err == nil {
		t.Fatal("the maker survived")
	}
	cells[0].Decide(nil)

	bobClient, bob := join("bob", 1001)
	_, missing := bobClient.Lstat(ctx, "/v")
	if _, err := bob.Mkdir(ctx, "/v", 0o755); err != nil {
		t.Errorf("Stat of /v gives %v, and another user's Mkdir gives: %v", missing, err)
	}
}
