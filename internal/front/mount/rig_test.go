package mount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/meta"
)

// rig is a pretend cell with a store, and an administrator's client beside the mounts.
type rig struct {
	*testing.T
	cell     *gatewaytest.Cell
	storeDir string
	store    *blob.Store
	client   *client.Client
	session  *client.Session
	// intercept is for the mounts that are started after it is set.
	intercept func(fuse.RawFileSystem) fuse.RawFileSystem
	// guest, readOnly and sync are for the same mounts.
	guest    *meta.User
	readOnly bool
	sync     bool
}

func must[T any](value T, err error) T { return gatewaytest.Must(value, err) }

func newRig(t *testing.T) *rig { return newRigUnder(t, meta.NewestRules) }

func newRigUnder(t *testing.T, rules meta.Rules) *rig {
	r := &rig{T: t, cell: gatewaytest.StartUnder(t, 1, rules), storeDir: t.TempDir()}
	r.client = r.dial(gatewaytest.Admin)
	r.session = must(r.client.OpenSession(t.Context(), time.Minute))
	r.ok(blob.Assign(t.Context(), r.client, r.storeDir, blob.RequireContents))
	r.store = must(blob.Open(t.Context(), r.client, ""))
	return r
}

func (r *rig) dial(caller meta.Caller) *client.Client {
	c := must(client.Dial(r.Context(), must(client.LoadConfig(r.cell.Config(caller))), client.Options{Patience: Patience}))
	r.Cleanup(c.Close)
	return c
}

func (r *rig) mount() *Mount { return r.mountAs(gatewaytest.Admin, 0) }

func (r *rig) mountAs(caller meta.Caller, cache time.Duration) *Mount {
	return r.mountWith(r.dial(caller), cache)
}

func (r *rig) mountWith(c *client.Client, cache time.Duration) *Mount {
	m := must(Start(r.Context(), mounttest.Dir(r.T), c, r.store, Options{Cache: cache, intercept: r.intercept, guest: r.guest, ReadOnly: r.readOnly, Sync: r.sync, Log: slog.New(slog.NewTextHandler(r.Output(), nil))}))
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- m.Run(ctx) }()
	r.Cleanup(func() {
		stop()
		if err := <-ended; err != nil {
			r.Error(err)
		}
	})
	return m
}

func (m *Mount) path(name string) string { return filepath.Join(m.dir, name) }

func (m *Mount) write(name, text string) error {
	return os.WriteFile(m.path(name), []byte(text), 0o644)
}

func (r *rig) want(err, want error) {
	r.Helper()
	if !errors.Is(err, want) {
		r.Fatalf("got %v, want %v", err, want)
	}
}

func (r *rig) ok(err error) {
	r.Helper()
	r.want(err, nil)
}

func (r *rig) holds(path, want string) {
	r.Helper()
	if text, err := os.ReadFile(path); err != nil || string(text) != want {
		r.Fatalf("%s holds %q, %v; want %q", path, text, err, want)
	}
}

func (r *rig) collect() int {
	must(0, r.client.EmptyTrash(r.Context()))
	return must(r.store.Collect(r.Context(), r.client, false)).Unreferenced
}

// shell runs a script in the mount as a user who is also in group 500, and
// checks that what it prints ends as wanted.
func (r *rig) shell(m *Mount, uid uint32, script, want string) {
	r.Helper()
	mounttest.NeedRoot(r.T, "to act as another user")
	cmd := exec.Command("bash", "-c", "cd "+m.dir+" && umask 022 && { "+script+"; }")
	cmd.Env = append(os.Environ(), "LC_ALL=C")
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid, Groups: []uint32{500}}}
	printed, err := cmd.CombinedOutput()
	if got := strings.TrimSpace(string(printed)); !strings.HasSuffix(got, want) || want == "" && (got != "" || err != nil) {
		r.Fatalf("as %d: %s\nprinted %q (%v), want %q", uid, script, got, err, want)
	}
}

func underEachRules(t *testing.T, test func(*testing.T, *rig)) {
	for rules := meta.OldestRules; rules <= meta.NewestRules; rules++ {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { test(t, newRigUnder(t, rules)) })
	}
}
