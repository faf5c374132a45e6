package console

import (
	"bytes"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
)

var screenshots = flag.String("screenshots", "", "keep a picture of each page in this folder")

// troubled is a cell whose btree seat has just been emptied.
func troubled(now time.Time, second uint64) client.CellStatus {
	digests := func(fills ...byte) (all []byte) {
		for _, fill := range fills {
			all = append(all, bytes.Repeat([]byte{fill}, 32)...)
		}
		return all
	}
	return client.CellStatus{
		Name: "cell-1", Voting: 2, Checkpoint: 90, Alarms: []string{"2 of 3 seats are filled: no standby is ready"},
		Counters: client.Counters{Reads: 7000 * second, Writes: 5000 * second, Decisions: 2500 * second},
		Nodes: []client.Node{
			{ID: "m1", Kind: "monitor", Role: "leader"}, {ID: "g1", Kind: "gateway", Role: "down"},
			{ID: "e1", Kind: "executor", Role: "active", Variant: "lsm", LagMS: 3},
			{ID: "e2", Kind: "executor", Role: "rebuilding", Variant: "btree", Resync: &client.Resync{Share: 0.25, Records: 5e6, SecondsLeft: 90}},
			{ID: "e3", Kind: "executor", Role: "active", Variant: "isam", LagMS: 700},
			{ID: "e4", Kind: "executor", Role: "standby", Variant: "lsm", Checkpoint: 85, Unconfined: []string{"separate user (needs root)", "seccomp"}},
		},
		Ejections: []client.Ejection{{
			Serial: 1, Node: "e2", Variant: "btree", Reason: "wrong", Detail: "<b>markup</b>", At: now, WasSeated: true, Rebuilt: true,
			Evidence: []client.Evidence{
				{Kind: "vote", Executor: "e2", Number: 40, Digests: digests(0x11, 0x22, 0xba), Signature: digests(1)},
				{Kind: "vote", Executor: "e1", Number: 41, Digests: digests(0x22, 0x33), Signature: digests(2)},
				{Kind: "vote", Executor: "e3", Number: 42, Digests: digests(0x33), Signature: digests(3)},
			},
		}},
	}
}

func TestThePageInABrowser(t *testing.T) {
	c, began := newConsole(), time.Now()
	for second := range uint64(20) {
		unreachable := client.CellStatus{Name: "cell-0", Error: "no gateway can be reached", Alarms: []string{}, Nodes: []client.Node{}, Ejections: []client.Ejection{}}
		c.observe(began.Add(time.Duration(second)*time.Second), &client.Status{Cells: []client.CellStatus{unreachable, troubled(began.Add(10*time.Second), second)}},
			[]client.Traffic{{Cell: "cell-1", Gateway: "g2", Reads: client.Waits{3200: 7000 * second}, Writes: client.Waits{6400: 5000 * second}}})
	}
	url := open(t, c, nil)

	expect(t, "troubled", url+"#cell-1",
		"cell-0 cell-1", "no standby is ready", "Two-way voting 2 of 3 seats voting, 1 standing by",
		"Confinement that could not be applied: seccomp Two-way", "Further hardening not in use: separate user (needs root) Contents",
		"lsm e1 lag 3 ms", "isam e3 lag 700 ms", "Empty",
		"reads 7K writes 5K", "reads p99 3.2 writes p99 6.4", "leases and sessions 2.5K",
		"e2 rebuilding 25%, 5M records, 90 s left", "e4 standby 5 checkpoints behind", "m1 leader", "g1 down",
		"e2 (btree) wrong three-way voting not yet restored", "&lt;b&gt;markup&lt;/b&gt;",
		"e2 (accused) vote on round 42 babababa", "e1 vote on round 42 33333333", "e3 vote on round 42 33333333")
	expect(t, "unreachable", url, "no gateway can be reached", "Unreachable", "No executor has been ejected")
	healthy := client.CellStatus{Name: "cell-0", Voting: 3, Alarms: []string{}, Ejections: []client.Ejection{}, Nodes: []client.Node{
		{ID: "e1", Kind: "executor", Role: "active", Variant: "lsm"}, {ID: "e2", Kind: "executor", Role: "active", Variant: "btree"},
		{ID: "e3", Kind: "executor", Role: "active", Variant: "isam"}, {ID: "e4", Kind: "executor", Role: "standby", Variant: "pagelog"},
	}}
	c.observe(began.Add(20*time.Second), &client.Status{Cells: []client.CellStatus{healthy}}, nil)
	expect(t, "healthy", url, "Healthy 3 of 3 seats voting", "btree no standby", "lsm no standby pagelog in reserve e4 standby current")
	expect(t, "connecting", open(t, newConsole(), nil), "The cluster cannot be heard: connecting")
}

var tags = regexp.MustCompile(`<[^>]*>`)

// expect loads a page in Chromium, and looks for phrases in its text once its scripts have run.
func expect(t *testing.T, name, url string, phrases ...string) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("it needs Chromium on the PATH: apt-get install chromium")
	}
	args := []string{"--headless", "--disable-gpu", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=500", "--enable-logging=stderr", "--dump-dom"}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium will not run as root with it
	}
	if *screenshots != "" {
		args = append(args, "--window-size=1280,1100", "--screenshot="+filepath.Join(*screenshots, name+".png"))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var log strings.Builder
	chromium := exec.CommandContext(ctx, browser, append(args, url)...)
	chromium.Stderr = &log
	dom, err := chromium.Output()
	if err != nil || strings.Contains(log.String(), ":CONSOLE") {
		t.Fatalf("%s: the browser failed or the page logged an error: %v\n%s", name, err, &log)
	}
	text := strings.Join(strings.Fields(tags.ReplaceAllString(string(dom), " ")), " ")
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("%s: %q is not in: %s", name, phrase, text)
		}
	}
}
