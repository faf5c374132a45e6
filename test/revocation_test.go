package test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// Once `cert revoke` has said that a client is revoked, that client must be out.
func TestARevocationBarsTheClient(t *testing.T) {
	r := start(t, noStandbys)
	r.abandon()
	r.ledgerline("cert", "issue", "ops", "--admin", "--dir", r.inCell(), "--out", r.inCell("ops"))
	elsewhere := r.inCell("ops", "client.toml")
	for name, revoke := range map[string]func(renewed *client.Config, serial string) []string{
		"by-file":   func(renewed *client.Config, _ string) []string { return []string{renewed.Certificate} },
		"by-serial": func(_ *client.Config, serial string) []string { return []string{serial} },
		"ada":       func(*client.Config, string) []string { return []string{"ada"} },
		// This administrator cannot know of the older certificate.
		"from-afar": func(renewed *client.Config, _ string) []string {
			return []string{renewed.Certificate, "--config", elsewhere}
		},
	} {
		config, _ := r.issue(name, "1h")
		old := r.credentials(config.Authority, config.Certificate, config.Key)
		awaitClosed := r.enterEveryGateway(old)
		running := r.dial(config)
		if name == "from-afar" {
			r.revokeFromAfar(revoke(r.issue(name, "1h"))...)
		} else {
			r.mustCommand(append([]string{"cert", "revoke"}, revoke(r.issue(name, "1h"))...)...)
		}
		awaitClosed()
		r.expectBarred("the older certificate of "+name, old)
		r.expectBarred("the renewed certificate of "+name, r.credentials(config.Authority, config.Certificate, config.Key))
		_, err := running.Do(r.patiently(), &meta.Request{Op: meta.OpCreate, Path: name})
		if err == nil {
			t.Errorf("%s, which did nothing special, still writes", name)
		}
		r.issue(name, "1h")
		_, err = r.dial(config).Stat(r.patiently(), "/")
		r.must(err)
	}
}

func TestARevocationThatWouldBarNobodyOrItsAuthorIsAnError(t *testing.T) {
	r := start(t, noStandbys)
	_, serial := r.issue("ada", "1h")
	stranger, err := pki.NewAuthority()
	r.must(err)
	namesake, err := stranger.IssueClient(meta.Caller{Name: "ada"})
	r.must(err)
	r.must(namesake.WriteCertificate(r.inCell("namesake.pem")))
	for _, argument := range []string{"bob", "abba", serial[1:], r.inCell("namesake.pem"), r.inCell("admin", "authority.pem"), "admin"} {
		printed, err := r.command("cert", "revoke", argument)
		if err == nil || !strings.Contains(printed, "nobody was revoked") {
			t.Errorf("cert revoke %s gave %v: %s", argument, err, printed)
		}
	}
	if r.client.Revoke(r.patiently(), "ada") == nil {
		t.Error("the API takes a name for a serial number")
	}
}

func TestARevocationHoldsInACellThatIsAddedLater(t *testing.T) {
	const settings = "gateways = 1\nstandbys = 0\n"
	f := startFleet(t, settings, "a", "b", "c")
	admin := f.path("deployment", "client.toml")
	for _, name := range []string{"ada", "bob"} {
		f.mustCommand("--config", admin, "cert", "issue", name, "--uid", "1000", "--gid", "1000", "--dir", f.path("deployment"), "--out", f.path(name))
	}
	f.mustCommand("--config", admin, "cert", "revoke", f.path("ada", "certificate.pem"))
	f.settings = settings + "cells = 2"
	for name := range f.machines {
		f.list(name, `cells = ["cell-0"]`)
	}
	f.list("d", `cells = ["cell-1"]`)
	f.deploy()
	// All that a client needs is the address of the new cell's gateway.
	addresses, err := os.ReadFile(admin)
	r := f.rig
	r.must(err)
	asks := func(name string) error {
		path := f.path(name, "client.toml")
		r.must(os.WriteFile(path, []byte(strings.ReplaceAll(string(addresses), "admin/", "")), 0o600))
		config, err := client.LoadConfig(path)
		r.must(err)
		config.Cells = config.Cells[1:]
		c, err := client.Dial(r.patiently(), config, client.Options{Patience: time.Second})
		if err != nil {
			return err
		}
		defer c.Close()
		_, err = c.Stat(r.patiently(), "/")
		return err
	}

	for _, name := range []string{"a", "b", "c"} {
		f.lose(name)
	}
	f.boot("d")
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); {
		if asks("ada") == nil {
			t.Fatal("the new cell serves a revoked client while the first one is away")
		}
	}
	for _, name := range []string{"a", "b", "c"} {
		f.boot(name)
	}
	f.await("the new cell to serve", func(cell.Status) bool { return asks("bob") == nil })
	if asks("ada") == nil {
		t.Error("the new cell serves a revoked client")
	}
}

// letsIn writes credentials over a configuration's, and reports whether the cell serves them.
func (r *rig) letsIn(config *client.Config, credentials *pki.Credentials) bool {
	r.must(credentials.WriteApart(config.Authority, config.Certificate, config.Key))
	c, err := client.Dial(r.patiently(), config, client.Options{})
	if err != nil {
		return false
	}
	defer c.Close()
	_, err = c.Stat(r.patiently(), "/")
	return err == nil
}

func TestARevocationFromAfarBarsACertificateThatWasDatedAhead(t *testing.T) {
	r := startAlone(t)
	r.mustCommand("cert", "issue", "ops", "--admin", "--dir", r.inCell(), "--out", r.inCell("ops"))
	config, _ := r.issue("ada", "1h")
	authority, err := pki.ReadAuthority(r.inCell("keys", "authority.pem"))
	r.must(err)
	ahead, err := authority.IssueClientAt(meta.Caller{Name: "ada"}, time.Now().Add(time.Hour).UnixNano(), time.Now().Add(2*time.Hour))
	r.must(err)
	r.revokeFromAfar(config.Certificate, "--config", r.inCell("ops", "client.toml"))
	if r.letsIn(config, ahead) {
		t.Error("a certificate from before the revocation is still served")
	}
	r.issue("ada", "1h")
	_, err = r.dial(config).Stat(r.patiently(), "/")
	r.must(err)
}

func TestACopyOfTheLastReleasesAdministratorDies(t *testing.T) {
	r := startAlone(t)
	elsewhere, _ := r.issue("copy", "1h")
	authority, err := pki.ReadAuthority(r.inCell("keys", "authority.pem"))
	r.must(err)
	old, err := authority.IssueClient(meta.Caller{Name: "admin", Admin: true})
	r.must(err)
	r.must(old.WriteApart(r.config.Authority, r.config.Certificate, r.config.Key))
	r.mustCommand("cert", "progress", "--dir", r.inCell())
	if pki.NeverExpires(old.Certificate) && r.letsIn(elsewhere, old) {
		t.Error("the certificate that was replaced is good for ever")
	}
}

func TestARevocationOutlastsARecoveryThatLosesItsRound(t *testing.T) {
	r := start(t, noStandbys)
	r.abandon()
	config, _ := r.issue("mallory", "1h")
	r.age()
	d := &disaster{rig: r, before: r.awaitWhole()}
	copies := map[string]string{}
	for _, n := range d.before.With("active") {
		copies[n.Dir] = r.TempDir()
	}
	d.switchOff()
	for dir, kept := range copies {
		r.must(exec.Command("cp", "-a", dir+"/.", kept).Run())
	}
	d.switchOn()
	d.outages = nil
	r.awaitWhole()
	r.mustCommand("cert", "revoke", config.Certificate)
	d.switchOff()
	d.lose(d.before.Nodes...)
	for dir, kept := range copies {
		r.must(exec.Command("cp", "-a", kept+"/.", dir).Run())
	}
	d.recover([]string{"--accept-loss"}, "stay revoked: 1")
	d.switchOn()
	r.awaitWhole()
	r.expectBarred("a certificate that was revoked in a lost round", r.credentials(config.Authority, config.Certificate, config.Key))
}

// revokeFromAfar runs `cert revoke` without the authority's folder, which must not claim to have barred a whole name.
func (r *rig) revokeFromAfar(args ...string) {
	r.Helper()
	printed, err := r.command(append([]string{"cert", "revoke"}, args...)...)
	if err == nil || !strings.Contains(printed, "may survive") {
		r.Fatalf("cert revoke %v gave %v: %s", args, err, printed)
	}
}

// No gateway sees the second certificate until its date is near, so only the authority's folder knows that it is the older.
func TestARevocationSucceedsOnlyOnceItBarsACertificateThatIsKeptBackUntilItsDate(t *testing.T) {
	r := startAlone(t)
	r.mustCommand("cert", "issue", "ops", "--admin", "--dir", r.inCell(), "--out", r.inCell("ops"))
	config, _ := r.issue("ada", "1h")
	authority, err := pki.ReadAuthority(r.inCell("keys", "authority.pem"))
	r.must(err)
	ahead, err := authority.IssueClientAt(meta.Caller{Name: "ada"}, time.Now().Add(50*time.Second).UnixNano(), time.Now().Add(2*time.Hour))
	r.must(err)
	r.must(ahead.WriteCertificate(r.inCell("issued", pki.Serial(ahead.Certificate)+".pem")))
	r.revokeFromAfar(config.Certificate, "--config", r.inCell("ops", "client.toml"))
	r.mustCommand("cert", "revoke", config.Certificate, "--config", r.inCell("ops", "client.toml"), "--dir", r.inCell())
	if r.letsIn(config, ahead) {
		t.Error("a certificate from before the revocation is still served")
	}
}
