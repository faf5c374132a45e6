//go:build known

package test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// One gateway of three can hear the cell but cannot be heard by it. PROMISES.md: "A client
// moves to another gateway"; and partitions are "both ways or one".
func TestAClientLeavesAGatewayThatGetsNothingDone(t *testing.T) {
	c := startIdleCluster(t)
	dialled := c.dial(c.admin) // it prefers g1
	session, err := dialled.OpenSession(c.ctx, 10*time.Second)
	c.must(err)
	lease, err := session.Acquire(c.ctx, "/", meta.Exclusive, 10*time.Second)
	c.must(err)
	neighbour, err := client.Dial(c.ctx, c.admin, client.Options{Gateway: 1})
	c.must(err)
	defer neighbour.Close()

	c.ok(c.Inject(c.ctx, cell.On(fault.Mute, "g1").Lasting(time.Hour)))
	time.Sleep(time.Second)
	answered, failed := 0, 0
	var failure error
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		c.ok(neighbour.Stat(c.ctx, "/"))
		if _, err := dialled.Stat(c.ctx, "/"); err != nil {
			failed, failure = failed+1, err
		} else {
			answered++
		}
	}
	if failed > 1 || lease.Err() != nil {
		t.Errorf("with two healthy gateways, in 20 s the client had %d answers and %d errors (%v); of its lease it says: %v", answered, failed, failure, lease.Err())
	}
}

// A reader gives each request 100 ms, and its gateway's machine goes silent. journal/leaving-a-gateway.md: its
// "clients must be served elsewhere within a second".
func TestAHastyClientLeavesAHungGateway(t *testing.T) {
	c := startIdleCluster(t)
	config, network := c.behind(c.admin, 0)
	hasty, patient := c.dial(config), c.dial(config) // both prefer g1
	ask := func() error {
		ctx, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
		defer cancel()
		_, err := hasty.Stat(ctx, "/")
		return err
	}
	for ask() != nil && c.ctx.Err() == nil {
	}
	network.vanished.Store(1)
	began := time.Now()
	c.ok(patient.Stat(c.ctx, "/"))
	t.Logf("a client with no deadline was served after %v", time.Since(began))
	tries := 1
	for ; ask() != nil; tries++ {
		if time.Sleep(50 * time.Millisecond); time.Since(began) > 20*time.Second {
			t.Fatalf("%d requests in 20 s all timed out, though two gateways are healthy", tries)
		}
	}
}

// A user opens, through Client.FS, a directory that it may not read, as fs.WalkDir would. Files
// are being made in that directory. The answer is a denial, and must not wait for them to stop.
func TestFSOpenOfABusyDirectoryReturns(t *testing.T) {
	c := startIdleCluster(t)
	owner, reader := c.join(c.admin), c.dial(c.load(c.issue("ada", 1000)))
	c.ok(owner.Mkdir(c.ctx, "/ingest", 0o700))
	if _, err := reader.FS(c.ctx, nil).Open("ingest"); !errors.Is(err, fs.ErrPermission) {
		t.Fatalf("while the directory is quiet, Open gives %v", err)
	}

	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, stop := context.WithTimeout(c.ctx, 20*time.Second)
	defer stop()
	for writer := range 8 {
		writers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				_, _ = owner.Create(ctx, fmt.Sprintf("/ingest/%d-%d", writer, i), 0o644, client.Content{})
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
	began := time.Now()
	_, err := reader.FS(ctx, nil).Open("ingest")
	if took := time.Since(began); took > 5*time.Second {
		t.Errorf("Open took %v, and gave: %v", took.Round(time.Second/10), err)
	}
}

// SPEC.md: names and values "need not be UTF-8". Different ones must not print alike, or a
// program that reads --json gets a name that does not exist and a value that was never set.
func TestJSONKeepsNamesAndValuesApart(t *testing.T) {
	c := startIdleCluster(t)
	writer := c.join(c.admin)
	c.ok(writer.Mkdir(c.ctx, "/d", 0o755))
	var values []string
	for name, value := range map[string]string{"/d/M\xfcller": "\x80\x81", "/d/M\xf6ller": "\xfe\xff"} { // Latin-1
		c.ok(writer.Create(c.ctx, name, 0o644, client.Content{}))
		c.ok(writer.SetXattr(c.ctx, name, "user.md5", value))
		printed, err := c.try(c.Config(), "xattr", "get", "--json", name, "user.md5")
		if err == nil {
			values = append(values, printed)
		}
	}
	if len(values) == 2 && values[0] == values[1] {
		t.Errorf("two different values both print as %s", values[0])
	}
	printed, err := c.try(c.Config(), "ls", "--json", "/d")
	if lines := strings.Split(printed, "\n"); err == nil {
		first, _, _ := strings.Cut(lines[0], `"inode"`)
		if strings.HasPrefix(lines[1], first) {
			t.Errorf("two different names both print as %s", first)
		}
	}
}
