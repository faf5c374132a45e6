//go:build known

package monitor_test

import (
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
)

// TestAnAdministratorWhoFillsTheListCanStillBeRevoked is explained in journal/bugs/S5-revocations-that-barred-nobody.md.
func TestAnAdministratorWhoFillsTheListCanStillBeRevoked(t *testing.T) {
	c := newCell(t)
	for serial := range revocation.MaxEntries {
		c.orderRevoked(fmt.Sprint(serial))
	}
	c.run(node.Second)
	thief := revocation.OfName("thief", 100)
	c.orderRevoked(thief)
	c.run(node.Second)
	if list := c.history.Revoked; !slices.Contains(list, thief) {
		t.Errorf("after %d made-up serial numbers nobody can be revoked", len(list))
	}
}
