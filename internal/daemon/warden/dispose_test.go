package warden

import (
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
)

// spreadCell has a copy of each of three variants on machine x, and one more of b and c elsewhere.
var spreadCell = &cluster.Cell{Name: "cell-0", Nodes: []cluster.Node{
	{ID: "m1", Kind: node.Monitor, Machine: "x"},
	{ID: "m2", Kind: node.Monitor, Machine: "y"},
	{ID: "m3", Kind: node.Monitor, Machine: "z"},
	{ID: "a1", Kind: node.Executor, Variant: "a", Machine: "x"},
	{ID: "b1", Kind: node.Executor, Variant: "b", Machine: "x"},
	{ID: "c1", Kind: node.Executor, Variant: "c", Machine: "x"},
	{ID: "b2", Kind: node.Executor, Variant: "b", Machine: "y"},
	{ID: "c2", Kind: node.Executor, Variant: "c", Machine: "z"},
	{ID: "a2", Kind: node.Executor, Variant: "a", Machine: "y"},
}}

// deletes reports whether a warden deletes the store of a2 that it has set aside,
// when all the monitors show some executors' copies in reports of an age.
func deletes(t *testing.T, age time.Duration, durable map[string]bool) bool {
	return deletesPrepared(t, age, durable, func(string, *pki.Authority) {})
}

// deletesPrepared is deletes for a store in whose folder something was left.
func deletesPrepared(t *testing.T, age time.Duration, durable map[string]bool, prepare func(string, *pki.Authority)) bool {
	check := (&machine{t: t}).check
	sv, report := decommissionedSupervisor(t, age, durable, prepare)
	check(sv.setAside(1))
	// Reports come again and again, so a stall of this test does not make them all old.
	for range 5 {
		report()
		check(sv.deleteOldStore(t.Context()))
	}
	return sv.folder.oldStore().path == ""
}

// decommissionedSupervisor returns that of a2, and a function that has every monitor report to it.
func decommissionedSupervisor(t *testing.T, age time.Duration, durable map[string]bool, prepare func(string, *pki.Authority)) (*supervisor, func()) {
	check := (&machine{t: t}).check
	authority, err := pki.NewAuthority()
	check(err)
	g := &cellGroup{began: time.Now().Add(-time.Hour)}
	g.reports.Store(new(disposal.Reports))
	g.config.Store(&config{disposal: disposalOf(spreadCell, authority.Trust())})
	sv := &supervisor{group: g, node: cluster.Node{ID: "a2"}, folder: folder(filepath.Join(t.TempDir(), "a2")), log: slog.New(slog.DiscardHandler)}
	check(sv.folder.prepare(t.Context(), 1))
	prepare(string(sv.folder), authority)

	var proofs []*wire.Evidence
	for _, n := range spreadCell.Nodes {
		if !durable[n.ID] {
			continue
		}
		credentials, err := authority.IssueNode(n.Identity(spreadCell.Name))
		check(err)
		s := &wire.Statement{Kind: wire.Statement_DURABILITY, Executor: n.ID, Incarnation: 1, Subject: wire.Number(1), Digests: make([]byte, sha256.Size)}
		s.Signature = ed25519.Sign(credentials.Key, s.Signed())
		proofs = append(proofs, &wire.Evidence{Statement: s, Certificate: credentials.Certificate.Raw})
	}
	return sv, func() {
		report := &wire.DisposalReport{AskedAt: int64(g.now() - age), Directives: []*wire.Directive{{Id: "a2", Decommissioned: 1}}, DurabilityProofs: proofs, Reach: new(wire.Reach)}
		for _, monitor := range spreadCell.Describe().Monitors {
			g.hear(monitor, report)
		}
	}
}

func TestAnOvergrownStoreIsSetAsideOnlyIfItMayNotBeDeleted(t *testing.T) {
	t.Parallel()
	check := (&machine{t: t}).check
	for _, needed := range []bool{false, true} {
		durable := map[string]bool{"a1": !needed, "b2": !needed, "c2": true}
		// Reports from the future stay fresh however this test stalls.
		sv, report := decommissionedSupervisor(t, -time.Hour, durable, func(dir string, _ *pki.Authority) {
			check(os.MkdirAll(dir+strings.Repeat("/d", 100), 0o700))
		})
		report()
		check(sv.vacate(t.Context(), 1))
		aside := sv.folder.oldStore().path
		if exists(string(sv.folder), "d") || (aside != "") != needed {
			t.Errorf("it may be needed: %v; it is set aside as %q", needed, aside)
		}
	}
}

func TestAStoreGoesOnlyOnFreshWordOfCopiesThatAreSpread(t *testing.T) {
	spread := map[string]bool{"a1": true, "b2": true, "c2": true}
	for name, test := range map[string]struct {
		age     time.Duration
		durable map[string]bool
		deleted bool
	}{
		"on three machines":  {durable: spread, deleted: true},
		"on two":             {durable: map[string]bool{"a1": true, "b1": true, "c2": true}},
		"on one":             {durable: map[string]bool{"a1": true, "b1": true, "c1": true}},
		"three seconds ago":  {durable: spread, age: 3 * time.Second},
		"as the warden woke": {durable: spread, age: time.Hour},
	} {
		if deletes(t, test.age, test.durable) != test.deleted {
			t.Errorf("with three variants durable %s, the store was deleted: %v", name, !test.deleted)
		}
	}
}
