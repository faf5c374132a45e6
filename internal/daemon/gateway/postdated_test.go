package gateway

import (
	"testing"
	"time"

	"ledgerline/internal/core/revocation"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

func TestOnlyTheCellsPresentTimeRevokesACertificateForItsDate(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	here := time.Now()
	issued, err := authority.IssueClientAt(meta.Caller{Name: "ada"}, here.Add(time.Hour).UnixNano(), here.Add(9*time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	for slowBy, want := range map[time.Duration]bool{0: true, 2 * time.Hour: false} {
		conns := newOpenConns()
		conns.revoke([]string{revocation.OfName("ada", here.UnixNano())})
		conns.barPostdated(issued.Certificate)
		revoked := false
		hear := func(now time.Time) {
			conns.expire(now)
			revoked = len(conns.reviewPostdated()) > 0 || revoked
		}
		for range 100 {
			hear(here) // the last round before an outage
		}
		for i := range time.Duration(100) {
			hear(here.Add(slowBy + i*listEvery))
		}
		if barred := conns.bars(issued.Certificate); revoked != want || barred != want {
			t.Errorf("with this clock slow by %v: revoked is %v, and barred %v", slowBy, revoked, barred)
		}
	}
}
