package gateway_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func sessionOf(t *testing.T, cell *gatewaytest.Cell, caller meta.Caller) *client.Session {
	c := must(client.Dial(t.Context(), must(client.LoadConfig(cell.Config(caller))), client.Options{Patience: time.Minute}))
	t.Cleanup(c.Close)
	return must(c.OpenSession(t.Context(), time.Hour))
}

// deepDirectory is too deep for a light request to start at.
func deepDirectory(t *testing.T, s *client.Session) uint64 {
	return must(s.MkdirAll(t.Context(), strings.Repeat("/d", meta.LightSteps+5), 0o755)).Inode
}

func TestARequestThatNeedsMoreWorkIsSentAgainAsHeavy(t *testing.T) {
	ctx := t.Context()
	s := sessionOf(t, gatewaytest.Start(t, 1), gatewaytest.User)
	deep := deepDirectory(t, s)
	made := must(s.Do(ctx, &meta.Request{Op: meta.OpCreate, At: deep, Path: "f", Mode: 0o644})).Attr
	if made.Parent != deep {
		t.Errorf("made %+v", made)
	}
	value := strings.Repeat("v", meta.MaxXattrValue)
	must(s.Create(ctx, "/f", 0o644, client.Content{}))
	must(s.SetXattr(ctx, "/f", "large", value))
	// More than a connection's window holds, so each must give its place back.
	for range 100 {
		got := must(s.Do(ctx, &meta.Request{Op: meta.OpGetXattr, Path: "/f", Name: "large"})).Value
		if got != value {
			t.Fatalf("read %d bytes", len(got))
		}
	}
}

func TestANameHasFewHeavyRequestsInFlight(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	s := sessionOf(t, cell, gatewaytest.User)
	deep := deepDirectory(t, s)
	sent := make(chan struct{}, 1000)
	cell.Decide(func(_ int, calls []meta.Call) (fate gatewaytest.Fate) {
		for _, call := range calls {
			if call.Flags&meta.Heavy != 0 {
				sent <- struct{}{}
				fate = gatewaytest.Unanswered
			}
		}
		return fate
	})
	for i := range 50 {
		// Some are heavy when they come, and the others only prove to be.
		s.Go(&meta.Request{Op: meta.OpMkdir, At: deep, Path: fmt.Sprint(i), Flags: meta.Heavy * meta.Flags(i%2)}, func(*meta.Reply, error) {})
	}
	<-sent
	// These follow the fifty through the gateway, and are not held up by them.
	for range 3 {
		must(s.Do(t.Context(), &meta.Request{Op: meta.OpStat}))
	}
	if inFlight := 1 + len(sent); inFlight != 2 {
		t.Errorf("%d heavy requests were sent before any was answered", inFlight)
	}
}

// deposit makes a user's file with a short backlink, which only an administrator can.
func deposit(t *testing.T, admin *client.Session, at uint64, path string, prefix uint8) uint64 {
	create := &meta.Request{Op: meta.OpCreate, At: at, Path: path, Prefix: prefix, As: &gatewaytest.User.User}
	return must(admin.Do(t.Context(), create)).Attr.Inode
}

func TestAUsersPrefixIsDropped(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	admin := sessionOf(t, cell, gatewaytest.Admin)
	for want, s := range map[string]*client.Session{"ad/": admin, "user": sessionOf(t, cell, gatewaytest.User)} {
		name := strings.Replace(want, "/", "min", 1)
		file := must(s.Do(t.Context(), &meta.Request{Op: meta.OpCreate, Path: name, Prefix: 2})).Attr.Inode
		if places := must(admin.Do(t.Context(), &meta.Request{Op: meta.OpPlaces, At: file})).Places; places[0].Name != want {
			t.Errorf("the backlink of %s holds %q", name, places[0].Name)
		}
	}
}

func TestAFileWithAShortBacklinkIsFoundByItsNumber(t *testing.T) {
	ctx := t.Context()
	cell := gatewaytest.Start(t, 1)
	s := sessionOf(t, cell, gatewaytest.User)
	admin := sessionOf(t, cell, gatewaytest.Admin)
	// The second directory makes the search's own listings heavy.
	for _, dir := range []uint64{must(s.Mkdir(ctx, "/unlistable", 0o300)).Inode, deepDirectory(t, s)} {
		var last uint64
		for i := range 200 {
			last = deposit(t, admin, dir, fmt.Sprintf("same%03d", i), 4)
		}
		attr := must(s.Do(ctx, &meta.Request{Op: meta.OpSetAttr, At: last, Set: meta.SetMode, Mode: 0o640})).Attr
		if attr.Inode != last || attr.Parent != dir || attr.Mode != 0o640 {
			t.Errorf("changed %+v", attr)
		}
	}
}

func TestASearchThatIsRefusedRefusesItsRequest(t *testing.T) {
	ctx := t.Context()
	cell := gatewaytest.Start(t, 1)
	s := sessionOf(t, cell, gatewaytest.User)
	file := deposit(t, sessionOf(t, cell, gatewaytest.Admin), 0, "/long name", 2)
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Op == meta.OpList {
			return gatewaytest.Overloaded
		}
		return gatewaytest.Answered
	})
	_, err := s.Do(ctx, &meta.Request{Op: meta.OpSetAttr, At: file, Set: meta.SetMode, Mode: 0o640})
	if !errors.Is(err, meta.Overloaded) {
		t.Errorf("got %v", err)
	}
}

func TestAmongManyLinksTheCallersOwnIsFound(t *testing.T) {
	ctx := t.Context()
	cell := gatewaytest.Start(t, 1)
	root, user := sessionOf(t, cell, gatewaytest.Admin), sessionOf(t, cell, gatewaytest.User)
	file := must(root.Create(ctx, "/f", 0o644, client.Content{})).Inode
	for dir := range meta.MaxPlaces + 5 {
		must(root.Mkdir(ctx, fmt.Sprint("/closed", dir), 0o700))
		must(root.Link(ctx, "/f", fmt.Sprintf("/closed%d/f", dir)))
	}
	for link := range 2 * meta.MaxPlaces {
		must(root.Link(ctx, "/f", fmt.Sprint("/closed0/", link)))
	}
	open := must(root.Mkdir(ctx, "/open", 0o755)).Inode
	must(root.Do(ctx, &meta.Request{Op: meta.OpRename, Path: "/f", ToPath: "/open/f"}))
	stat := &meta.Request{Op: meta.OpStat, At: file}
	if attr := must(user.Do(ctx, stat)).Attr; attr.Parent != open {
		t.Errorf("found %+v", attr)
	}
	must(root.Chmod(ctx, "/open", 0o700))
	if _, err := user.Do(ctx, stat); err != meta.AccessDenied {
		t.Errorf("with every link closed to the caller: %v", err)
	}
}

func TestAFileThatMovesOrGoesDuringASearchIsAnsweredTruly(t *testing.T) {
	for want, change := range map[error]meta.Request{
		nil:           {Op: meta.OpRename, Path: "/long name", ToPath: "/another"},
		meta.NotFound: {Op: meta.OpUnlink, Path: "/long name"},
	} {
		for _, before := range []meta.Op{meta.OpPlaces, meta.OpList} {
			cell := gatewaytest.Start(t, 1)
			s := sessionOf(t, cell, gatewaytest.User)
			file := deposit(t, sessionOf(t, cell, gatewaytest.Admin), 0, "/long name", 2)
			var once sync.Once
			cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
				if calls[0].Op == before {
					once.Do(func() { cell.Interpose(meta.Call{Caller: gatewaytest.User, Request: change}) })
				}
				return gatewaytest.Answered
			})
			_, err := s.Do(t.Context(), &meta.Request{Op: meta.OpStat, At: file})
			if err != want {
				t.Errorf("%v before %v: got %v, want %v", change.Op, before, err, want)
			}
		}
	}
}
