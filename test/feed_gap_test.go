package test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// readFeedUntil reads until it meets the event of a name, or an error, or has waited three seconds.
func readFeedUntil(ctx context.Context, watcher *client.Watcher, until string) (paths []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	for {
		event, err := watcher.Next(ctx)
		if err != nil {
			return paths, err
		}
		if paths = append(paths, event.Path); event.Path == until {
			return paths, nil
		}
	}
}

// An administrator watches a user's directory. PROMISES.md: "The change feed loses and repeats
// nothing"; Watcher.Next "loses nothing". Each change must be shown, or else the gap must be.
func TestTheFeedHasNoSilentGap(t *testing.T) {
	t.Parallel()
	c := startIdleCluster(t)
	auditor, owner := c.dial(c.admin), c.join(c.load(c.issue("mallory", 1001)))
	watch := func(dir string) *client.Watcher {
		c.ok(owner.Mkdir(c.ctx, dir, 0o755))
		c.ok(owner.Create(c.ctx, dir+"/evidence", 0o644, client.Content{}))
		watcher, err := auditor.Watch(c.ctx, dir, 0)
		c.must(err)
		return watcher
	}

	t.Run("the owner stops the recording for a moment", func(t *testing.T) {
		watcher := watch("/a")
		var reading sync.WaitGroup
		var paths []string
		var err error
		reading.Go(func() { paths, err = readFeedUntil(c.ctx, watcher, "after") })
		time.Sleep(200 * time.Millisecond)
		var writing sync.WaitGroup
		for _, request := range []meta.Request{
			{Op: meta.OpUnwatch, Path: "/a"}, {Op: meta.OpUnlink, Path: "/a/evidence"}, {Op: meta.OpWatch, Path: "/a"}, {Op: meta.OpCreate, Path: "/a/after"},
		} {
			writing.Add(1)
			owner.Go(&request, func(*meta.Reply, error) { writing.Done() })
		}
		writing.Wait()
		reading.Wait()
		if _, gone := auditor.Stat(c.ctx, "/a/evidence"); errors.Is(gone, meta.NotFound) && err == nil && len(paths) == 1 {
			t.Errorf("/a/evidence was removed; a watcher that was reading throughout saw only %q, and no error", paths)
		}
	})
	t.Run("the change is 128 directories down", func(t *testing.T) {
		watcher, deep := watch("/b"), "/b"+strings.Repeat("/d", 128)
		c.ok(owner.MkdirAll(c.ctx, deep, 0o755))
		if _, err := owner.Create(c.ctx, deep+"/hidden", 0o644, client.Content{}); err != nil {
			return // a bound on the depth is a fix too
		}
		c.ok(owner.Create(c.ctx, "/b/after", 0o644, client.Content{}))
		if paths, err := readFeedUntil(c.ctx, watcher, "after"); err == nil && !strings.Contains(strings.Join(paths, " "), "hidden") {
			t.Errorf("a file was made beneath the directory; the watcher saw %d other events, and no error", len(paths))
		}
	})
	t.Run("the directory is removed", func(t *testing.T) {
		watcher := watch("/c")
		c.must(owner.Unlink(c.ctx, "/c/evidence"))
		if owner.Rmdir(c.ctx, "/c") != nil {
			return
		}
		if _, err := readFeedUntil(c.ctx, watcher, "evidence"); err != nil && !errors.Is(err, meta.CursorExpired) {
			t.Errorf("the removal of /c/evidence was recorded, but can never be read: %v", err)
		}
	})
}

// A feed keeps the groups that its reader had when it began, even if she watches again without them.
func TestAFeedHidesWhatItsReaderMayNoLongerList(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, smallCell...)
	ada := dialAs(t, c.issue("ada", "--uid", "1000", "--gid", "1000", "--groups", "50"), 0)
	ada.mkdir("home", 0o755)
	ada.do(meta.Request{Op: meta.OpWatch, Path: "home"})
	c.admin.mkdir("home/staff", 0o750)
	c.admin.do(meta.Request{Op: meta.OpSetAttr, Path: "home/staff", Set: meta.SetGID, GID: 50})

	ada.Close()
	ada = c.user("ada", 1000)
	cursor := ada.do(meta.Request{Op: meta.OpWatch, Path: "home"}).Cursor
	if _, err := ada.try(meta.Request{Op: meta.OpList, Path: "home/staff"}); !errors.Is(err, meta.AccessDenied) {
		t.Fatal("the test could not be set up: her listing gave ", err)
	}
	c.admin.do(fileRequest("home/staff/secret", 1))
	for _, event := range ada.do(meta.Request{Op: meta.OpChanges, Path: "home", Cursor: cursor}).Events {
		t.Errorf("her feed shows %s, in a directory that she may not list", event.Path)
	}
}
