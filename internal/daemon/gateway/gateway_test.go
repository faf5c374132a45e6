package gateway_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"ledgerline/api"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func must[T any](value T, err error) T { return gatewaytest.Must(value, err) }

func errorOf[T any](_ T, err error) error { return err }

func dialWith(t *testing.T, cell *gatewaytest.Cell, config *tls.Config) *grpc.ClientConn {
	conn := must(grpc.NewClient(cell.Gateways[0].Address,
		grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithStaticStreamWindowSize(64<<10)))
	t.Cleanup(func() { conn.Close() })
	return conn
}

func dial(t *testing.T, cell *gatewaytest.Cell, caller meta.Caller) *grpc.ClientConn {
	return dialWith(t, cell, cell.Credentials(caller).ClientConfig(gatewaytest.Name))
}

func expect(t *testing.T, err error, want meta.Code) {
	t.Helper()
	if !errors.Is(api.CodeError(err), want) || !strings.HasPrefix(status.Convert(err).Message(), want.String()) {
		t.Errorf("got %v, want a status that names %v", err, want)
	}
}

func TestTypedNamespaceCalls(t *testing.T) {
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.Admin))
	dir := must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/d"}))
	digest := []byte(strings.Repeat("x", 32))
	file := must(m.Create(ctx, &api.CreateRequest{At: dir.Inode, Path: "f", Size: 7, Digest: digest, Locator: "blob"}))
	if dir.Mode != 0o755 || file.Mode != 0o644 || file.Size != 7 || file.Locator != "blob" || !slices.Equal(file.Digest, digest) {
		t.Errorf("made %v and %v", dir, file)
	}
	changed := must(m.SetAttr(ctx, &api.SetAttrRequest{Path: "/d/f", Mode: new(uint32(0)), Mtime: timestamppb.New(time.Unix(5, 0))}))
	if changed.Mode != 0 || changed.Mtime.Seconds != 5 || changed.Size != 7 {
		t.Errorf("SetAttr gave %v", changed)
	}
	must(m.Symlink(ctx, &api.SymlinkRequest{Path: "/d/s", Target: "f"}))
	must(m.Link(ctx, &api.LinkRequest{Path: "/d/s", Follow: true, ToPath: "/d/g"}))
	must(m.SetXattr(ctx, &api.SetXattrRequest{Path: "/d/g", Name: "k", Value: []byte{0xff}}))
	if value := must(m.GetXattr(ctx, &api.GetXattrRequest{Path: "/d/f", Name: "k"})).Value; string(value) != "\xff" {
		t.Errorf("the attribute is %q", value)
	}
	first := must(m.List(ctx, &api.ListRequest{Path: "/d", Limit: 2}))
	last := must(m.List(ctx, &api.ListRequest{Path: "/d", Page: first.NextPage}))
	if len(first.Entries) != 2 || len(last.Entries) != 1 || last.Entries[0].Attr.Target != "f" || last.NextPage != nil {
		t.Errorf("listed %v, then %v", first, last)
	}
	must(m.Retain(ctx, &api.RetainRequest{Path: "/d/f", RetainMode: api.RetainMode_GOVERNANCE, Until: timestamppb.New(time.Now().Add(time.Hour))}))
	expect(t, errorOf(m.Unlink(ctx, &api.RemoveRequest{Path: "/d/f"})), meta.Retained)
	must(m.Unlink(ctx, &api.RemoveRequest{Path: "/d/f", Override: true}))
	expect(t, errorOf(m.Rename(ctx, &api.RenameRequest{Path: "/d/s", ToPath: "/d/g", NoReplace: true})), meta.Exists)
	expect(t, errorOf(m.Mkdir(ctx, &api.MkdirRequest{Path: "/d/e", As: &api.User{Uid: 5}})), meta.AccessDenied)
	if err := errorOf(m.Stat(ctx, &api.PathRequest{Path: "/d/f"})); status.Code(err) != codes.NotFound {
		t.Errorf("a missing file gave %v", err)
	}
}

func TestTypedSessionCalls(t *testing.T) {
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.User))
	s := must(m.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 60_000})).Session
	create := &api.CreateRequest{Path: "f", Session: s, RequestId: 1}
	if once, again := must(m.Create(ctx, create)), must(m.Create(ctx, create)); once.Inode != again.Inode || once.Uid != 1000 {
		t.Errorf("created %v, then %v", once, again)
	}
	opened := must(m.Open(ctx, &api.OpenRequest{Path: "f", Write: true, LeaseMode: api.LeaseMode_EXCLUSIVE, TtlMs: 60_000, Session: s, RequestId: 2}))
	if holder := must(m.GetLease(ctx, &api.GetLeaseRequest{Lease: opened.Lease.Lease})); holder.Session != s {
		t.Errorf("the holder is %v", holder)
	}
	must(m.Close(ctx, &api.CloseRequest{Handle: opened.Handle, Lease: opened.Lease.Lease, Session: s, RequestId: 3}))
	expect(t, errorOf(m.Unlink(ctx, &api.RemoveRequest{Path: "f", Fence: opened.Lease.Lease, Session: s, RequestId: 4})), meta.LeaseLost)
	must(m.CloseSession(ctx, &api.SessionRequest{Session: s}))
	expect(t, errorOf(m.KeepAlive(ctx, &api.SessionRequest{Session: s})), meta.SessionEnded)
}

func TestTypedLockCalls(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, cell, gatewaytest.User))
	open := func() (session, handle uint64) {
		session = must(m.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 60_000})).Session
		return session, must(m.Open(ctx, &api.OpenRequest{Read: true, Session: session, RequestId: 1})).Handle
	}
	lock := &api.AcquireRequest{
		LockSpace: api.LockSpace_LOCK_SPACE_FCNTL, LockStart: 5, LockLength: 7, LeaseMode: api.LeaseMode_SHARED, TtlMs: 60_000, RequestId: 2,
	}
	lock.Session, lock.Handle = open()
	held := must(m.Acquire(ctx, lock))
	test := &api.GetLeaseRequest{LockSpace: lock.LockSpace, LockStart: 11, LeaseMode: api.LeaseMode_EXCLUSIVE}
	test.Session, test.Handle = open()
	if found := must(m.GetLease(ctx, test)); found.Lease.GetLease() != held.Lease || found.LockStart != 5 || found.LockLength != 7 {
		t.Errorf("on the last byte, found %v", found)
	}
	test.LockStart++
	if found := must(m.GetLease(ctx, test)); found.Lease != nil {
		t.Errorf("past the last byte, found %v", found)
	}
}

func TestTypedVaultAndQuotaCalls(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, cell, gatewaytest.Admin))
	dir := must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/v"}))
	watch := must(m.Watch(ctx, &api.ChangesRequest{Path: "/v"}))
	must(watch.Recv())
	must(m.SetQuota(ctx, &api.FiguresRequest{Path: "/v", Files: 4, Bytes: 100}))
	must(m.SetUsage(ctx, &api.FiguresRequest{Path: "/v", Files: 3, Bytes: 20}))
	must(m.MakeVault(ctx, &api.MakeVaultRequest{Path: "/v", RetainMode: api.RetainMode_COMPLIANCE, PeriodS: 60, SettleMs: 600_000}))
	if e := must(watch.Recv()).Events[0]; e.Operation != "MakeVault" || e.RetainMode != api.RetainMode_COMPLIANCE || e.PeriodS != 60 {
		t.Errorf("the event is %v", e)
	}
	s := must(m.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 60_000})).Session
	opened := must(m.CreateOpen(ctx, &api.CreateOpenRequest{Path: "/v/f", Write: true, Session: s, RequestId: 1}))
	if opened.Attr.Mode != 0o644 || opened.Vault.GetInode() != dir.Inode {
		t.Errorf("opened %v", opened)
	}
	must(m.SetAttrClose(ctx, &api.SetAttrRequest{Handle: opened.Handle, Size: new(uint64(7)), Locator: new("blob"), Session: s, RequestId: 2}))
	expect(t, errorOf(m.Stat(ctx, &api.PathRequest{Handle: opened.Handle, Session: s})), meta.BadHandle)
	u := must(m.Usage(ctx, &api.PathRequest{Path: "/v"}))
	if u.Files != 4 || u.Bytes != 27 || u.FileLimit != 4 || u.ByteLimit != 100 || u.Vault.GetSettleMs() != 600_000 {
		t.Errorf("the usage is %v", u)
	}
	expect(t, errorOf(m.Create(ctx, &api.CreateRequest{Path: "/v/g"})), meta.NoSpace)
	must(m.SetXattr(ctx, &api.SetXattrRequest{Path: "/v/f", Name: "k", Value: []byte("v")}))
	if x := must(m.List(ctx, &api.ListRequest{Path: "/v", WithXattrs: true})).Entries[0].Xattrs; len(x) != 1 || string(x[0].Value) != "v" {
		t.Errorf("the listed attributes are %v", x)
	}
	must(m.EndSessions(ctx, &api.EndSessionsRequest{Name: gatewaytest.Admin.Name}))
	expect(t, errorOf(m.KeepAlive(ctx, &api.SessionRequest{Session: s})), meta.SessionEnded)
}

func TestTypedLimitsBindAUser(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	ctx := t.Context()
	operator := api.NewMetadataClient(dial(t, cell, gatewaytest.Admin))
	user := api.NewMetadataClient(dial(t, cell, gatewaytest.User))
	watch := func(i int) error {
		dir := must(user.Mkdir(ctx, &api.MkdirRequest{Path: strings.Repeat("d", i+1)}))
		return errorOf(must(user.Watch(ctx, &api.ChangesRequest{At: dir.Inode})).Recv())
	}
	for i := range meta.ShareWatches {
		must(0, watch(i))
	}
	expect(t, watch(meta.ShareWatches), meta.NoSpace)
	shares := &api.SetSharesRequest{Name: gatewaytest.User.Name, Shares: 2}
	expect(t, errorOf(user.SetShares(ctx, shares)), meta.NotPermitted)
	must(operator.SetShares(ctx, shares))
	must(0, watch(meta.ShareWatches+1))

	must(operator.SetLongestTerm(ctx, &api.SetLongestTermRequest{PeriodS: 60}))
	retain := &api.RetainRequest{Path: "d", RetainMode: api.RetainMode_GOVERNANCE, Until: timestamppb.New(time.Now().Add(time.Hour))}
	expect(t, errorOf(user.Retain(ctx, retain)), meta.NotPermitted)
	retain.Until = timestamppb.New(time.Now().Add(time.Minute))
	must(user.Retain(ctx, retain))
}

func TestWatchStreamsAndResumes(t *testing.T) {
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.User))
	expect(t, errorOf(must(m.Watch(ctx, &api.ChangesRequest{Path: "/"})).Recv()), meta.NotPermitted)
	must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/own"}))
	watch := must(m.Watch(ctx, &api.ChangesRequest{Path: "/own"}))
	must(watch.Recv())
	must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/own/a"}))
	page := must(watch.Recv())
	must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/own/a/b"}))
	resumed := must(must(m.Watch(ctx, &api.ChangesRequest{Path: "/own", Cursor: page.Cursor})).Recv())
	if e := append(page.Events, resumed.Events...); len(e) != 2 || e[0].Path != "a" || e[1].Path != "a/b" || e[1].Caller != "ada" {
		t.Errorf("the events are %v", e)
	}
}

func TestBadInputIsRefusedAndNeverSubmitted(t *testing.T) {
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		t.Errorf("%+v was submitted", calls)
		return gatewaytest.Answered
	})
	m := api.NewMetadataClient(dial(t, cell, gatewaytest.User))
	expect(t, errorOf(m.Mkdir(ctx, &api.MkdirRequest{Path: strings.Repeat("a", 5000)})), meta.NameTooLong)
	expect(t, errorOf(m.Mkdir(ctx, &api.MkdirRequest{Path: "a", As: &api.User{}})), meta.NotPermitted)
	expect(t, errorOf(m.Create(ctx, &api.CreateRequest{Path: "a", Digest: []byte("short")})), meta.Invalid)
	expect(t, errorOf(m.Mknod(ctx, &api.MknodRequest{Path: "a", Type: api.Type_FIFO + 256})), meta.Invalid)
	expect(t, errorOf(m.SetAttr(ctx, &api.SetAttrRequest{Path: "a", Mtime: &timestamppb.Timestamp{Seconds: 1 << 36}})), meta.Invalid)

	good := api.AppendItem(nil, 1, (&meta.Request{Op: meta.OpMkdir, Path: "a"}).Append(nil))
	sendFrame := func(items []byte) error {
		stream := must(m.Pipeline(ctx))
		_ = stream.Send(&api.Frame{Items: items})
		return errorOf(stream.Recv())
	}
	expect(t, sendFrame(append(good, 2, 9)), meta.Invalid)
	expect(t, sendFrame(slices.Repeat(good, api.MaxFrameItems+1)), meta.Invalid)
	if err := sendFrame(make([]byte, 1<<20)); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("an oversized frame gave %v", err)
	}

	anonymous, forged := cell.Credentials(gatewaytest.Admin), gatewaytest.Start(t, 0).Credentials(gatewaytest.Admin)
	forged.Trust = anonymous.Trust
	bare := anonymous.ClientConfig(gatewaytest.Name)
	bare.Certificates = nil
	for _, config := range []*tls.Config{bare, forged.ClientConfig(gatewaytest.Name)} {
		if errorOf(api.NewMetadataClient(dialWith(t, cell, config)).Mkdir(ctx, &api.MkdirRequest{Path: "a"})) == nil {
			t.Error("a stranger was served")
		}
	}
}

// collect reads a pipeline to its end, and counts its replies by code.
func collect(t *testing.T, stream api.Metadata_PipelineClient) map[meta.Code]int {
	counts := map[meta.Code]int{}
	for {
		frame, err := stream.Recv()
		if err == io.EOF {
			return counts
		} else if err != nil {
			t.Fatal(err)
		}
		for _, reply, rest, ok := api.CutItem(frame.Items); ok; _, reply, rest, ok = api.CutItem(rest) {
			counts[meta.Code(reply[0])]++
		}
	}
}

func repeated(request meta.Request, times int) *api.Frame {
	return &api.Frame{Items: slices.Repeat(api.AppendItem(nil, 7, request.Append(nil)), times)}
}

func TestAFloodLeavesRoomForOthersAndForKeepalives(t *testing.T) {
	const frames, userCalls = 6, 16384
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	flood := must(api.NewMetadataClient(dial(t, cell, gatewaytest.User)).Pipeline(ctx))
	cell.Gateways[0].Hung.Store(true)
	for range frames {
		_ = flood.Send(repeated(meta.Request{Op: meta.OpStat}, api.MaxFrameItems))
	}
	_ = flood.Send(repeated(meta.Request{Op: meta.OpKeepAlive, Session: 9}, 1))
	_ = flood.Send(repeated(meta.Request{}, 1))
	// Refusals need no actor, and the last frame's marks the end of them.
	refused := 0
	for last := meta.OK; last != meta.Invalid; {
		for _, reply, rest, ok := api.CutItem(must(flood.Recv()).Items); ok; _, reply, rest, ok = api.CutItem(rest) {
			if last = meta.Code(reply[0]); last == meta.Overloaded {
				refused++
			}
		}
	}
	other := must(api.NewMetadataClient(dial(t, cell, meta.Caller{Name: "bob"})).Pipeline(ctx))
	_ = other.Send(&api.Frame{Items: slices.Concat(repeated(meta.Request{Op: meta.OpStat}, 100).Items, repeated(meta.Request{}, 1).Items)})
	must(other.Recv())
	cell.Gateways[0].Hung.Store(false)
	_, _ = flood.CloseSend(), other.CloseSend()
	if got := collect(t, flood); refused != frames*api.MaxFrameItems-userCalls || got[meta.OK] != userCalls || got[meta.SessionEnded] != 1 {
		t.Errorf("%d were refused, and the rest got %v", refused, got)
	}
	if got := collect(t, other); got[meta.OK] != 100 {
		t.Errorf("the other caller got %v", got)
	}
}

// fillPage returns a light request whose reply is just over meta.PageBytes.
func fillPage(t *testing.T, m api.MetadataClient) meta.Request {
	const links = 16
	for i := range links {
		must(m.Symlink(t.Context(), &api.SymlinkRequest{Path: strings.Repeat("s", i+1), Target: strings.Repeat("t", meta.MaxPath)}))
	}
	return meta.Request{Op: meta.OpList, Limit: links}
}

func TestUnreadRepliesAreBounded(t *testing.T) {
	const asked, userReplyBytes = 2000, 64 << 20
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	m := api.NewMetadataClient(dial(t, cell, gatewaytest.User))
	large := fillPage(t, m)
	var executed atomic.Int64
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		executed.Add(int64(len(calls)))
		return gatewaytest.Answered
	})
	stream := must(m.Pipeline(ctx))
	_, _ = stream.Send(repeated(large, asked)), stream.CloseSend()
	gatewaytest.Eventually(t, "all have run", func() bool { return executed.Load() == asked })
	must(m.Stat(ctx, &api.PathRequest{})) // by now the last reply has been put
	if got := collect(t, stream); got[meta.OK]+got[meta.Overloaded] != asked || got[meta.OK]*meta.PageBytes > userReplyBytes+1<<20 {
		t.Errorf("got %v", got)
	}
	stream = must(m.Pipeline(ctx))
	_, _ = stream.Send(repeated(large, 10)), stream.CloseSend()
	if got := collect(t, stream); got[meta.OK] != 10 {
		t.Errorf("once it had read them, the caller got %v", got)
	}
}

func TestStreamsAreCountedAndGivenBack(t *testing.T) {
	const userStreams = 2048
	m := api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.User))
	ctx, hangUp := context.WithCancel(t.Context())
	for range userStreams {
		must(m.Pipeline(ctx))
	}
	expect(t, errorOf(m.Stat(t.Context(), &api.PathRequest{})), meta.Overloaded)
	hangUp()
	gatewaytest.Eventually(t, "there is room again", func() bool { return errorOf(m.Stat(t.Context(), &api.PathRequest{})) == nil })
}

func TestOnlyAdministratorsSteerAndSeeProcesses(t *testing.T) {
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	admin, user := api.NewCellClient(dial(t, cell, gatewaytest.Admin)), api.NewCellClient(dial(t, cell, gatewaytest.User))
	expect(t, errorOf(user.PauseWrites(ctx, &api.PauseWritesRequest{LimitMs: 1})), meta.NotPermitted)
	expect(t, errorOf(user.ResumeWrites(ctx, &api.Pause{Checkpoint: 1})), meta.NotPermitted)
	expect(t, errorOf(user.Eject(ctx, &api.ExecutorRequest{Executor: "e1"})), meta.NotPermitted)
	expect(t, errorOf(admin.Eject(ctx, &api.ExecutorRequest{Executor: "e99"})), meta.Invalid)
	must(admin.Rebuild(ctx, &api.ExecutorRequest{Executor: "e1"}))
	if got := cell.Commands(); len(got) != 1 || got[0].Kind != wire.Command_REBUILD {
		t.Errorf("the monitor accepted %v", got)
	}
	full, plain := must(admin.Status(ctx, new(emptypb.Empty))), must(user.Status(ctx, new(emptypb.Empty)))
	if full.Nodes[0].Pid == 0 || full.Ejections[0].Evidence == nil || plain.Nodes[0].Pid != 0 || plain.Ejections[0].Evidence != nil {
		t.Errorf("an administrator sees %v, and a user %v", full, plain)
	}
}

func TestHealthAndStatusAdmitToBeingCutOff(t *testing.T) {
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	conn := dial(t, cell, gatewaytest.User)
	serving := func() bool {
		return must(grpc_health_v1.NewHealthClient(conn).Check(ctx, new(grpc_health_v1.HealthCheckRequest))).Status == grpc_health_v1.HealthCheckResponse_SERVING
	}
	gatewaytest.Eventually(t, "it serves", serving)
	cell.Gateways[0].Deaf.Store(true)
	gatewaytest.Eventually(t, "it does not", func() bool { return !serving() })
	if s := must(api.NewCellClient(conn).Status(ctx, new(emptypb.Empty))); !s.Stale || s.Voting != 0 {
		t.Errorf("the status is %v", s)
	}
}

func TestReflectionDescribesTheAPI(t *testing.T) {
	conn := dial(t, gatewaytest.Start(t, 1), gatewaytest.User)
	stream := must(grpc_reflection_v1.NewServerReflectionClient(conn).ServerReflectionInfo(t.Context()))
	_ = stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "ledgerline.v1.Metadata"},
	})
	if reply := must(stream.Recv()); len(reply.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
		t.Errorf("reflection answered %v", reply)
	}
}

// The views keep coming, and say that three seats vote.
func TestAnIdleGatewayTriesTheCellBeforeItVouchesForIt(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	admin := api.NewCellClient(dial(t, cell, gatewaytest.Admin))
	answers := func() bool { return !must(admin.Status(t.Context(), new(emptypb.Empty))).NotAnswering }
	gatewaytest.Eventually(t, "it answers", answers)
	for _, fate := range []gatewaytest.Fate{gatewaytest.Unanswered, gatewaytest.NoMajority} {
		cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return fate })
		gatewaytest.Eventually(t, "it does not", func() bool { return !answers() })
		cell.Decide(nil)
		gatewaytest.Eventually(t, "it answers again", answers)
	}
}
