package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/meta"
)

const (
	// watchPollEvery is the least time for which a Watch that has caught up waits.
	watchPollEvery = 50 * time.Millisecond
	// watchRetryEvery is how long it waits after a refusal.
	watchRetryEvery = 250 * time.Millisecond
	// maxWatchOutages in a row outlast an election. After that the client should try another gateway.
	maxWatchOutages = 4
)

// metadataService implements api.MetadataServer.
type metadataService struct {
	api.UnsafeMetadataServer
	*gateway
}

// serve runs a typed request as the given operation, and converts its reply.
func serve[Out any](ctx context.Context, s metadataService, op meta.Op, in proto.Message, convert func(*meta.Reply) *Out) (*Out, error) {
	return serveWith(ctx, s, op, 0, in, convert)
}

// serveWith is serve for a call whose name stands for an operation with a flag.
func serveWith[Out any](ctx context.Context, s metadataService, op meta.Op, flag meta.Flags, in proto.Message, convert func(*meta.Reply) *Out) (*Out, error) {
	request, err := requestOf(op, in)
	if err != nil {
		return nil, api.StatusError(err)
	}
	request.Flags |= flag
	reply, err := s.do(ctx, request)
	if request.Op == meta.OpChanges {
		err = withLoss(err, request.Cursor)
	}
	if err != nil {
		return nil, err
	}
	return convert(reply), nil
}

// do submits one request and waits for its reply. Its errors are gRPC statuses.
func (s metadataService) do(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	if len(s.cells()) < 2 {
		return s.doLocal(ctx, request)
	}
	request, err := s.localized(*request)
	if err != nil {
		return nil, api.StatusError(err)
	}
	reply, err := s.doLocal(ctx, request)
	if err == nil {
		reply.Globalize(s.cellIndex)
	}
	return reply, err
}

// doLocal is do in the cell's own numbers.
func (s metadataService) doLocal(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	who := identityOf(ctx)
	if request.HasAmbiguousCursor() {
		return nil, api.StatusError(errAmbiguousCursor) // the bare code would not say what to do
	}
	if request.Session == 0 || !request.Op.NeedsID() {
		request.Unanswered = 0 // it is ignored wherever request_id is
	}
	var decoded meta.Call
	call, err := who.conn.Admit(nil, request.Append(nil), &decoded)
	if err != nil {
		return nil, api.StatusError(err)
	}
	rpcOf(ctx).wrote = !request.Op.IsRead()
	described := s.describe(who, &decoded.Request)
	voted, err := await(ctx, s.gateway, func(answer func([]byte)) {
		settle := recipient(func(reply []byte) {
			who.account.Settle(len(call))
			answer(reply)
		})
		held := heldBack{who: who}
		held.submit(described, call, settle, 0)
		held.release()
	})
	if err != nil {
		return nil, err
	}
	if refusal, refused := meta.RefusalIn(voted); refused {
		return nil, api.StatusError(refusal)
	}
	reply := new(meta.Reply)
	if reply.Decode(string(voted)) != nil {
		return nil, api.StatusError(fmt.Errorf("%w: the reply cannot be read", meta.OutcomeUnknown))
	}
	if rules := s.Rules(); reply.Code == meta.Invalid && rules != 0 && decoded.Needs() > rules {
		return nil, api.StatusError(fmt.Errorf("%w: the request needs rules %d, and the cell follows rules %d", meta.Invalid, decoded.Needs(), rules))
	}
	if reply.Code != meta.OK {
		return nil, api.StatusError(reply.Code)
	}
	return reply, nil
}

type recipient func(reply []byte)

func (r recipient) Deliver(_ uint64, reply []byte) { r(reply) }

// Watch reads changes whenever there may be some, so that each page of them is voted on like any reply.
func (s metadataService) Watch(in *api.ChangesRequest, stream api.Metadata_WatchServer) error {
	ctx, stop := context.WithCancel(stream.Context())
	defer stop()
	defer context.AfterFunc(s.taking, stop)()
	err := s.watch(ctx, in, stream)
	if s.taking.Err() != nil {
		return status.Error(codes.Unavailable, errLeaving.Error())
	}
	return err
}

func (s metadataService) watch(ctx context.Context, in *api.ChangesRequest, stream api.Metadata_WatchServer) error {
	request, err := requestOf(meta.OpChanges, in)
	if err != nil {
		return api.StatusError(err)
	}
	if err = s.beginWatch(ctx, request); err != nil {
		return withLoss(err, request.Cursor)
	}
	changed, leave := s.watchers.join(request.At & meta.MaxNumber)
	defer leave()
	for first, idle := true, false; ; first = false {
		reply, err := s.nextPage(ctx, request, idle)
		if err == nil && (first || reply.Cursor != request.Cursor) {
			err = stream.Send(changesOf(reply))
		}
		if err != nil {
			return withLoss(err, request.Cursor)
		}
		request.Cursor = reply.Cursor
		idle = len(reply.Events) == 0
		if reply.More && len(reply.Events) > 0 { // without events, More says that some are yet to be announced
			continue
		}
		err = pause(ctx, watchPollEvery)
		if err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// nextPage looks at an idle feed with the lightest read, since a read weighs what its limit allows.
func (s metadataService) nextPage(ctx context.Context, request *meta.Request, idle bool) (*meta.Reply, error) {
	if idle {
		light := *request
		light.Limit = 1
		reply, err := s.poll(ctx, &light)
		if err != nil || !reply.More || len(reply.Events) == 0 {
			return reply, err
		}
	}
	return s.poll(ctx, request)
}

// poll is do for a read that the gateway repeats by itself, so that a passing refusal is no concern of the client's.
func (s metadataService) poll(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	for outages := 0; ; {
		reply, err := s.do(ctx, request)
		if err == nil {
			return reply, nil
		}
		cause := api.CodeError(err)
		if errors.Is(cause, meta.NoMajority) && outages < maxWatchOutages && !s.cutOff.Load() {
			outages++
		} else if !errors.Is(cause, meta.Overloaded) {
			return nil, err
		}
		err = pause(ctx, watchRetryEvery)
		if err != nil {
			return nil, err
		}
	}
}

func pause(ctx context.Context, length time.Duration) error {
	select {
	case <-time.After(length):
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// beginWatch gives a request for changes its cursor, and names its directory by
// number, since the path may lead to another by the next poll.
func (s metadataService) beginWatch(ctx context.Context, changes *meta.Request) error {
	if changes.HasAmbiguousCursor() {
		return api.StatusError(errAmbiguousCursor)
	}
	find := *changes
	find.Op = meta.OpStat
	found, err := s.poll(ctx, &find)
	if err != nil {
		return err
	}
	if s.mayMistakeCursor(changes) {
		return api.StatusError(errCursorOfAnotherCell)
	}
	changes.At, changes.Path = found.Attr.Inode, ""
	if changes.Cursor != 0 {
		return nil
	}
	// It can be repeated, so it needs no session and no request ID.
	started, err := s.do(ctx, &meta.Request{Op: meta.OpWatch, At: changes.At, As: changes.As})
	if err == nil {
		changes.Cursor = started.Cursor
	}
	return err
}

func (s metadataService) Stat(ctx context.Context, in *api.PathRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpStat, in, attrReplyOf)
}

func (s metadataService) Readlink(ctx context.Context, in *api.PathRequest) (*api.ReadlinkReply, error) {
	return serve(ctx, s, meta.OpReadlink, in, targetOf)
}

func (s metadataService) List(ctx context.Context, in *api.ListRequest) (*api.ListReply, error) {
	return serve(ctx, s, meta.OpList, in, pageOf)
}

func (s metadataService) GetXattr(ctx context.Context, in *api.GetXattrRequest) (*api.ValueReply, error) {
	return serve(ctx, s, meta.OpGetXattr, in, valueOf)
}

func (s metadataService) ListXattr(ctx context.Context, in *api.PathRequest) (*api.ListXattrReply, error) {
	return serve(ctx, s, meta.OpListXattr, in, namesOf)
}

func (s metadataService) Create(ctx context.Context, in *api.CreateRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpCreate, in, attrReplyOf)
}

func (s metadataService) Mkdir(ctx context.Context, in *api.MkdirRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpMkdir, in, attrReplyOf)
}

func (s metadataService) Mknod(ctx context.Context, in *api.MknodRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpMknod, in, attrReplyOf)
}

func (s metadataService) Symlink(ctx context.Context, in *api.SymlinkRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpSymlink, in, attrReplyOf)
}

func (s metadataService) Link(ctx context.Context, in *api.LinkRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpLink, in, attrReplyOf)
}

func (s metadataService) Unlink(ctx context.Context, in *api.RemoveRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpUnlink, in, nothingOf)
}

func (s metadataService) Rmdir(ctx context.Context, in *api.RemoveRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpRmdir, in, nothingOf)
}

func (s metadataService) Rename(ctx context.Context, in *api.RenameRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpRename, in, nothingOf)
}

func (s metadataService) SetAttr(ctx context.Context, in *api.SetAttrRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpSetAttr, in, attrReplyOf)
}

func (s metadataService) SetXattr(ctx context.Context, in *api.SetXattrRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpSetXattr, in, attrReplyOf)
}

func (s metadataService) RemoveXattr(ctx context.Context, in *api.NameRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpRemoveXattr, in, attrReplyOf)
}

func (s metadataService) Retain(ctx context.Context, in *api.RetainRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpRetain, in, attrReplyOf)
}

func (s metadataService) Hold(ctx context.Context, in *api.NameRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpHold, in, attrReplyOf)
}

func (s metadataService) Unhold(ctx context.Context, in *api.NameRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpUnhold, in, attrReplyOf)
}

func (s metadataService) Changes(ctx context.Context, in *api.ChangesRequest) (*api.ChangesReply, error) {
	return serve(ctx, s, meta.OpChanges, in, changesOf)
}

func (s metadataService) Arrivals(ctx context.Context, in *api.ArrivalsRequest) (*api.ArrivalsReply, error) {
	return serveWith(ctx, s, meta.OpMoves, meta.Arrivals, in, arrivalsOf)
}

func (s metadataService) Unwatch(ctx context.Context, in *api.PathRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpUnwatch, in, nothingOf)
}

func (s metadataService) OpenSession(ctx context.Context, in *api.OpenSessionRequest) (*api.OpenSessionReply, error) {
	return serve(ctx, s, meta.OpOpenSession, in, sessionOf)
}

func (s metadataService) KeepAlive(ctx context.Context, in *api.SessionRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpKeepAlive, in, nothingOf)
}

func (s metadataService) CloseSession(ctx context.Context, in *api.SessionRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpCloseSession, in, nothingOf)
}

func (s metadataService) Open(ctx context.Context, in *api.OpenRequest) (*api.OpenReply, error) {
	return serve(ctx, s, meta.OpOpen, in, openedOf)
}

func (s metadataService) Close(ctx context.Context, in *api.CloseRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpClose, in, nothingOf)
}

func (s metadataService) Nonce(ctx context.Context, in *api.NonceRequest) (*api.ValueReply, error) {
	return serve(ctx, s, meta.OpNonce, in, valueOf)
}

func (s metadataService) Acquire(ctx context.Context, in *api.AcquireRequest) (*api.Lease, error) {
	return serve(ctx, s, meta.OpAcquire, in, leaseOf)
}

func (s metadataService) Renew(ctx context.Context, in *api.RenewRequest) (*api.Lease, error) {
	return serve(ctx, s, meta.OpRenew, in, leaseOf)
}

func (s metadataService) Release(ctx context.Context, in *api.ReleaseRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpRelease, in, nothingOf)
}

func (s metadataService) GetLease(ctx context.Context, in *api.GetLeaseRequest) (*api.GetLeaseReply, error) {
	return serve(ctx, s, meta.OpGetLease, in, holderOf)
}

func (s metadataService) CreateOpen(ctx context.Context, in *api.CreateOpenRequest) (*api.OpenReply, error) {
	return serveWith(ctx, s, meta.OpCreate, meta.AndOpen, in, openedOf)
}

func (s metadataService) SetAttrClose(ctx context.Context, in *api.SetAttrRequest) (*api.Attr, error) {
	return serveWith(ctx, s, meta.OpClose, meta.AndSet, in, attrReplyOf)
}

func (s metadataService) Usage(ctx context.Context, in *api.PathRequest) (*api.UsageReply, error) {
	return serve(ctx, s, meta.OpUsage, in, usageOf)
}

func (s metadataService) MakeVault(ctx context.Context, in *api.MakeVaultRequest) (*api.Attr, error) {
	return serve(ctx, s, meta.OpMakeVault, in, attrReplyOf)
}

func (s metadataService) SetQuota(ctx context.Context, in *api.FiguresRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpSetQuota, in, nothingOf)
}

func (s metadataService) SetUsage(ctx context.Context, in *api.FiguresRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpSetUsage, in, nothingOf)
}

func (s metadataService) SetShares(ctx context.Context, in *api.SetSharesRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpSetShares, in, nothingOf)
}

func (s metadataService) SetLongestTerm(ctx context.Context, in *api.SetLongestTermRequest) (*emptypb.Empty, error) {
	return serve(ctx, s, meta.OpSetLongestTerm, in, nothingOf)
}

func (s metadataService) EndSessions(ctx context.Context, in *api.EndSessionsRequest) (*api.EndSessionsReply, error) {
	return serve(ctx, s, meta.OpRevoke, in, remainderOf)
}
