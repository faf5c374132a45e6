package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

var errMalformedProof = errors.New("the proof is malformed")

// proven is a read that executors of two variants have answered alike, and signed.
type proven struct {
	request meta.Request
	reply   meta.Reply
	signers [2]pki.Node
}

// checkProof takes what a gateway gives (spec/SPEC.md §17). It fails if any byte of that is changed.
func checkProof(trust pki.Trust, proof []byte) (p proven, err error) {
	parts := slices.Collect(wire.Items(proof))
	var (
		voted     wire.Reply
		witnesses [2]wire.Evidence
	)
	messages := []proto.Message{&voted, &witnesses[0], &witnesses[1]}
	if len(parts) != 2+len(messages) {
		return p, errMalformedProof
	}
	gateway, calls := string(parts[0]), parts[1]
	again := wire.AppendItem(wire.AppendItem(nil, parts[0]), calls)
	for i, message := range messages {
		// Bytes that mean nothing are signed by nobody, so the proof must be exactly what its meaning encodes to.
		_ = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(parts[2+i], message)
		encoded, _ := proto.Marshal(message)
		again = wire.AppendItem(again, encoded)
	}
	digest := wire.Hash(calls)
	if !bytes.Equal(again, proof) || !bytes.Equal(voted.CallsDigest, digest[:]) {
		return p, errMalformedProof
	}
	for i := range witnesses {
		t, err := hearSigned(trust, &witnesses[i])
		if err != nil {
			return p, err
		}
		if !t.Covers(gateway, &voted) {
			return p, fmt.Errorf("%s has not signed this reply", t.name())
		}
		p.signers[i] = t.signer
	}
	if p.signers[0].Cell != p.signers[1].Cell || quorum.SameVariant(p.signers[0].Variant, p.signers[1].Variant) {
		return p, errors.New("its signers are not two variants of one cell")
	}
	return p, p.decode(calls, voted.Replies)
}

func (p *proven) decode(packedCalls, packedReplies []byte) error {
	calls, replies := slices.Collect(wire.Items(packedCalls)), slices.Collect(wire.Items(packedReplies))
	var call meta.Call
	if len(calls) != 1 || len(replies) != 1 || call.Decode(string(calls[0])) != nil || p.reply.Decode(string(replies[0])) != nil || p.reply.Code != meta.OK {
		return errMalformedProof
	}
	p.request = call.Request
	p.request.Flags &^= meta.Heavy | meta.Direct // which the gateway or the client may have added
	return nil
}
