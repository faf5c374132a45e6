package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// An admission that accepts a loss may lose the revocation of whoever gives it, and then no node knows of that.
// So it needs the word of the authority, whose folder has noted every revocation.

// mostStaged is three times the entries that an admission brings for a full list, which administrators may overfill.
const mostStaged = 2 * revocation.MaxEntries

// staged has the entries for a connection's next admission.
type staged struct {
	mu      sync.Mutex
	entries []string
	// revocations counts those that the entries are of.
	revocations uint32
}

func (s *staged) add(in *api.AdmitRequest) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if in.Staged == 0 {
		s.entries, s.revocations = nil, 0
	}
	if in.Staged != s.revocations {
		return api.StatusError(fmt.Errorf("%w: the connection has been replaced since the first revocations were sent; try again", meta.NoMajority))
	}
	for _, request := range in.Revocations {
		entries, err := entriesOf(request)
		if err == nil && len(s.entries) >= mostStaged {
			err = fmt.Errorf("%w: those are more revocations than a cell can have", meta.Invalid)
		}
		if err != nil {
			return api.StatusError(err)
		}
		s.entries = append(s.entries, entries...)
		s.revocations++
	}
	return nil
}

func (s *staged) take() (entries []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	entries, s.entries, s.revocations = s.entries, nil, 0
	return entries
}

func (s cellService) Admit(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	return s.AdmitRevoking(ctx, new(api.AdmitRequest))
}

func (s cellService) AdmitAcceptingLoss(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	return s.AdmitRevoking(ctx, &api.AdmitRequest{AcceptLoss: true})
}

func (s cellService) StageRevocations(ctx context.Context, in *api.AdmitRequest) (*emptypb.Empty, error) {
	err := needAdmin(ctx, "steer the cell")
	if err == nil {
		err = identityOf(ctx).staged.add(in)
	}
	return new(emptypb.Empty), err
}

// AdmitRevoking passes on an acceptance without the authority's word as a plain admission, which may well be enough.
func (s cellService) AdmitRevoking(ctx context.Context, in *api.AdmitRequest) (*emptypb.Empty, error) {
	_, err := s.StageRevocations(ctx, in)
	if err != nil {
		return nil, err
	}
	who := identityOf(ctx)
	acceptsLoss := in.AcceptLoss && pki.AuthorityKey(s.credentials.Trust).Verify(pki.LossAcceptedBy(who.certificate()), in.AuthoritySignature)
	reply, err := s.order(ctx, &wire.Command{Kind: wire.Command_ADMIT, AcceptLoss: acceptsLoss, Revoked: who.staged.take()})
	if refusal := status.Convert(err); in.AcceptLoss && !acceptsLoss && strings.Contains(refusal.Message(), "--accept-loss") {
		explained := refusal.Proto()
		explained.Message += ". That needs the word of the cluster's authority: give its folder with --dir"
		err = status.ErrorProto(explained)
	}
	return reply, err
}
