package node

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"

	"ledgerline/internal/core/wire"
)

func TestAMonitorTakesOnlyTrueStatementsOnRepliesAndCopies(t *testing.T) {
	public, own, _ := ed25519.GenerateKey(nil)
	_, other, _ := ed25519.GenerateKey(nil)
	from := &Peer{ID: "e1", Kind: Executor, Key: Ed25519(public)}
	sign := func(key ed25519.PrivateKey, kind wire.Statement_Kind, subject, digests []byte) *wire.Statement {
		s := &wire.Statement{Kind: kind, Executor: from.ID, Subject: subject, Digests: digests}
		s.Signature = ed25519.Sign(key, s.Signed())
		return s
	}
	replies := func(key ed25519.PrivateKey, signed, sent string) *wire.Message {
		digests := wire.ReplyDigests("g1", []*wire.Reply{{Replies: []byte(signed)}})
		r := &wire.Replies{Gateway: "g1", Replies: []*wire.Reply{{Replies: []byte(sent)}}, Statement: sign(key, wire.Statement_REPLY, nil, digests)}
		return &wire.Message{Body: &wire.Message_Replies{Replies: r}}
	}
	status := func(key ed25519.PrivateKey, kind wire.Statement_Kind) *wire.Message {
		return &wire.Message{Body: &wire.Message_Status{Status: &wire.Status{Durability: sign(key, kind, wire.Number(1), make([]byte, sha256.Size))}}}
	}
	for name, c := range map[string]struct {
		message  *wire.Message
		admitted bool
	}{
		"signed replies":                        {replies(own, "yes", "yes"), true},
		"replies under another key":             {replies(other, "yes", "yes"), false},
		"other replies than signed":             {replies(own, "yes", "no"), false},
		"a signed durability statement":         {status(own, wire.Statement_DURABILITY), true},
		"a durability statement of another key": {status(other, wire.Statement_DURABILITY), false},
		"a vote for a durability statement":     {status(own, wire.Statement_VOTE), false},
	} {
		err := Admit(from, Monitor, c.message)
		if (err == nil) != c.admitted {
			t.Errorf("%s: %v", name, err)
		}
	}
}
