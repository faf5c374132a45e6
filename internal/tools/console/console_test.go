package console

import (
	"testing"
	"time"

	"ledgerline/client"
)

func TestNoStatementsSubjectIsPublished(t *testing.T) {
	c := newConsole()
	ejection := client.Ejection{Evidence: []client.Evidence{{Kind: "audit", Subject: []byte("informant")}}}
	c.observe(time.Now(), &client.Status{Cells: []client.CellStatus{{Ejections: []client.Ejection{ejection}}}}, nil)
	shown := c.state.Load().Cells[0].Ejections[0].Evidence[0]
	if shown.Subject != nil || shown.Kind != "audit" {
		t.Errorf("the console shows %+v", shown)
	}
}
