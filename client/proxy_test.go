package client_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// A process reads the variable only once, so the test runs in one of its own.
func TestAProxyVariableDivertsNoCall(t *testing.T) {
	const inChild = "LEDGERLINE_TEST_BEHIND_PROXY"
	if os.Getenv(inChild) == "" {
		proxy := httptest.NewServer(http.NotFoundHandler())
		defer proxy.Close()
		child := exec.CommandContext(t.Context(), gatewaytest.Must(os.Executable()), "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1", "HTTPS_PROXY="+proxy.URL, "NO_PROXY=", "no_proxy=")
		printed, err := child.CombinedOutput()
		if err != nil {
			t.Errorf("%v: %s", err, printed)
		}
		return
	}
	config := gatewaytest.Must(client.LoadConfig(gatewaytest.Start(t, 1).Config(gatewaytest.Admin)))
	// Linux takes this for loopback, and Go does not exempt it from proxies.
	config.Cells[0].Gateways[0] = strings.Replace(config.Cells[0].Gateways[0], "127.0.0.1", "0.0.0.0", 1)
	c := gatewaytest.Must(client.Dial(t.Context(), config, client.Options{Patience: time.Minute}))
	defer c.Close()
	_, err := c.Lineage(t.Context(), 0, false)
	for began := time.Now(); err != nil && time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
		_, err = c.Lineage(t.Context(), 0, false)
	}
	if err != nil {
		t.Error(err)
	}
}
