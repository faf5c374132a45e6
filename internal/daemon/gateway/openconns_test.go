package gateway

import (
	"crypto/x509"
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/core/revocation"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

func TestARevocationJudgesNoConnectionOfAnotherName(t *testing.T) {
	const connections = 1000
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	now := time.Now()
	issued, err := authority.IssueClientAt(meta.Caller{Name: "ada"}, now.UnixNano(), now.Add(time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	conns := newOpenConns()
	for range connections {
		who := new(identity)
		who.State.PeerCertificates = []*x509.Certificate{issued.Certificate}
		if err := conns.admit(who, nil); err != nil {
			t.Fatal(err)
		}
	}
	others := 0
	allocations := testing.AllocsPerRun(20, func() {
		others++
		conns.revoke([]string{revocation.OfName(fmt.Sprint(others), now.UnixNano())})
	})
	if allocations >= connections {
		t.Errorf("a revocation takes %.0f allocations beside %d connections", allocations, connections)
	}
}
