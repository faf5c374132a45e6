package blob_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// dialThroughRelay returns a client whose gRPC connections, and no others, fail once a function is called.
func (a *archive) dialThroughRelay() (c *client.Client, cutCalls func()) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	a.Cleanup(func() { listener.Close() })
	calls, cut := context.WithCancel(a.Context())
	relay := func(near net.Conn) {
		defer near.Close()
		header := make([]byte, 5)
		_, _ = io.ReadFull(near, header)
		hello := make([]byte, int(header[3])<<8|int(header[4]))
		_, _ = io.ReadFull(near, hello)
		if bytes.Contains(hello, []byte("\x00\x03\x02h2")) {
			context.AfterFunc(calls, func() { near.Close() })
			if calls.Err() != nil {
				return
			}
		}
		far, err := net.Dial("tcp", a.cell.Gateways[0].Address)
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(near, far)
		_, _ = io.Copy(far, io.MultiReader(bytes.NewReader(header), bytes.NewReader(hello), near))
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	config := must(client.LoadConfig(a.cell.Config(gatewaytest.Admin)))
	config.Cells[0].Gateways = []string{listener.Addr().String()}
	c = must(client.Dial(a.Context(), config, client.Options{Patience: time.Minute}))
	a.Cleanup(c.Close)
	return c, func() {
		cut()
		gatewaytest.Eventually(a, "calls fail", func() bool {
			_, err := c.Lineage(a.Context(), 0, false)
			return err != nil
		})
	}
}

func TestNoSaveIsConfirmedWithoutItsEra(t *testing.T) {
	a := newArchive(t, t.TempDir())
	c, cutCalls := a.dialThroughRelay()
	a.Store = must(blob.Open(t.Context(), c, ""))
	file := a.write("f", "text")
	cutCalls()
	a.elect()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	a.fails(a.Confirm(ctx, file), meta.OutcomeUnknown, "confirming a save")
}

func TestACloneThatHasOnlyOpenedTheStoreIsNoticed(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		for what, use := range map[string]func(a *archive) error{
			"a command": func(a *archive) error { return a.open("") },
			"a read-only mount": func(a *archive) error {
				_, err := blob.OpenReadOnly(t.Context(), a.client, "")
				return err
			},
			"up": func(a *archive) error { return blob.Resume(t.Context(), a.client) },
		} {
			a := newArchive(t, where)
			shared := a.save("shared", "text")
			past := a.elect()
			must(0, use(a))
			a.rollBackTo(past)
			a.fails(blob.Resume(t.Context(), a.client), nil, "starting a history that has forgotten no save")
			a.unlink("shared")
			a.collects(0, "after "+what+" in a clone")
			a.holds(shared, "text")
		}
	})
}

func TestACloneThatHasOnlyStartedInAnotherFolderIsNoticed(t *testing.T) {
	where, original := t.TempDir(), t.TempDir()
	a := newArchive(t, where)
	a.runIn("local", original)
	must(0, a.assign(where))
	shared := a.save("shared", "text")
	past := a.elect()
	a.runIn("local", t.TempDir())
	a.fails(blob.Resume(t.Context(), a.client), blob.ErrMoved, "starting the clone")
	a.rollBackTo(past)
	a.runIn("local", original)
	must(0, blob.Resume(t.Context(), a.client))
	a.unlink("shared")
	a.collects(0, "beside the clone")
	a.holds(shared, "text")
}

func TestEachCellJudgesACloneByItsOwnClock(t *testing.T) {
	blob.AwaitEveryCell(t)
	a, ctx := newArchive(t, t.TempDir()), t.Context()
	second := a.cell.Grow(1)[1]
	a.client = a.dial(gatewaytest.Admin)
	a.session = must(a.client.OpenSession(ctx, time.Minute))
	inSecond := func(begin func()) {
		present := func() uint64 { return must(a.client.Lineage(ctx, 1, false)).Reigns[0].ID }
		before := present()
		begin()
		gatewaytest.Eventually(t, "an era begins", func() bool { return present() != before })
	}
	// By the first cell's clock, which is behind, the clone begins before the era of the second cell's blob.
	firstPast := a.elect()
	inSecond(func() { second.Elect() })
	must(0, blob.Resume(ctx, a.client))
	a.Store = must(blob.Open(ctx, a.client, ""))
	must(a.session.MakeVolume(ctx, "v", 0o755, "cell-1"))
	shared := a.save("v/shared", "text")
	var secondPast []*wire.Era
	inSecond(func() { secondPast = second.Elect() })
	a.Store = must(blob.Open(ctx, a.client, ""))
	a.save("f", "the clone's")

	a.rollBackTo(firstPast)
	inSecond(func() { second.Descend(secondPast) })
	a.unlink("v/shared")
	a.collects(0, "beside a clone")
	a.holds(shared, "text")
}

func TestACopyThatIsGivenTheOriginalsStoreTakesNothingFromIt(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	a.runIn("local", t.TempDir())
	must(0, a.assign(where))
	shared := a.save("f", "text")
	originals := must(a.client.GetXattr(t.Context(), "/", meta.StoreXattr))

	a.elect()
	a.runIn("local", t.TempDir())
	must(0, a.assign(where))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	a.save("f", "the copy's")
	a.unlink("f")
	a.collects(1, "what only the copy has had")
	a.holds(shared, "text")
	must(a.session.SetXattr(t.Context(), "/", meta.StoreXattr, originals))
	a.fails(a.open(""), nil, "opening the store as the original")
}

// A clone of a deployment runs at the same paths, so it takes itself for the original.
func TestACloneThatIsGivenItsOwnStoreLeavesTheOriginalsOpen(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	originals := must(a.client.GetXattr(t.Context(), "/", meta.StoreXattr))
	must(0, a.assign(copyOfStore(t, where)))
	must(a.session.SetXattr(t.Context(), "/", meta.StoreXattr, originals))
	a.fails(a.open(""), nil, "opening the store as the original")
}

func TestAFolderThatWasOnlyRenamedCollectsAsBefore(t *testing.T) {
	where, dir, renamed := t.TempDir(), t.TempDir(), t.TempDir()+"/renamed"
	a := newArchive(t, where)
	a.runIn("local", dir)
	must(0, a.assign(where))
	a.save("f", "text")
	a.elect()
	must(0, os.Rename(dir, renamed))
	a.runIn("local", renamed)
	must(0, a.assign(where))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	a.unlink("f")
	a.collects(1, "after the rename")
}

func TestAHistoryIsNoticedInAStoreThatItHasOnlySet(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	shared := a.save("shared", "text")
	past := a.elect()
	must(0, a.assign(copyOfStore(t, where)))
	a.rollBackTo(past)
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	a.unlink("shared")
	a.collects(0, "beside the other history")
	a.holds(shared, "text")
}

func TestAMarkThatAnotherHistoryHasReleasedIsNotMissed(t *testing.T) {
	ctx, where := t.Context(), t.TempDir()
	a := newArchive(t, where)
	m := a.markFiles(a.write("f", "text"))
	withMark := must(a.client.GetXattr(ctx, "/", meta.StoreXattr))
	must(0, a.ReleaseMark(ctx, m.ID))
	must(a.session.SetXattr(ctx, "/", meta.StoreXattr, withMark))
	a.fails(a.assign(where), nil, "the store itself")
	a.unlink("f")
	a.collects(1, "after the release")
	if strings.Contains(must(a.client.GetXattr(ctx, "/", meta.StoreXattr)), m.ID) {
		t.Error("the mark is still on the roll")
	}
}
