package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// oldEntry is what a cluster of the first specification said of one name (testdata/old-backups/fill.go).
type oldEntry struct {
	Path     []byte
	Attr     meta.Attr
	Xattrs   map[string][]byte
	Contents string
}

// upgraded is a cluster that was imported from the backup of an old release.
type upgraded struct {
	*rig
	entries []oldEntry
	session *client.Session
	store   *blob.Store
}

// Each backup was made by the programs of an old commit. That of rules 3 has two cells.
func TestBackupsOfTheFirstSpecificationAreImported(t *testing.T) {
	t.Parallel()
	for name, machines := range map[string]int{"rules-1": 0, "rules-2": 3, "rules-3": 0} {
		t.Run(name, func(t *testing.T) {
			u := upgradeFrom(t, name, machines)
			for _, e := range u.entries {
				u.expectEntry(e)
			}
			u.expectProtected()
			u.expectContentsGuarded()
			u.expectDeepFileBack()
			u.mustCommand("fsck")
			u.expectEjectedOnly()
		})
	}
}

// unpackOld returns the folder that holds an archive's files.
func unpackOld(t *testing.T, name string) (u *upgraded, old string) {
	u = &upgraded{rig: prepare(t)}
	old = t.TempDir()
	u.must(exec.Command("tar", "-xzf", filepath.Join("testdata", "old-backups", name+".tgz"), "-C", old).Run())
	described, err := os.ReadFile(filepath.Join(old, "entries.json"))
	u.must(err)
	for line := range bytes.Lines(described) {
		var e oldEntry
		u.must(json.Unmarshal(line, &e))
		u.entries = append(u.entries, e)
	}
	return u, old
}

func upgradeFrom(t *testing.T, name string, machines int) *upgraded {
	u, old := unpackOld(t, name)
	file := filepath.Join(old, "backup.llb")
	printed := u.offline("fsck", file)
	for _, warning := range []string{"1 directories lose their watches", ", /a/watched\n", ", /b/defaults/inherited\n", ", /b/defaults/unsealed\n", "46 directories are 256 or more deep", ", /a/deep" + strings.Repeat("/d", 254) + "\n"} {
		if !strings.Contains(printed, warning) {
			t.Errorf("the check of the backup did not say %q:\n%s", warning, printed)
		}
	}
	options := cell.Options{Dir: t.TempDir(), Machines: machines, Backup: file}
	if machines == 0 {
		u.offline("import", file, "--dir", filepath.Join(options.Dir, "cell"), "--standbys", "1")
		options.Backup = "" // or the lab would import it again
	}
	u.boot(options)
	u.takeContents(old)
	return u
}

func (u *upgraded) takeContents(old string) {
	u.mustCommand("store", "set", filepath.Join(old, "contents"))
	var err error
	u.store, err = blob.Open(u.patiently(), u.client, "")
	u.must(err)
	u.session, err = u.client.OpenSession(u.patiently(), time.Hour)
	u.must(err)
}

// offline runs a command that needs no cell.
func (r *rig) offline(args ...string) string {
	r.Helper()
	printed, err := exec.CommandContext(r.patiently(), filepath.Join(programs, "ledgerline"), args...).CombinedOutput()
	if err != nil {
		r.Fatalf("ledgerline %s: %v\n%s", args[0], err, printed)
	}
	return string(printed)
}

func (u *upgraded) entry(path string) oldEntry {
	for _, e := range u.entries {
		if string(e.Path) == path {
			return e
		}
	}
	u.Fatalf("the old cluster had no %s", path)
	return oldEntry{}
}

func (u *upgraded) expectEntry(e oldEntry) {
	ctx := u.patiently()
	path := string(e.Path)
	got, err := u.client.Lstat(ctx, path)
	if strings.Count(path, "/") >= meta.MaxSteps {
		if err != meta.Loop {
			u.Errorf("inode %d is too deep to be reached, but gave %v", e.Attr.Inode, err)
		}
		return
	}
	u.must(err)
	want := e.Attr
	want.Watched = false
	if want.Type != meta.TypeDirectory {
		// The old cluster gave a parent that it remembered, and this one gives the one by which the request came.
		parent, err := u.client.Lstat(ctx, filepath.Dir(path))
		u.must(err)
		want.Parent = parent.Inode
	}
	if fmt.Sprint(*got) != fmt.Sprint(want) {
		u.Errorf("%.60q is now\n%+v, and was\n%+v", path, *got, want)
	}
	byNumber := u.do(meta.Request{Op: meta.OpListXattr, At: want.Inode})
	xattrs := map[string][]byte{}
	for _, name := range byNumber.Names {
		xattrs[name] = []byte(u.do(meta.Request{Op: meta.OpGetXattr, Path: path, Name: name}).Value)
	}
	if !maps.EqualFunc(xattrs, e.Xattrs, bytes.Equal) {
		u.Errorf("the xattrs of %.60q have changed", path)
	}
	if e.Contents != "" {
		u.expectContents(u.store, got, e.Contents)
	}
}

func (r *rig) expectContents(store *blob.Store, file *meta.Attr, want string) {
	r.Helper()
	fetched, err := store.Fetch(r.patiently(), file)
	r.must(err)
	defer fetched.Close()
	got, err := io.ReadAll(fetched)
	if string(got) != want {
		r.Errorf("inode %d holds %q (%v); want %q", file.Inode, got, err, want)
	}
}

func (u *upgraded) expectProtected() {
	ctx := u.patiently()
	refused := func(what string, err error) {
		if !errors.Is(err, meta.Retained) {
			u.Errorf("%s: %v", what, err)
		}
	}
	for _, path := range []string{"a/locked/compliance", "a/links/compliance", "a/locked/governance", "a/locked/held", "b/defaults/sealed"} {
		refused("removing "+path, u.session.Unlink(ctx, path))
		refused("renaming "+path, u.session.Rename(ctx, path, path+"-moved", 0))
		_, err := u.session.SetContent(ctx, path, client.Content{})
		refused("emptying "+path, err)
	}
	for _, path := range []string{"a/locked/held-directory", "a/locked/retained-directory"} {
		refused("removing "+path, u.session.Rmdir(ctx, path))
	}
	// A default no longer locks anything, so nothing is deposited beneath it until it is cleared.
	content := client.Content{Size: 1, Digest: meta.Digest{1}}
	_, err := u.session.SetContent(ctx, "b/defaults/unsealed", content)
	refused("filling a file that has a default", err)
	_, err = u.session.Create(ctx, "b/defaults/inherited/new", 0o644, content)
	refused("making a file beneath a default", err)
	u.mustCommand("retain", "-r", "--default", "0", "--mode", "none", "/b/defaults")
	_, err = u.session.SetContent(ctx, "b/defaults/unsealed", content)
	u.must(err)
	_, err = u.session.Create(ctx, "b/defaults/inherited/new", 0o644, content)
	u.must(err)
	_, err = u.session.Acquire(ctx, "a/plain", meta.Exclusive, time.Minute)
	u.must(err)
}

// The blobs bear the old cluster's name, and must be neither collected nor lent.
func (u *upgraded) expectContentsGuarded() {
	ctx := u.patiently()
	plain := u.entry("a/plain")
	_, err := u.session.Create(ctx, "a/thief", 0o644, client.Content{Size: plain.Attr.Size, Digest: plain.Attr.Digest, Locator: plain.Attr.Locator})
	if err != meta.Invalid {
		u.Errorf("giving a file's locator to another: %v", err)
	}
	thief := plain.Attr // as an older gateway let her make it
	thief.Inode++
	_, err = u.store.Fetch(ctx, &thief)
	if err == nil {
		u.Error("a file's contents were read by giving its locator to another")
	}
	u.mustCommand("collect")
	u.expectContents(u.store, &plain.Attr, plain.Contents)
}

func (u *upgraded) expectDeepFileBack() {
	ctx := u.patiently()
	e := u.entry("a/deep" + strings.Repeat("/d", 299) + "/file")
	u.must(u.session.Rename(ctx, "a/deep"+strings.Repeat("/d", 150), "a/raised", 0))
	e.Path = []byte("a/raised" + strings.Repeat("/d", 149) + "/file")
	u.expectEntry(e)
	err := u.session.Unlink(ctx, string(e.Path))
	if err != meta.Retained {
		u.Errorf("removing a held file that was too deep: %v", err)
	}
}
