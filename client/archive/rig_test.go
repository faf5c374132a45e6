package archive

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestMain(m *testing.M) {
	syscall.Umask(0o022) // a temporary folder that its group may write is refused as a store
	m.Run()
}

func must[T any](value T, err error) T { return gatewaytest.Must(value, err) }

// rig is a pretend cell with a store, and a local folder. It is its jobs' Observer.
type rig struct {
	*testing.T
	cell       *gatewaytest.Cell
	client     *client.Client
	session    *client.Session
	store      *blob.Store
	where, dir string

	mu       sync.Mutex
	failures map[string]error
	warnings map[string]error
}

func newRig(t *testing.T) *rig { return newRigOn(t, gatewaytest.Start(t, 1)) }

func newRigOn(t *testing.T, cell *gatewaytest.Cell) *rig {
	r := &rig{T: t, cell: cell, where: t.TempDir(), dir: t.TempDir(), failures: map[string]error{}, warnings: map[string]error{}}
	t.Cleanup(func() { r.shell("chmod -R u+rwx .") })
	r.dial(gatewaytest.Admin)
	must(0, blob.Assign(t.Context(), r.client, r.where, blob.RequireContents))
	r.become(gatewaytest.Admin)
	return r
}

func (r *rig) dial(caller meta.Caller) {
	r.client = must(client.Dial(r.Context(), must(client.LoadConfig(r.cell.Config(caller))), client.Options{Patience: time.Minute}))
	r.Cleanup(r.client.Close)
	r.session = must(r.client.OpenSession(r.Context(), time.Hour))
}

func (r *rig) become(caller meta.Caller) {
	r.dial(caller)
	r.store = must(blob.Open(r.Context(), r.client, ""))
}

func (r *rig) Add(uint64)      {}
func (r *rig) AddBytes(uint64) {}

func (r *rig) Fail(failure error) error {
	named, _ := errors.AsType[*walk.Error](failure)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures[strings.TrimPrefix(named.Entry.Path(), r.dir+"/")] = named.Err
	return nil
}

// Warn keeps a warning that names no path under the empty one.
func (r *rig) Warn(doubt error) {
	path := ""
	if named, ok := errors.AsType[*walk.Error](doubt); ok {
		path = named.Entry.Path()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.warnings[path] = doubt
}

// failed demands exactly those failures since it was last called.
func (r *rig) failed(want map[string]error) {
	r.Helper()
	r.expectErrors("failure", r.failures, want)
}

// warned is failed for warnings.
func (r *rig) warned(want map[string]error) {
	r.Helper()
	r.expectErrors("warning", r.warnings, want)
}

func (r *rig) expectErrors(kind string, got, want map[string]error) {
	r.Helper()
	for path, err := range got {
		if !errors.Is(err, want[path]) {
			r.Errorf("%q has the %s %v, want %v", path, kind, err, want[path])
		}
	}
	for path, err := range want {
		if got[path] == nil {
			r.Errorf("%q lacks the %s %v", path, kind, err)
		}
	}
	clear(got)
}

// local keeps a slash at the end.
func (r *rig) local(name string) string { return r.dir + "/" + name }

func (r *rig) shell(script string) string {
	r.Helper()
	cmd := exec.Command("bash", "-euc", script)
	cmd.Dir, cmd.Env = r.dir, append(os.Environ(), "LC_ALL=C.UTF-8")
	out, err := cmd.CombinedOutput()
	if err != nil {
		r.Fatalf("%s: %v: %s", script, err, out)
	}
	return string(out)
}

func (r *rig) put(local, remote string) Totals {
	return must(Put(r.Context(), &Deposit{Session: r.session, Store: r.store}, r.local(local), remote, r))
}

func (r *rig) get(remote, local string) Totals {
	return must(Get(r.Context(), &Retrieval{Client: r.client, Store: r.store}, remote, r.local(local), r))
}

// find takes the conditions of the command, as names and texts in turn.
func (r *rig) find(top string, query Query, conditions ...string) (paths []string) {
	for pair := range slices.Chunk(conditions, 2) {
		i := slices.IndexFunc(Conditions, func(c Condition) bool { return c.Name == pair[0] })
		must(0, Conditions[i].Add(&query, pair[1]))
	}
	must(0, Find(r.Context(), r.client, top, &query, r, func(m Match) error {
		paths = append(paths, m.Path())
		return nil
	}))
	return paths
}

func (r *rig) equal(what string, got, want any) {
	r.Helper()
	if fmt.Sprintf("%#v", got) != fmt.Sprintf("%#v", want) {
		r.Errorf("%s: got\n%q\nwant\n%q", what, got, want)
	}
}

// sameTrees compares two local ones by GNU's tools.
func (r *rig) sameTrees(a, b string) {
	r.Helper()
	const describe = `cd %s; find . -printf '%%p %%y %%m %%U:%%G %%n %%T@ %%l\n' | sort; find . -type f -print0 | sort -z | xargs -0 sha256sum`
	r.equal(b, r.shell(fmt.Sprintf(describe, b)), r.shell(fmt.Sprintf(describe, a)))
}

// sample makes the local tree t, with awkward names and every kind of entry that a user can make.
const sample = `mkdir -p t/a/b/c t/empty t/.hidden t/shut; cd t
	echo one > a/one.txt; echo two > 'a/b/Two words.TXT'; : > a/none; echo dot > .hidden/.dot; echo in > shut/in
	head -c 1500000 /dev/urandom > a/b/c/large; head -c 102400 /dev/urandom > a/exact; head -c 102401 /dev/urandom > a/over
	echo end | dd of=sparse bs=1 seek=700000 status=none; truncate -s 1200000 sparse
	for name in $'new\nline' 'back\slash' '[x]' '-' '100%25' $'caf\xc3\xa9' '=1+1' 'x;=2'; do echo "$name" > "./$name"; done
	ln a/one.txt a/b/linked; ln a/one.txt third; ln -s a/one.txt near; ln -s /etc/passwd far; ln -s nowhere dangling; mkfifo pipe
	chmod 640 a/one.txt; chmod 444 a/exact; chmod 2755 a/b; chmod 4755 a/over; chmod 555 shut
	touch -d '1962-03-04 05:06:07.123456789 UTC' a/none a/b; touch -h -d '2001-01-01 UTC' near`
