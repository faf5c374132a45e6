package test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/link"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

// inCell is a path in the folder of `up`.
func (r *rig) inCell(names ...string) string {
	return filepath.Join(filepath.Dir(r.Config()), filepath.Join(names...))
}

func (r *rig) ledgerline(args ...string) string {
	r.Helper()
	command := exec.CommandContext(r.patiently(), filepath.Join(programs, "ledgerline"), append(args, "--config", r.Config())...)
	command.Stderr = r.Output()
	printed, err := command.Output()
	r.must(err)
	return string(printed)
}

// issue makes or renews a client's folder. Every such client is the same user, under a name of its own.
func (r *rig) issue(name, validFor string) (config *client.Config, serial string) {
	dir := r.inCell("clients", name)
	printed := r.ledgerline("cert", "issue", name, "--dir", r.inCell(), "--out", dir, "--uid", "1000", "--gid", "1000", "--valid-for", validFor)
	config, err := client.LoadConfig(filepath.Join(dir, "client.toml"))
	r.must(err)
	return config, strings.Fields(printed)[0]
}

func (r *rig) dial(config *client.Config) *client.Client {
	c, err := client.Dial(r.patiently(), config, client.Options{})
	r.must(err)
	r.Cleanup(c.Close)
	return c
}

func (r *rig) credentials(paths ...string) *pki.Credentials {
	credentials, err := pki.ReadCredentials(paths...)
	r.must(err)
	return credentials
}

// knock returns a connection if a node lets it in, which the node shows by speaking first.
func (r *rig) knock(address string, config *tls.Config, greeting []byte) *tls.Conn {
	conn, err := tls.Dial("tcp", address, config)
	if err != nil {
		return nil
	}
	r.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	conn.Write(greeting)
	// A link's first four bytes are its version, which it tells even a key that it then refuses.
	if _, err := io.ReadFull(conn, make([]byte, 5)); err != nil {
		return nil
	}
	return conn
}

// knockAsClient makes a connection that a gateway would keep for longer than the test.
func (r *rig) knockAsClient(gateway string, credentials *pki.Credentials) *tls.Conn {
	config := credentials.ClientConfig(r.config.Cells[0].Name)
	config.NextProtos, config.GetClientCertificate = []string{"h2"}, nil
	const prefaceAndSettings = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	return r.knock(gateway, config, []byte(prefaceAndSettings))
}

// enterEveryGateway returns a function that waits until each has hung up.
func (r *rig) enterEveryGateway(credentials *pki.Credentials) (awaitClosed func()) {
	var conns []*tls.Conn
	for _, gateway := range r.config.Cells[0].Gateways {
		conn := r.knockAsClient(gateway, credentials)
		if conn == nil {
			r.Fatalf("%s refuses a good certificate", gateway)
		}
		conns = append(conns, conn)
	}
	return func() {
		for _, conn := range conns {
			// A gateway drops a silent connection by itself only after a minute.
			conn.SetDeadline(time.Now().Add(45 * time.Second))
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				r.Fatalf("%s keeps the connection open", conn.RemoteAddr())
			}
		}
	}
}

func (r *rig) expectBarred(what string, credentials *pki.Credentials) {
	r.Helper()
	for _, gateway := range r.config.Cells[0].Gateways {
		if r.knockAsClient(gateway, credentials) != nil {
			r.Errorf("%s lets in %s", gateway, what)
		}
	}
}

func TestRevocationReachesEveryGatewayAndLasts(t *testing.T) {
	r := start(t, noStandbys)
	config, serial := r.issue("mallory", "1h")
	revoked := r.credentials(config.Authority, config.Certificate, config.Key)
	bystander, _ := r.issue("ada", "1h")
	if err := r.dial(bystander).Revoke(r.patiently(), serial); !errors.Is(err, meta.NotPermitted) {
		t.Errorf("a user's order to revoke: %v", err)
	}
	if listed := r.ledgerline("cert", "list", "--dir", r.inCell()); !strings.Contains(listed, serial) {
		t.Errorf("%s is not among\n%s", serial, listed)
	}
	awaitClosed := r.enterEveryGateway(revoked)
	r.ledgerline("cert", "revoke", config.Certificate)
	awaitClosed()
	r.expectBarred("a revoked certificate", revoked)

	r.inject(cell.Of(cell.Kill, cell.EveryMachine))
	r.serve()
	r.awaitWhole()
	for gateway := range r.config.Cells[0].Gateways {
		c, err := client.Dial(r.patiently(), bystander, client.Options{Gateway: gateway})
		r.must(err)
		_, err = c.Stat(r.patiently(), "/")
		c.Close()
		r.must(err)
	}
	r.expectBarred("a revoked certificate, after every process was restarted", revoked)
}

func TestACertificateExpiresAndItsRenewalKeepsTheSession(t *testing.T) {
	r := start(t, noStandbys)
	config, _ := r.issue("ada", "12s")
	old := r.credentials(config.Authority, config.Certificate, config.Key)
	awaitClosed := r.enterEveryGateway(old)
	session, err := r.dial(config).OpenSession(r.patiently(), time.Minute)
	r.must(err)
	r.issue("ada", "1h")

	expired, stop := context.WithDeadline(t.Context(), old.Certificate.NotAfter.Add(2*time.Second))
	defer stop()
	for ; expired.Err() == nil; time.Sleep(10 * time.Millisecond) {
		_, err := session.Nonce(r.patiently())
		r.must(err)
	}
	awaitClosed()
	r.expectBarred("an expired certificate", old)
	_, err = session.Nonce(r.patiently())
	r.must(err)
	r.expectNoErrors()
}

func TestOneClientCannotUseAnothersSessionOrHandle(t *testing.T) {
	r := start(t, noStandbys)
	open := func(name string) (*client.Client, *client.Session) {
		config, _ := r.issue(name, "1h")
		c := r.dial(config)
		session, err := c.OpenSession(r.patiently(), time.Minute)
		r.must(err)
		return c, session
	}
	_, owner := open("ada")
	thief, own := open("mallory")
	r.ledgerline("touch", "/shared")
	handle, err := owner.Open(r.patiently(), "/shared", meta.Read)
	r.must(err)

	for _, c := range []*client.Client{thief, r.client} { // not even an administrator
		for _, theft := range []meta.Request{
			{Op: meta.OpStat, Handle: handle.ID}, {Op: meta.OpClose, Handle: handle.ID, ID: 1 << 40},
			{Op: meta.OpKeepAlive}, {Op: meta.OpCloseSession},
		} {
			theft.Session = owner.ID()
			if _, err := c.Do(r.patiently(), &theft); !errors.Is(err, meta.AccessDenied) {
				t.Errorf("%v in another's session: %v", theft.Op, err)
			}
		}
	}
	for _, op := range []meta.Op{meta.OpStat, meta.OpClose} {
		if _, err := own.Do(r.patiently(), &meta.Request{Op: op, Handle: handle.ID}); !errors.Is(err, meta.BadHandle) {
			t.Errorf("%v of another's handle: %v", op, err)
		}
	}
	_, err = handle.Stat(r.patiently())
	r.must(err)
}

// The victim dials every other node, since no executor's ID is higher.
func TestAnExecutorsKeyIsNoClientsAndDiesWithIt(t *testing.T) {
	const victim = "e9"
	r := start(t, setup{})
	layout, err := cluster.Read(r.inCell("cluster.toml"))
	r.must(err)
	name := layout.Cells[0].Name
	stolen := r.credentials(r.inCell("keys", name, victim+".pem"))
	r.expectBarred("an executor", stolen)
	greeting, err := binary.Append(nil, binary.BigEndian, link.Versions())
	r.must(err)
	linksTo := func(n cluster.Node) bool {
		config := stolen.NodeConfig(name, func(pki.Node) error { return nil })
		return r.knock(n.Links, config, greeting) != nil
	}
	nodes := layout.Cells[0].Nodes
	own := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.ID == victim })
	peers := slices.Concat(nodes[:own], nodes[own+1:])

	// A paused active would be ejected and restarted in mid-tour, and race the thief again.
	if r.awaitWhole().Node(victim).Role == "active" {
		r.ledgerline("eject", victim)
		r.await(victim+" to be a standby", func(s cell.Status) bool { return s.Whole() && s.Node(victim).Role == "standby" })
	}
	// The true holder is paused for each tour. It would take its link back before the
	// first ping, and then a key that was accepted would look like one that was refused.
	paused := r.inject(cell.On(cell.Pause, victim).Lasting(untilHealed))
	for _, n := range peers {
		// A greeting that the holder had begun may still displace the thief's.
		if first := linksTo(n); !first && !linksTo(n) {
			t.Fatalf("%s refuses the key while it is good", n.ID)
		}
	}
	r.heal(paused)

	r.awaitWhole()
	r.ledgerline("rebuild", victim)
	r.await(victim+" to be rebuilt", func(s cell.Status) bool { return s.Whole() && s.Node(victim).Incarnation > 1 })
	if linksTo(nodes[own]) {
		t.Errorf("%s accepts its own old key", victim)
	}
	paused = r.inject(cell.On(cell.Pause, victim).Lasting(untilHealed))
	for _, n := range peers {
		if linksTo(n) {
			t.Errorf("%s accepts the old key", n.ID)
		}
	}
	r.heal(paused)
	r.expectNoErrors()
}

func TestALiarsEvidenceIsCheckedOffline(t *testing.T) {
	r := start(t, setup{})
	r.awaitEjection(r.inject(cell.Of(fault.LieChanges, workload.Active)), "wrong")
	saved := filepath.Join(t.TempDir(), "status.json")
	r.must(os.WriteFile(saved, []byte(r.ledgerline("status", "--json")), 0o600))
	if verdicts := r.ledgerline("evidence", saved, "--authority", r.config.Authority); !strings.Contains(verdicts, "wrong: proven: ") {
		t.Error(verdicts)
	}
}
