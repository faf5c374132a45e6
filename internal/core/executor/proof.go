package executor

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// maxCertificatesTried bounds the checks of signatures that a liar's folder can cost.
const maxCertificatesTried = 64

// NewestProven returns the newest certificate in an executor's folder that a monitor has
// signed, or nil. A leader signs only what two variants have attested, so a liar cannot invent one.
// Identify returns the node of the cell that a key's certificate names, if the authority vouches for it.
//
// The error says why a part could not be read, which may hold a newer one. A liar can cause some errors at will.
func NewestProven(fs disk.FS, identify func([]byte) (*node.Peer, error)) (*wire.Certificate, error) {
	kept, keptErr := ReadKeptState(fs)
	keys := monitorKeysIn(kept, identify)
	last, logErr := checkpoint.LastCertificates(fs, maxCertificatesTried)
	err := errors.Join(keptErr, logErr)
	slices.SortFunc(last, func(a, b *wire.Certificate) int { return cmp.Compare(b.Number, a.Number) })
	for _, c := range last {
		signed := c.Signed()
		if slices.ContainsFunc(keys, func(key node.Key) bool { return key.Verify(signed, c.Signature) }) {
			return c, err
		}
	}
	return nil, err
}

// ProvenLife returns the life of the cell that a folder is from, by a copy of the state that a monitor has signed, or nil.
func ProvenLife(fs disk.FS, identify func([]byte) (*node.Peer, error)) *wire.Life {
	kept, _ := ReadKeptState(fs) // what cannot be read proves nothing
	stateCopy := kept.GetCopy()
	if stateCopy == nil {
		return nil
	}
	signed := stateCopy.Signed()
	isSigned := slices.ContainsFunc(monitorKeysIn(kept, identify), func(key node.Key) bool { return key.Verify(signed, stateCopy.Signature) })
	state := new(wire.State)
	if !isSigned || proto.Unmarshal(stateCopy.State, state) != nil || state.Round == 0 {
		return nil
	}
	return state.Life()
}

func monitorKeysIn(kept *wire.KeptState, identify func([]byte) (*node.Peer, error)) (keys []node.Key) {
	for _, certificate := range kept.GetMonitors()[:min(len(kept.GetMonitors()), maxMonitorKeys)] {
		signer, err := identify(certificate)
		if err == nil && signer.Kind == node.Monitor {
			keys = append(keys, signer.Key)
		}
	}
	return keys
}
