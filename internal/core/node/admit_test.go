package node_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

// It goes by the message's description, so a field that is added later is tried too.
func TestASignatureCoversEveryFieldOfAStatement(t *testing.T) {
	signer := nodetest.Peer("a1", node.Executor)
	digest := wire.Hash()
	genuine := node.State(nodetest.New(t, signer), wire.Statement_CHECKPOINT, 7, wire.Number(100), digest[:])
	if !signer.Signed(genuine) {
		t.Fatal("a genuine statement is refused")
	}
	fields := genuine.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		forged := proto.CloneOf(genuine)
		forged.ProtoReflect().Set(field, another(t, forged.ProtoReflect().Get(field)))
		// The peer has the name that the statement claims, so only the signature can refuse it.
		claimed := &node.Peer{ID: forged.Executor, Kind: node.Executor, Incarnation: forged.Incarnation, Key: signer.Key}
		err := node.Admit(claimed, node.Monitor, &wire.Message{Body: &wire.Message_Statement{Statement: forged}})
		if claimed.Signed(forged) || err == nil {
			t.Errorf("the signature holds with another %s", field.Name())
		}
	}
}

// another returns a different value of the same type and length.
func another(t *testing.T, value protoreflect.Value) protoreflect.Value {
	switch v := value.Interface().(type) {
	case uint64:
		return protoreflect.ValueOf(v + 1)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(v + 1)
	case string:
		return protoreflect.ValueOf("?" + v[1:])
	case []byte:
		changed := slices.Clone(v)
		changed[len(changed)-1]++
		return protoreflect.ValueOf(changed)
	}
	t.Fatalf("the test cannot change a %T", value.Interface())
	return value
}

// A gateway keeps a reply's statement unchecked with its ballot, and may show it to the leader.
func TestAGatewayTakesNoReplyWithAnOutsizeStatement(t *testing.T) {
	sender := nodetest.Peer("a1", node.Executor)
	admit := func(s *wire.Statement) error {
		return node.Admit(sender, node.Gateway, &wire.Message{Body: &wire.Message_Replies{Replies: &wire.Replies{Statement: s}}})
	}
	replies := slices.Repeat([]*wire.Reply{new(wire.Reply)}, wire.MaxReplies)
	err := admit(node.State(nodetest.New(t, sender), wire.Statement_REPLY, 1, nil, wire.ReplyDigests("g1", replies)))
	if err != nil {
		t.Errorf("the largest honest statement is refused: %v", err)
	}
	padding := make([]byte, 1<<20)
	for field, padded := range map[string]*wire.Statement{
		"executor": {Executor: string(padding)}, "subject": {Subject: padding}, "digests": {Digests: padding}, "signature": {Signature: padding},
	} {
		if admit(padded) == nil {
			t.Errorf("a statement with 1 MiB of %s is admitted", field)
		}
	}
}
