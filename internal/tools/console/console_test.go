package console

import (
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/client/archive"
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

func TestTheMetricsCountNoBadFilesOnlyAfterAFreshAndWholeRun(t *testing.T) {
	scrape := func(at time.Time, failed *archive.Failure) string {
		c := newConsole()
		c.extras.Contents, c.extrasAt = []archive.Fixity{{Path: "/", Failed: failed}}, at
		c.observe(at, &client.Status{Cells: []client.CellStatus{{Voting: 3}}}, nil)
		answer := httptest.NewRecorder()
		c.handler().ServeHTTP(answer, httptest.NewRequest("GET", "/metrics", nil))
		return answer.Body.String()
	}
	const none = "\nledgerline_verify_bad_files 0\n"
	fresh, old, failed := scrape(ahead(), nil), scrape(time.Now().Add(-time.Minute), nil), scrape(ahead(), &archive.Failure{At: time.Now()})
	if !strings.Contains(fresh, none) || strings.Contains(old+failed, none) || !strings.Contains(failed, "\nledgerline_verify_incomplete_runs 1\n") {
		t.Errorf("fresh:\n%s\nold:\n%s\nfailed:\n%s", fresh, old, failed)
	}
}

func TestBadContentsShowWithoutTheirPaths(t *testing.T) {
	c := newConsole()
	c.extras.Contents = []archive.Fixity{{
		Path: "/informants", Bad: 2, Findings: []archive.Finding{{Path: "/informants/list", Condition: archive.Missing}},
		Results: []archive.Result{{Files: 9, Ended: time.Unix(1234, 0)}},
	}}
	c.observe(time.Now(), &client.Status{Cells: []client.CellStatus{{}}}, nil)
	for address, want := range map[string]string{
		"/state.json": `"alarms":\["files whose contents are damaged or missing: 2.*"contents":\{"condition":"damaged","bad":2,.*"files":9,`,
		"/metrics":    `(?s)\nledgerline_verify_bad_files 2\n.*\nledgerline_verify_ended_timestamp_seconds 1234\n`,
	} {
		answer := httptest.NewRecorder()
		c.handler().ServeHTTP(answer, httptest.NewRequest("GET", address, nil))
		if body := answer.Body.String(); !regexp.MustCompile(want).MatchString(body) || strings.Contains(body, "informants") {
			t.Errorf("%s gave %s", address, body)
		}
	}
}
