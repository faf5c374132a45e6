package console

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/meta"
)

var screenshots = flag.String("screenshots", "", "keep a picture of each page in this folder")

func digests(fills ...byte) (all []byte) {
	for _, fill := range fills {
		all = append(all, bytes.Repeat([]byte{fill}, 32)...)
	}
	return all
}

// troubled is a cell whose btree seat has just been emptied.
func troubled(now time.Time, second uint64) client.CellStatus {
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

func healthy(name string) client.CellStatus {
	return client.CellStatus{Name: name, Voting: 3, Round: 77, Alarms: []string{}, Ejections: []client.Ejection{}, Nodes: []client.Node{
		{ID: "e1", Kind: "executor", Role: "active", Variant: "lsm"}, {ID: "e2", Kind: "executor", Role: "active", Variant: "btree"},
		{ID: "e3", Kind: "executor", Role: "active", Variant: "isam"}, {ID: "e4", Kind: "executor", Role: "standby", Variant: "pagelog"},
	}}
}

// ahead is a time at which a state is still fresh when a slow browser asks for it.
func ahead() time.Time { return time.Now().Add(time.Hour) }

// watching returns a console that has seen a clean run of verify, and some cells under load.
func watching(now time.Time, cells ...client.CellStatus) *console {
	c := newConsole()
	c.extras.Contents = []archive.Fixity{{Path: "/", Results: []archive.Result{{Files: 9, Ended: now}}}}
	for second := range 3 {
		cells[0].Counters.Reads += 7000
		c.observe(now.Add(time.Duration(second-2)*time.Second), &client.Status{Cells: cells}, nil)
	}
	return c
}

func TestThePageShowsNothingOldAsThePresent(t *testing.T) {
	t.Parallel()
	now := ahead()
	c := watching(now, healthy("cell-0"), healthy("cell-1"))
	url := open(t, c, nil)
	expect(t, "fresh", url, "Healthy", "reads 7K", "none found damaged")
	old := []string{"!Healthy", "!seats voting", "!reads 7K", "last heard at", "lsm e1 last known"}
	gone := append(old, "Unreachable", "!none found damaged")

	fresh := c.state.Load()
	c.state.Store(fresh.unheard("no gateway can be reached"))
	expect(t, "cluster-down", url, gone...)
	expect(t, "console-was-paused", open(t, watching(time.Now().Add(-time.Minute), healthy("cell-0")), nil), gone...)

	c.state.Store(fresh)
	leaderless := healthy("cell-0")
	leaderless.Stale, leaderless.Voting = true, 0
	c.observe(now.Add(time.Second), &client.Status{Cells: []client.CellStatus{leaderless, {Name: "cell-1", Error: "no gateway"}}}, nil)
	expect(t, "leaderless", url, append(old, "No majority", "cell-1 : Unreachable")...)
	expect(t, "cell-down", url+"#cell-1", append(old, "cell-0 : No majority", "!No executor has been ejected")...)
}

func TestThePageTellsWhatIsLeftUndone(t *testing.T) {
	t.Parallel()
	now, upgraded := ahead(), healthy("cell-0")
	upgraded.Rules, upgraded.AttestedRules = 8, 9
	c := watching(now, upgraded)
	url := open(t, c, nil)
	c.extras.Contents = append(c.extras.Contents, archive.Fixity{Path: "/deeds", Failed: &archive.Failure{At: now, Reason: "/deeds/informant"}})
	c.observe(now.Add(time.Second), &client.Status{Cells: []client.CellStatus{upgraded}}, nil)
	expect(t, "failed", url, "Degraded", "a run failed", "!none found damaged", "!informant", "The upgrade is unfinished", "switch-rules 9")

	c.extras.Contents = []archive.Fixity{{Path: "/", Results: []archive.Result{{Files: 9, Unchecked: 2, Ended: now}}}}
	reply := func(executor string, answer byte) client.Evidence {
		return client.Evidence{Kind: "reply", Executor: executor, Number: 5, Digests: digests(0x01, 0x02, 0x03, answer)}
	}
	upgraded.Ejections = []client.Ejection{{Node: "e2", Reason: "wrong", At: now, Evidence: []client.Evidence{reply("e2", 0xba), reply("e1", 0x44), reply("e3", 0x44)}}}
	c.observe(now.Add(2*time.Second), &client.Status{Cells: []client.CellStatus{upgraded}}, nil)
	expect(t, "unchecked", url, "not all was checked 2 unchecked", "!none found damaged", "e2 (accused) reply on round 5 babababa", "e1 reply on round 5 44444444")
}

func TestThePageInABrowser(t *testing.T) {
	t.Parallel()
	c, began := newConsole(), ahead()
	for second := range uint64(20) {
		unreachable := client.CellStatus{Name: "cell-0", Error: "no gateway can be reached", Alarms: []string{}, Nodes: []client.Node{}, Ejections: []client.Ejection{}}
		c.observe(began.Add(time.Duration(second)*time.Second), &client.Status{Cells: []client.CellStatus{unreachable, troubled(began.Add(10*time.Second), second)}},
			[]client.Traffic{{Cell: "cell-1", Gateway: "g2", Reads: client.Waits{3200: 7000 * second}, Writes: client.Waits{6400: 5000 * second}}})
	}
	url := open(t, c, nil)

	expect(t, "troubled", url+"#cell-1",
		"cell-0 cell-1", "no standby is ready", "Two-way voting 2 of 3 seats voting, 1 standing by a seat does not vote", "cell-0 : Unreachable",
		"Confinement that could not be applied: seccomp Seats", "Further hardening not in use: separate user (needs root) Fullness",
		"lsm e1 lag 3 ms", "isam e3 lag 700 ms", "Empty",
		"reads 7K writes 5K", "reads p99 3.2 writes p99 6.4", "leases and sessions 2.5K",
		"e2 rebuilding 25%, 5M records, 90 s left", "e4 standby 5 checkpoints behind", "m1 leader", "g1 down",
		"e2 (btree) wrong three-way voting not yet restored", "&lt;b&gt;markup&lt;/b&gt;",
		"e2 (accused) vote on round 42 babababa", "e1 vote on round 42 33333333", "e3 vote on round 42 33333333")
	expect(t, "unreachable", url, "no gateway can be reached", "Unreachable", "Unknown Unknown Unknown", "!No executor has been ejected", "!Empty", "!round 0")
	expect(t, "no-such-cell", url+"#cell-9", "There is no cell cell-9", "!seats voting")
	c.observe(began.Add(20*time.Second), &client.Status{Cells: []client.CellStatus{healthy("cell-0")}}, nil)
	expect(t, "healthy", url, "Healthy 3 of 3 seats voting", "btree no standby", "lsm no standby pagelog in reserve e4 standby current")
	expect(t, "connecting", open(t, newConsole(), nil), "The cluster cannot be heard: connecting")
}

func TestThePageShowsHowFullTheArchiveIs(t *testing.T) {
	t.Parallel()
	now, first := ahead(), healthy("cell-0")
	first.RoomBytes = new(uint64(3 << 30))
	status := &client.Status{Cells: []client.CellStatus{first, healthy("cell-1")}}
	f := fullness{Trash: archive.TrashSum{Records: 7, Bytes: 2048}, TrashPeriod: "7d", Volumes: 2}
	add := func(path string, u meta.Usage, vault meta.Vault) {
		f.add(path, &meta.Reply{Usage: u, Vault: vault, Gauges: new(meta.Gauges)}, true, vault.Mode != 0)
	}
	add("/", meta.Usage{Files: 2e9, Bytes: 5 << 40}, meta.Vault{})
	add("/<b>deeds", meta.Usage{Files: 6, FileLimit: 6}, meta.Vault{Mode: meta.Compliance, PeriodSeconds: 30 * 86400})
	add("/scans", meta.Usage{Files: meta.Uncounted, Bytes: 95, ByteLimit: 100}, meta.Vault{})
	c := newConsole()
	settle(t, &c.memoryOf("cell-0").fullness, now, f, 1, nil)
	settle(t, &c.store, now, storeRoom{Bytes: figureOf(1<<40, 4<<40)}, 1, nil)
	c.observe(now, status, nil)
	url := open(t, c, nil)
	expect(t, "full", url, "1 volume is full", "at least 2,000,000,006 files 5 TiB", "without 1 volume that lost count", "as of", "!old, from",
		"All 2 cells: at least 2,000,000,006 files", "7 records 2 KiB kept for 7d", "3 GiB free", "3 TiB free of 4 TiB",
		"/&lt;b&gt;deeds full vault: compliance, 30d 6 of 6 files 0 B 0 B in the trash /scans nearly full uncounted files 95 B of 100 B 0 B of 400 B in the trash")
	expect(t, "unread", url+"#cell-1", "cell-0 : 1 volume is full", "Files Unknown not read yet", "Trash Unknown", "Disks Unknown", "!0 files")
	c.observe(now.Add(time.Hour), status, nil)
	expect(t, "overdue", url, "Healthy", "old, from", "5 TiB (old)", "for contents old, from", "!as of", "!volume is full")
}

// reader is a script that uses the page once that is drawn, has it drawn again with other figures, and tells what has lasted.
const reader = `
import "./main.js";
new MutationObserver((_, observer) => {
  observer.disconnect();
  const heading = document.querySelector("summary");
  heading.focus();
  heading.click();
  dispatchEvent(new Event("hashchange"));
  const isOpen = document.querySelector("details").open;
  getSelection().selectAllChildren(document.querySelector(".seat .quiet"));
  history.replaceState(null, "", "#cell-1");
  dispatchEvent(new Event("hashchange"));
  document.body.append("focus: " + document.activeElement.tagName + ", open: " + isOpen + ", selected: " + getSelection() + ".");
}).observe(document.getElementById("ejections"), { childList: true });`

func TestADrawingKeepsTheFocusAndTheSelection(t *testing.T) {
	t.Parallel()
	now := ahead()
	first, second := troubled(now, 1), troubled(now, 1)
	first.Name, first.Nodes[4].LagMS = "cell-0", 1
	mux := http.NewServeMux()
	mux.Handle("/", watching(now, first, second).handler())
	mux.HandleFunc("/reader.js", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/javascript")
		fmt.Fprint(w, reader)
	})
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		page, _ := embedded.ReadFile("page/index.html")
		fmt.Fprint(w, strings.Replace(string(page), "main.js", "reader.js", 1))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	expect(t, "redrawn", server.URL, "isam e3 lag 700 ms", "focus: SUMMARY, open: false, selected: incarnation 0.")
}

var tags = regexp.MustCompile(`<[^>]*>`)

func TestUncheckedRoundsTakeOneBanner(t *testing.T) {
	now, cell := ahead(), healthy("cell-0")
	for first := uint64(100); first <= 1600; first += 100 {
		cell.Unchecked = append(cell.Unchecked, client.UncheckedRounds{FirstRound: first, LastRound: first + 4, Ended: now})
	}
	expect(t, "unchecked", open(t, watching(now, cell), nil), "Rounds 1600 to 1604, until "+now.UTC().Format(time.DateTime), "So do earlier ones", "!Rounds 200 to 204")
}

// expect loads a page in Chromium, and looks for phrases in its text once its scripts have run. One that begins with ! must be absent.
func expect(t *testing.T, name, url string, phrases ...string) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("it needs Chromium on the PATH: apt-get install chromium")
	}
	args := []string{"--headless", "--disable-gpu", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=500", "--enable-logging=stderr", "--dump-dom"}
	args = append(args, "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync")
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium will not run as root with it
	}
	if *screenshots != "" {
		args = append(args, "--window-size=1280,1500", "--screenshot="+filepath.Join(*screenshots, name+".png"))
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
		bare, isUnwanted := strings.CutPrefix(phrase, "!")
		if strings.Contains(text, bare) == isUnwanted {
			t.Errorf("%s: %q does not hold of: %s", name, phrase, text)
		}
	}
}
