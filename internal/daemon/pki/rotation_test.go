package pki

import (
	"crypto/x509"
	"path/filepath"
	"testing"
	"time"

	"ledgerline/meta"
)

func shownBy(c *Credentials) []*x509.Certificate {
	return append([]*x509.Certificate{c.Certificate}, c.Chain...)
}

// holders are all that an authority certifies at one time, as read from their files.
type holders struct {
	trust                 Trust
	node, deputed, client *Credentials
	deputy                *Authority
}

var sampleGateway = Node{Cell: "cell-0", ID: "g1", Kind: gatewayRole, Incarnation: 1}

func holdersOf(t *testing.T, a *Authority) (h holders) {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	kept := func(c *Credentials) *Credentials {
		return must(ReadCredentials(must(in("one"), c.Write(in("one")))))
	}
	a = &Authority{own: kept(a.own)}
	h.deputy = &Authority{own: kept(must(a.IssueDeputy("a", []Node{sampleGateway})))}
	h.node, h.deputed = kept(must(a.IssueNode(sampleGateway))), kept(must(h.deputy.IssueNode(sampleGateway)))
	err := must(a.IssueClient(meta.Caller{Name: "ada"})).WriteApart(in("a"), in("c"), in("k"))
	h.client, h.trust = must(ReadCredentials(must(in("a"), err), in("c"), in("k"))), must(ReadTrust(in("a")))
	return h
}

func TestEachStepOfARotationAcceptsItsNeighbours(t *testing.T) {
	for name, newAuthority := range map[string]bool{"keys": false, "authority": true} {
		t.Run(name, func(t *testing.T) {
			a := must(NewAuthority())
			first := holdersOf(t, a)
			for range 3 {
				before := holdersOf(t, a)
				if newAuthority {
					a = must(a.RotateAuthority())
				} else {
					a = a.RotateKeys()
				}
				during := holdersOf(t, a)
				a = a.Retire()
				after := holdersOf(t, a)
				for _, pair := range [][2]holders{{before, during}, {during, before}, {during, after}, {after, during}} {
					expectAccepted(t, pair[0].trust, true, pair[1].node, pair[1].deputed, pair[1].client)
				}
				expectAccepted(t, after.trust, false, before.node, before.deputed, first.node)
				expectAccepted(t, after.trust, !newAuthority, before.client)
				expectAccepted(t, after.trust.Ever(), true, first.node, first.deputed, before.deputed)
				if !after.trust.SameCluster(first.trust) || !after.deputy.Supersedes(before.deputed) || after.deputy.Supersedes(during.deputed) {
					t.Error("a warden would keep the wrong key")
				}
			}
		})
	}
}

func expectAccepted(t *testing.T, trust Trust, accepted bool, all ...*Credentials) {
	t.Helper()
	for i, c := range all {
		if err := trust.Verify(shownBy(c)); (err == nil) != accepted {
			t.Errorf("%+v, of holder %d: accepted should be %v, and the error is %v", trust.Series, i, accepted, err)
		}
	}
}

func TestAStolenKeyCannotOutliveItsRetirement(t *testing.T) {
	old := must(NewAuthority())
	deputy := holdersOf(t, old).deputy
	expectAccepted(t, old.RotateKeys().Retire().Trust(), false, must(deputy.RotateKeys().IssueNode(sampleGateway)))
	expectAccepted(t, old.Trust(), false, must(must(deputy.RotateAuthority()).IssueNode(sampleGateway)))

	present := must(old.RotateAuthority()).Retire()
	expectAccepted(t, present.Trust(), false, must(must(old.RotateAuthority()).IssueNode(sampleGateway)))
	// A deputy's certificate is no endorsement, though the authority signed it too.
	expectAccepted(t, old.Trust(), false, must(deputy.IssueClient(meta.Caller{Name: "root", Admin: true})))
}

// Every cluster's authority has the same name, so only its signature tells an endorsement from a stranger's.
func TestAStrangerCannotEndorseItself(t *testing.T) {
	ours := must(NewAuthority())
	stranger := must(NewAuthority())
	successor := must(stranger.RotateAuthority())
	for _, trust := range []Trust{ours.Trust(), must(ours.RotateAuthority()).Trust()} {
		for _, h := range []holders{holdersOf(t, stranger), holdersOf(t, successor)} {
			expectAccepted(t, trust, false, h.node, h.deputed, h.client)
			for _, c := range []*Credentials{h.node, h.deputed, h.client} {
				for _, endorsement := range []*x509.Certificate{stranger.own.Certificate, ours.own.Certificate} {
					if trust.Verify(append(shownBy(c), endorsement)) == nil {
						t.Errorf("a stranger's %s is accepted", c.Certificate.Subject.CommonName)
					}
				}
			}
		}
	}
}

func TestAnAuthorityIsRotatedOnceAtATime(t *testing.T) {
	if _, err := must(must(NewAuthority()).RotateAuthority()).RotateAuthority(); err == nil {
		t.Error("a third authority began while some may know only the first")
	}
}

func TestARunningClientFollowsItsFiles(t *testing.T) {
	dir := t.TempDir()
	files := []string{filepath.Join(dir, "a"), filepath.Join(dir, "c"), filepath.Join(dir, "k")}
	issue := func(a *Authority) *Credentials {
		c := must(a.IssueClientUntil(meta.Caller{Name: "ada"}, time.Unix(1, 0))) // only a gateway knows the cell's time
		return must(ReadCredentials(must(files, c.WriteApart(files[0], files[1], files[2]))...))
	}
	first := must(NewAuthority())
	running := issue(first).ClientConfig("cell-0")
	third := must(must(first.RotateAuthority()).Retire().RotateAuthority()).Retire()
	issue(third)
	if err := handshake(running, must(third.IssueNode(sampleGateway)).GatewayConfig()); err != nil {
		t.Error(err)
	}
	impostor := must(first.IssueNode(sampleGateway))
	if impostor.Trust = third.Trust(); handshake(running, impostor.GatewayConfig()) == nil {
		t.Error("it accepts a gateway's retired key")
	}
}
