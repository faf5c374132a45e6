package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

// sendMany has each of n requests done, and sends again those that were refused for the moment.
func (r *rig) sendMany(c *client.Client, n int, request func(i int) meta.Request) {
	r.Helper()
	ctx := r.patiently()
	var senders errgroup.Group
	senders.SetLimit(256)
	for i := range n {
		senders.Go(func() error {
			for ; ; time.Sleep(50 * time.Millisecond) {
				_, err := c.Do(ctx, new(request(i)))
				if errors.Is(err, meta.OutcomeUnknown) {
					return nil
				}
				if !errors.Is(err, meta.Overloaded) && !errors.Is(err, meta.NoMajority) {
					return err
				}
			}
		})
	}
	r.must(senders.Wait())
}

// "That console shows an administrator's status, but no file's name."
func TestTheConsoleShowsNoFileName(t *testing.T) {
	c := start(t, setup{})
	c.abandon()
	printed, err := os.ReadFile(c.Log())
	c.must(err)
	address := regexp.MustCompile(`console: (\S+)`).FindSubmatch(printed)[1]
	create := func(op meta.Op, path string) uint64 {
		reply, err := c.client.Do(c.patiently(), &meta.Request{Op: op, Path: path, Mode: 0o700})
		c.must(err)
		return reply.Attr.Inode
	}
	create(meta.OpMkdir, "private")
	create(meta.OpCreate, "private/f")
	c.sendMany(c.client, 60_000, func(i int) meta.Request {
		return meta.Request{Op: meta.OpLink, Path: "private/f", ToPath: fmt.Sprintf("private/informant-%05d-%s", i, strings.Repeat("x", 200))}
	})
	for i := range 4 {
		f := cell.Of(fault.CorruptState, workload.Standby)
		f.Inode = create(meta.OpCreate, fmt.Sprint("f", i))
		_, err = c.Inject(c.patiently(), f)
		c.must(err)
		_, err = c.Await(c.patiently(), func(s cell.Status) bool { return len(s.Ejections) > i && s.Whole() })
		c.must(err)
		time.Sleep(2 * time.Second)
		request, _ := http.NewRequestWithContext(context.Background(), "GET", string(address)+"state.json", nil)
		response, err := http.DefaultClient.Do(request)
		c.must(err)
		text, _ := io.ReadAll(response.Body)
		var shown client.Status
		c.must(json.Unmarshal(text, &shown))
		for _, e := range shown.Cells[0].Ejections {
			if at := slices.IndexFunc(e.Evidence, func(item client.Evidence) bool { return strings.Contains(string(item.Subject), "informant") }); at >= 0 {
				t.Fatalf("with no password, the console shows a name from a 0700 directory: %.40q", e.Evidence[at].Subject)
			}
		}
	}
}
