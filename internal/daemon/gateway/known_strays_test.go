//go:build known

package gateway_test

import (
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestARecoveryThatMayHaveLostWritesLeadsToNoStray(t *testing.T) {
	expectNoWayToAStray(t, (*gatewaytest.Cell).Leap)
}
