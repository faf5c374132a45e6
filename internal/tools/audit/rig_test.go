package audit_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/audit"
	"ledgerline/meta"
)

// rig is a cluster of pretend cells with a folder store, an operator, and the user ada.
type rig struct {
	*testing.T
	cells    []*gatewaytest.Cell
	contents string
	config   *client.Config
	log      *audit.Log
	operator *client.Session
	user     *client.Client
	ada      *client.Session
}

func newRig(t *testing.T, cells int) *rig {
	t.Parallel()
	first := gatewaytest.Start(t, 1)
	r := &rig{T: t, cells: []*gatewaytest.Cell{first}, contents: t.TempDir()}
	if cells > 1 {
		r.cells = first.Grow(cells - 1)
	}
	r.config = gatewaytest.Must(client.LoadConfig(first.Config(gatewaytest.Admin)))
	r.must(os.Chmod(r.contents, 0o700))
	r.must(blob.Assign(t.Context(), r.dial(r.config), r.contents, blob.RequireContents))
	r.connect()
	return r
}

// connect makes new clients, as a cell that was rolled back needs.
func (r *rig) connect() {
	c := r.dial(r.config)
	r.log = &audit.Log{Client: c, Store: gatewaytest.Must(blob.Open(r.Context(), c, ""))}
	r.operator = gatewaytest.Must(c.OpenSession(r.Context(), time.Hour))
	r.user = r.dial(gatewaytest.Must(client.LoadConfig(r.cells[0].Config(gatewaytest.User))))
	r.ada = gatewaytest.Must(r.user.OpenSession(r.Context(), time.Hour))
}

func (r *rig) dial(config *client.Config) *client.Client {
	c := gatewaytest.Must(client.Dial(r.Context(), config, client.Options{}))
	r.Cleanup(c.Close)
	return c
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) do(s *client.Session, request meta.Request) *meta.Reply {
	r.Helper()
	reply, err := s.Do(r.Context(), &request)
	r.must(err)
	return reply
}

func (r *rig) start() { r.startWith(meta.AuditOpens, audit.DefaultLimit) }

func (r *rig) startWith(mode meta.AuditMode, limit uint64) {
	r.Helper()
	_, err := audit.Start(r.Context(), r.log.Client, r.operator, audit.Settings{Mode: mode, Limit: limit, Keep: time.Hour})
	r.must(err)
}

// archiver runs one until stop is called, which waits for its end.
func (r *rig) archiver() (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	a := &audit.Archiver{Config: r.config, Wait: 100 * time.Millisecond, Warn: func(err error) { r.Log("archiver:", err) }}
	var running sync.WaitGroup
	running.Go(func() { a.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	r.Cleanup(stop)
	return stop
}

// awaitArchived waits until the archive has all that has happened so far, but for the archiver's own writes.
func (r *rig) awaitArchived() {
	r.Helper()
	began := time.Now().UnixNano()
	for cell := range r.cells {
		gatewaytest.Eventually(r, "the pages are archived", func() bool {
			state, err := r.log.Client.Audit(r.Context(), cell)
			return err == nil && state.First > 1 && state.Archived > began
		})
	}
}

func (r *rig) names(directory string) (names []string) {
	for e, err := range r.log.Client.List(r.Context(), directory) {
		if err == nil && !strings.HasPrefix(e.Name, ".") {
			names = append(names, e.Name)
		}
	}
	return names
}

// history gives a short line for each record.
func (r *rig) history(q audit.Query) string {
	r.Helper()
	var lines []string
	r.must(r.log.History(r.Context(), q, func(e *audit.Record) error {
		line := fmt.Sprintf("%s %s %s %s %s %.2s %.2s", e.User, e.Op, e.From, e.Path, e.Error, e.FormerDigest, e.Digest)
		if e.Op == audit.OpGap {
			line = "gap: " + e.Detail
		}
		lines = append(lines, strings.Join(strings.Fields(line), " "))
		return nil
	}))
	return strings.Join(lines, "\n")
}

func (r *rig) expectHistory(q audit.Query, want ...string) {
	r.Helper()
	if got := r.history(q); got != strings.Join(want, "\n") {
		r.Errorf("the history of %+v is\n%s\nwant\n%s", q, got, strings.Join(want, "\n"))
	}
}

func (r *rig) findings(heads ...string) (lines []string) {
	r.Helper()
	_, err := r.log.Verify(r.Context(), heads, func(f audit.Finding) { lines = append(lines, f.Path+": "+f.Problem) })
	r.must(err)
	return lines
}

func (r *rig) expectIntact() {
	r.Helper()
	if findings := r.findings(); len(findings) > 0 {
		r.Errorf("verify finds %q", findings)
	}
}

func (r *rig) blobOf(path string) string {
	return filepath.Join(r.contents, gatewaytest.Must(r.log.Client.Stat(r.Context(), path)).Locator)
}

// failures is an archive.Observer that ends a job at its first.
type failures struct{}

func (failures) Add(uint64)           {}
func (failures) AddBytes(uint64)      {}
func (failures) Fail(err error) error { return err }

func (r *rig) get(c *client.Client, remote string) (string, error) {
	local := filepath.Join(r.TempDir(), "copy")
	_, err := archive.Get(r.Context(), &archive.Retrieval{Client: c, Store: gatewaytest.Must(blob.Open(r.Context(), c, ""))}, remote, local, failures{})
	contents, _ := os.ReadFile(local)
	return string(contents), err
}

// write makes a file with real contents.
func (r *rig) write(path string, mode uint32, text string) {
	r.Helper()
	file := &r.do(r.operator, meta.Request{Op: meta.OpCreate, Path: path, Mode: mode}).Attr
	content := gatewaytest.Must(r.log.Store.Put(r.Context(), file, strings.NewReader(text), int64(len(text))))
	gatewaytest.Must(r.log.Store.Save(r.Context(), content, func() (*meta.Attr, error) { return r.operator.SetContent(r.Context(), path, content) }))
}
