package pki

import (
	"path/filepath"
	"testing"

	"ledgerline/internal/core/incarnation"
	"ledgerline/meta"
)

func TestADeputyVouchesOnlyForItsOwnNodes(t *testing.T) {
	issued := func(c *Credentials, err error) *Credentials {
		t.Helper()
		path := filepath.Join(t.TempDir(), "key.pem")
		if err == nil {
			err = c.Write(path)
		}
		if err == nil {
			c, err = ReadCredentials(path)
		}
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	root, err := NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	own := Node{Cell: "cell-0", ID: "e1", Kind: "executor", Variant: "btree", Incarnation: incarnation.Generation + 1}
	deputy := &Authority{own: issued(root.IssueDeputy("a", []Node{own}))}
	with := func(change func(*Node)) *Credentials {
		n := own
		change(&n)
		return issued(deputy.IssueNode(n))
	}
	verify := func(c *Credentials) error { return root.Trust().Verify(shownBy(c)) }
	if err := verify(with(func(n *Node) { n.Incarnation += 7 })); err != nil {
		t.Error("a later incarnation of its own node:", err)
	}
	for what, forged := range map[string]*Credentials{
		"another node":        with(func(n *Node) { n.ID = "e2" }),
		"another cell":        with(func(n *Node) { n.Cell = "cell-1" }),
		"another variant":     with(func(n *Node) { n.Variant = "lsm" }),
		"another kind":        with(func(n *Node) { n.Kind = "monitor" }),
		"the next generation": with(func(n *Node) { n.Incarnation += incarnation.Generation }),
		"an administrator":    issued(deputy.IssueClient(meta.Caller{Name: "root", Admin: true})),
		"itself as a peer":    deputy.own,
		"a further deputy":    issued(deputy.IssueDeputy("b", []Node{own})),
	} {
		if verify(forged) == nil {
			t.Errorf("it vouched for %s", what)
		}
	}
}
