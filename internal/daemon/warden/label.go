package warden

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/pki"
)

// An executor's disk may outlive the one with its key. So its folder has a label, which says whose store it is: the
// certificate of that incarnation. The executor can spoil that, to its own cost, but cannot make a later incarnation's.

const (
	labelName = "incarnation"
	// maxLabelBytes is more than any certificate with its chain.
	maxLabelBytes = 64 << 10
)

// label marks the folder as that of a key's incarnation, durably.
func (f folder) label(ctx context.Context, key *pki.Credentials) error {
	label := slices.Clone(key.Certificate.Raw)
	for _, certificate := range key.Chain {
		label = append(label, certificate.Raw...)
	}
	n, _ := pki.NodeOf(key.Certificate) // the warden has checked its keys
	if f.labelled(key.Trust, n) == n.Incarnation {
		return nil
	}
	file, err := f.createAnew(ctx, labelName)
	if err != nil {
		return err
	}
	_, err = file.Write(label)
	return errors.Join(err, file.Sync(), file.Close(), syncPath(string(f)))
}

// labelled returns the incarnation of an executor that the folder's label proves, or 0.
func (f folder) labelled(trust pki.Trust, n pki.Node) uint64 {
	label := f.readSmall(labelName, maxLabelBytes)
	if label == nil {
		return 0
	}
	peer, err := identify(trust.Ever(), n.Cell, label)
	if err != nil || peer.ID != n.ID {
		return 0
	}
	return peer.Incarnation
}

// labelFolder lets an executor start without a label, which only a second fault would miss.
func (sv *supervisor) labelFolder(ctx context.Context) {
	if sv.node.Kind != node.Executor {
		return
	}
	err := sv.folder.label(ctx, sv.credentials)
	if err != nil {
		sv.log.Warn("cannot label the folder with its incarnation", "error", err)
	}
}
