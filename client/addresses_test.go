package client

import (
	"strings"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestWhichGatewaysAClientGains(t *testing.T) {
	for _, test := range []struct{ known, old, now, want string }{
		{"b c a", "a b c", "x b c", "b c x"},
		{"a b", "a b", "a b c", "a b c"},
		{"a b c", "a b c", "a b", "a b c"},
		{"a b c", "x y c", "x y c", "a b c x y"},
		{"b", "a b c", "x y c d", "y"},
		{"p q", "a b", "x b c", "p q"},
	} {
		got := strings.Join(revised(strings.Fields(test.known), strings.Fields(test.old), strings.Fields(test.now)), " ")
		if got != test.want {
			t.Errorf("%+v gives %q", test, got)
		}
	}
}

func TestAConnectedClientHearsOfANewGateway(t *testing.T) {
	cell := gatewaytest.Start(t, 2)
	cell.Grow(0) // which lists only the first gateway
	first, second := cell.Gateways[0], cell.Gateways[1]
	config := gatewaytest.Must(LoadConfig(cell.Config(gatewaytest.User)))
	config.Cells[0].Gateways = []string{first.Address}
	c := gatewaytest.Must(Dial(t.Context(), config, Options{}))
	defer c.Close()

	first.Directories <- []string{gatewaytest.Name + " " + first.Address + " " + second.Address}
	for deadline := time.Now().Add(time.Minute); len(c.cells()[0].gateways.all()) < 2; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the client was not told")
		}
	}
	first.Kill()
	_, err := c.Do(t.Context(), &meta.Request{Op: meta.OpStat})
	if err != nil {
		t.Error(err)
	}
}
