//go:build known

package client_test

import (
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestANewClientFindsAnotherUsersVolumeWithoutTheFirstCell(t *testing.T) {
	cells, _ := threeCells(t)
	must(join(t, cells[0], gatewaytest.User, ample).MakeVolume(t.Context(), "/films", 0o755, "cell-1"))
	cells[0].Gateways[0].Kill()
	_, err := join(t, cells[0], gatewaytest.Admin, 2*time.Second).client.Stat(t.Context(), "/films")
	if err != nil {
		t.Errorf("a volume in a cell that serves cannot be found: %v", err)
	}
}
