package test

import (
	"crypto/tls"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
	"ledgerline/internal/tools/deploy"
)

// cert runs a command that may refuse, and returns all that it printed.
func (r *rig) cert(dir string, args ...string) (printed string, ok bool) {
	args = append(append([]string{"cert"}, args...), "--dir", dir)
	output, err := exec.CommandContext(r.patiently(), filepath.Join(programs, "ledgerline"), args...).CombinedOutput()
	return string(output), err == nil
}

// step orders a step of a rotation, and waits until every node has restarted for it with its data.
func (r *rig) step(dir string, args ...string) {
	r.Helper()
	before := r.awaitWhole()
	if printed, ok := r.cert(dir, args...); !ok {
		r.Fatal(printed)
	}
	r.awaitRestarts(before)
}

func (r *rig) awaitRestarts(before cell.Status) {
	r.Helper()
	restarted := func(s cell.Status) (count int) {
		for _, old := range before.Nodes {
			if n := s.Node(old.ID); n.PID != old.PID && n.PID != 0 && !n.Outdated {
				count++
			}
		}
		return count
	}
	for i := range before.Nodes {
		r.await("one more node to restart", func(s cell.Status) bool { return restarted(s) > i })
	}
	for _, n := range r.awaitWhole().Nodes {
		if n.Incarnation != before.Node(n.ID).Incarnation {
			r.Errorf("%s lost its data", n.ID)
		}
	}
	r.serve()
}

// takesKey reports whether a node's handshake accepts a key, which the node shows by
// telling its version. The thief tells none, and so takes no link from the true holder.
func (r *rig) takesKey(address string, stolen *pki.Credentials) bool {
	config := stolen.NodeConfig("", nil)
	config.VerifyConnection = nil // a thief is not choosy
	conn, err := tls.Dial("tcp", address, config)
	r.must(err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	_, err = io.ReadFull(conn, make([]byte, 4))
	if err != nil && !strings.Contains(err.Error(), "bad certificate") {
		r.Fatalf("%s hung up for another reason than the key: %v", address, err)
	}
	return err == nil
}

// expectKeys tries each stolen key at every node that its true holder dials.
func (r *rig) expectKeys(layout *cluster.Layout, accepted bool, stolen ...*pki.Credentials) {
	r.Helper()
	for _, key := range stolen {
		holder, err := pki.NodeOf(key.Certificate)
		r.must(err)
		for _, n := range layout.Cells[0].Nodes {
			dials := n.Kind == node.Monitor || holder.Kind == string(node.Executor)
			if dials && n.ID != holder.ID && r.takesKey(n.Links, key) != accepted {
				r.Errorf("%s, shown the old key of %s: accepted should be %v", n.ID, holder.ID, accepted)
			}
		}
	}
}

func (r *rig) expectProgress(dir, wanted string) {
	r.Helper()
	// The command may ask a gateway that has yet to hear of the last restart.
	r.await("the rotation to say: "+wanted, func(cell.Status) bool {
		printed, _ := r.cert(dir, "progress")
		return strings.Contains(printed, wanted)
	})
}

func TestTheAuthorityIsReplacedUnderLoad(t *testing.T) {
	r := start(t, setup{up: []string{"--standbys", "3"}})
	dir := r.inCell()
	liar := r.awaitEjection(r.inject(cell.Of(fault.LieChanges, workload.Active)), "wrong").Node
	r.await(liar+" to be rebuilt", func(s cell.Status) bool { return s.Whole() && s.Node(liar).Incarnation > 1 })
	layout, err := cluster.Read(r.inCell("cluster.toml"))
	r.must(err)
	name := layout.Cells[0].Name
	old, err := pki.ReadAuthority(r.inCell("keys", "authority.pem"))
	r.must(err)
	// A thief of the authority can make a key of any series, and endorse a successor of their own.
	usurper, err := old.RotateAuthority()
	r.must(err)
	warden, err := usurper.IssueNode(layout.Machines[0].Identity(name))
	r.must(err)
	stolen := []*pki.Credentials{warden}
	for _, id := range []string{"m3", "g1", "e6"} {
		stolen = append(stolen, r.credentials(r.inCell("keys", name, id+".pem")))
	}
	oldAdmin := r.credentials(r.config.Authority, r.config.Certificate, r.config.Key)
	ada, _ := r.issue("ada", "1h")
	session, err := r.dial(ada).OpenSession(r.patiently(), time.Minute)
	r.must(err)

	r.step(dir, "rotate", "--authority")
	r.expectKeys(layout, true, stolen...)
	r.enterEveryGateway(oldAdmin)
	_, err = session.Nonce(r.patiently())
	r.must(err)
	r.expectProgress(dir, `need "cert issue" again: ada`)
	if printed, ok := r.cert(dir, "retire"); ok {
		t.Fatalf("a client was cut off: %s", printed)
	}
	r.issue("ada", "1h")

	r.step(dir, "retire")
	r.expectProgress(dir, "no rotation is under way")
	r.expectKeys(layout, false, stolen...)
	r.expectBarred("the old authority's administrator", oldAdmin)
	_, err = session.Nonce(r.patiently())
	r.must(err)
	saved := filepath.Join(t.TempDir(), "status.json")
	r.must(os.WriteFile(saved, []byte(r.ledgerline("status", "--json")), 0o600))
	if verdicts := r.ledgerline("evidence", saved, "--authority", r.config.Authority); !strings.Contains(verdicts, "wrong: proven: ") {
		t.Error(verdicts)
	}
	r.expectNoErrors()
	r.expectEjectedOnly(liar)
}

func TestADeploymentsKeysAreRotatedUnderLoad(t *testing.T) {
	f := startFleet(t, "standbys = 3", "a", "b", "c")
	f.load()
	dir := f.path("deployment")
	layout, err := deploy.Folder(dir).Layout()
	f.must(err)
	name := layout.Cells[0].Name
	old, err := orders.Read(deploy.Folder(dir).Machine("a"))
	f.must(err)
	// A thief of a deputy can claim any series for the keys that they make, and copy the running warden's mark.
	mark := pki.MarkOf(f.credentials(f.path("data", "a", "keys", name, "m1.pem")).Certificate)
	warden, err := old.Deputy.RotateKeys().Marking(mark).IssueNode(old.Machine.Identity(name))
	f.must(err)
	stolen := []*pki.Credentials{warden}
	for _, id := range []string{"m3", "g1", "e6"} {
		stolen = append(stolen, f.credentials(f.path("data", f.placed(id), "keys", name, id+".pem")))
	}

	before := f.awaitSeatsApart()
	if printed, ok := f.cert(dir, "rotate"); !ok {
		t.Fatal(printed)
	}
	// The turns take at least a second each.
	if printed, ok := f.cert(dir, "retire"); ok || !strings.Contains(printed, "still have old keys") {
		t.Fatalf("nodes were cut off: %s", printed)
	}
	f.awaitRestarts(before)
	f.expectKeys(layout, true, stolen...)
	f.expectProgress(dir, "every key is new")

	f.step(dir, "retire")
	f.expectProgress(dir, "no rotation is under way")
	f.expectKeys(layout, false, stolen...)
	f.expectNoErrors()
	f.expectEjectedOnly()
}
