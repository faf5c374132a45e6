package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func must[T any](value T, err error) T { return gatewaytest.Must(value, err) }

// testHardLinks has one user carry a link to another's file off into a closed
// directory, on the real cell in dir. The owner must still reach the file and hear of it.
func testHardLinks(t *testing.T, dir string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	aliceConfig := issueUser(t, dir, "alice", "1000")
	alice, owner := openSessionWith(t, aliceConfig)
	bob, thief := openSessionWith(t, issueUser(t, dir, "bob", "1001"))
	must(owner.Mkdir(ctx, "/home", 0o755))
	must(owner.Mkdir(ctx, "/drop", 0o777))
	must(thief.Mkdir(ctx, "/den", 0o700))
	file := must(owner.Create(ctx, "/home/f", 0o666, client.Content{})).Inode
	must(owner.Link(ctx, "/home/f", "/drop/f"))
	handle := must(owner.Open(ctx, "/home/f", meta.Write))
	cursor := must(owner.Do(ctx, &meta.Request{Op: meta.OpWatch, Path: "/home"})).Cursor

	if _, err := thief.Link(ctx, "/home/f", "/den/own"); err != meta.NotPermitted {
		t.Errorf("linking another's file: %v", err)
	}
	must(thief.Do(ctx, &meta.Request{Op: meta.OpRename, Path: "/drop/f", ToPath: "/den/f"}))
	if _, err := alice.Do(ctx, &meta.Request{Op: meta.OpStat, At: file}); err != nil {
		t.Errorf("the owner's Stat by number: %v", err)
	}
	must(owner.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Handle: handle.ID, Set: meta.SetSize}))
	must(thief.SetContent(ctx, "/den/f", client.Content{}))
	if events := awaitEvents(t, owner, "/home", cursor, 2); len(events) != 2 {
		t.Errorf("after a write by each user, the owner's feed holds %+v", events)
	}

	// The owner's first name goes, and with it the first directory.
	kept := must(owner.Create(ctx, "/home/g", 0o644, client.Content{})).Inode
	must(owner.Link(ctx, "/home/g", "/drop/g"))
	must(owner.Do(ctx, &meta.Request{Op: meta.OpUnlink, Path: "/home/f"}))
	must(owner.Do(ctx, &meta.Request{Op: meta.OpUnlink, Path: "/home/g"}))
	must(owner.Do(ctx, &meta.Request{Op: meta.OpRmdir, Path: "/home"}))
	if _, err := bob.Do(ctx, &meta.Request{Op: meta.OpStat, At: kept}); err != nil {
		t.Errorf("Stat by number of a link whose first directory is gone: %v", err)
	}
	if _, err := alice.Do(ctx, &meta.Request{Op: meta.OpStat, At: file}); err != meta.AccessDenied {
		t.Errorf("Stat by number of a file whose only link is in a closed directory: %v", err)
	}
	testEveryLinkCounts(t, alice, owner)
	if printed, err := exec.Command("ledgerline", "fsck").CombinedOutput(); err != nil || strings.Contains(string(printed), "not listed") {
		t.Errorf("fsck: %v: %s", err, printed)
	}

	t.Run("mounted", func(t *testing.T) {
		t.Setenv(storeVariable, filepath.Join(dir, "contents"))
		t.Setenv("HERE", startMount(t))
		t.Setenv(configVariable, aliceConfig)
		t.Setenv("THERE", startMount(t))
		runScript(t, "links")
		t.Run("rotation", func(t *testing.T) { testRotation(t, owner, os.Getenv("THERE")) })
	})
}

// awaitEvents waits for at least so many, since a file's other links hear of a change a little later.
func awaitEvents(t *testing.T, owner *client.Session, dir string, cursor uint64, count int) (events []meta.Event) {
	gatewaytest.Eventually(t, "the feed of "+dir+" has its events", func() bool {
		events = must(owner.Do(t.Context(), &meta.Request{Op: meta.OpChanges, Path: dir, Cursor: cursor})).Events
		return len(events) >= count
	})
	return events
}

// testEveryLinkCounts keeps only the last of 40 links. A call by number or by handle must still find it.
func testEveryLinkCounts(t *testing.T, alice *client.Client, owner *client.Session) {
	const links = 40
	ctx := t.Context()
	name := func(i int) string { return fmt.Sprintf("/snapshot%d", i) }
	must(owner.Mkdir(ctx, name(1), 0o700))
	file := must(owner.Create(ctx, name(1)+"/f", 0o600, client.Content{})).Inode
	handle := must(owner.Open(ctx, name(1)+"/f", meta.Write))
	for i := 2; i <= links; i++ {
		must(owner.Mkdir(ctx, name(i), 0o700))
		must(owner.Link(ctx, name(i-1)+"/f", name(i)+"/f"))
	}
	for i := 1; i < links; i++ {
		must(owner.Do(ctx, &meta.Request{Op: meta.OpUnlink, Path: name(i) + "/f"}))
	}
	_, err := alice.Do(ctx, &meta.Request{Op: meta.OpStat, At: file})
	if err != nil {
		t.Errorf("Stat by number of a file's fortieth link: %v", err)
	}
	cursor := must(owner.Do(ctx, &meta.Request{Op: meta.OpWatch, Path: name(links)})).Cursor
	must(owner.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Handle: handle.ID, Set: meta.SetSize}))
	events := must(alice.Do(ctx, &meta.Request{Op: meta.OpChanges, Path: name(links), Cursor: cursor})).Events
	if len(events) != 1 {
		t.Errorf("after a write through a handle, the feed above the fortieth link holds %+v", events)
	}
}

// testRotation keeps the last 4 of 20 snapshots, and writes through one of them in the owner's mount.
// The write shows at once in every feed above a link, and once in each.
func testRotation(t *testing.T, owner *client.Session, mounted string) {
	ctx := t.Context()
	rotate := exec.Command("bash", "-ec", `mkdir -p rotation/s1; cd rotation; echo old >s1/f
		for i in {2..20}; do cp -al s1 s$i; done; rm -r s{1..16}`)
	rotate.Dir = mounted
	rotate.Stderr = os.Stderr
	must(rotate.Output())
	cursor := must(owner.Do(ctx, &meta.Request{Op: meta.OpWatch, Path: "/rotation"})).Cursor
	cursors := map[string]uint64{}
	for _, dir := range []string{"/rotation/s17", "/rotation/s18", "/rotation/s19"} {
		cursors[dir] = must(owner.Do(ctx, &meta.Request{Op: meta.OpWatch, Path: dir})).Cursor
	}
	file := must(os.OpenFile(filepath.Join(mounted, "rotation/s20/f"), os.O_WRONLY, 0))
	defer file.Close()
	must(file.WriteString("new"))
	err := file.Sync()
	events := must(owner.Do(ctx, &meta.Request{Op: meta.OpChanges, Path: "/rotation", Cursor: cursor})).Events
	if err != nil || len(events) != 1 || events[0].Path != "s20/f" {
		t.Errorf("after a save (%v), the owner's feed holds %+v", err, events)
	}
	for dir, cursor := range cursors {
		events = must(owner.Do(ctx, &meta.Request{Op: meta.OpChanges, Path: dir, Cursor: cursor})).Events
		if len(events) != 1 || events[0].Path != "f" {
			t.Errorf("after a save, the feed of %s holds %+v", dir, events)
		}
	}

	must(owner.Do(ctx, &meta.Request{Op: meta.OpUnlink, Path: "/rotation/s20/f"}))
	must(file.WriteString("er"))
	err = file.Close()
	if err != nil {
		t.Errorf("closing a file whose link is gone: %v", err)
	}
	text := must(os.ReadFile(filepath.Join(mounted, "rotation/s19/f")))
	if string(text) != "newer" {
		t.Errorf("another link holds %q", text)
	}
}

// issueUser returns the client.toml of a new ordinary user.
func issueUser(t *testing.T, dir, name, id string) string {
	out := filepath.Join(t.TempDir(), name)
	issue := exec.Command("ledgerline", "cert", "issue", name, "--dir", dir, "--out", out, "--uid", id, "--gid", id)
	issue.Stderr = os.Stderr
	must(issue.Output())
	return filepath.Join(out, "client.toml")
}

func openSessionWith(t *testing.T, config string) (*client.Client, *client.Session) {
	c := must(client.Dial(t.Context(), must(client.LoadConfig(config)), client.Options{}))
	t.Cleanup(c.Close)
	return c, must(c.OpenSession(t.Context(), time.Minute))
}
