package console

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestAConsoleThatCannotReadTheFindingsDoesNotSayThatThereAreNone(t *testing.T) {
	config := gatewaytest.Must(client.LoadConfig(gatewaytest.Start(t, 1).Config(gatewaytest.Admin)))
	cluster := gatewaytest.Must(client.Dial(t.Context(), config, client.Options{Patience: time.Minute}))
	defer cluster.Close()
	c := newConsole()
	look := func(ctx context.Context) (hasAlarm, exportsZero bool) {
		status := &client.Status{Cells: []client.CellStatus{{Voting: 3}}}
		c.readExtras(ctx, cluster, status)
		c.observe(time.Now(), status, nil)
		answer := httptest.NewRecorder()
		c.handler().ServeHTTP(answer, httptest.NewRequest("GET", "/metrics", nil))
		return len(c.state.Load().Cells[0].Alarms) > 0, strings.Contains(answer.Body.String(), "\nledgerline_verify_bad_files 0\n")
	}
	ended, end := context.WithCancel(t.Context())
	end()
	hasAlarm, exportsZero := look(ended)
	if !hasAlarm || exportsZero {
		t.Errorf("with nothing read: alarm %v, 0 bad files %v", hasAlarm, exportsZero)
	}
	gatewaytest.Eventually(t, "the doubt ends", func() bool {
		hasAlarm, exportsZero = look(t.Context())
		return !hasAlarm && exportsZero
	})
}
