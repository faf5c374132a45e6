package monitor_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
)

func TestAnAdministratorWhoFillsTheListCanStillBeRevokedAndUndoesNothing(t *testing.T) {
	c := newCell(t)
	order := func(administrator, entry string) {
		c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_REVOKE, Serial: entry, IssuerName: administrator}}})
	}
	order("admin", "accomplice")
	order("thief", revocation.Lapse("accomplice", time.Unix(1, 0)))
	for serial := range revocation.MaxEntries/4 + 1 {
		order("thief", fmt.Sprint(serial))
	}
	c.run(node.Second)
	if last := fmt.Sprint(revocation.MaxEntries / 4); slices.Contains(c.history.Revoked, last) {
		t.Fatal("nothing stops the thief")
	}
	thief := revocation.OfName("thief", 100)
	order("admin", thief)
	c.run(node.Second)
	for _, entry := range []string{thief, "accomplice"} {
		if !slices.Contains(c.history.Revoked, entry) {
			t.Errorf("a list of %d entries lacks %s", len(c.history.Revoked), entry)
		}
	}
}
