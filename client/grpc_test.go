package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// byGRPC is a program that talks to one cell, beside the Go client.
func byGRPC(t *testing.T, cells []*gatewaytest.Cell, index int, caller meta.Caller) api.MetadataClient {
	identity := cells[index].Credentials(caller).ClientConfig(fmt.Sprint("cell-", index))
	soon := grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 20 * time.Millisecond, MaxDelay: time.Second, Multiplier: 1}, MinConnectTimeout: ample})
	conn := must(grpc.NewClient(cells[index].Gateways[0].Address, soon, grpc.WithTransportCredentials(credentials.NewTLS(identity))))
	t.Cleanup(func() { conn.Close() })
	return api.NewMetadataClient(conn)
}

func codeIn[T any](_ T, err error) error {
	if err == nil {
		return nil
	}
	return api.CodeError(err)
}

func TestNoProgramTakesAwayAForwardThatCounts(t *testing.T) {
	cells, u := threeCells(t)
	ctx, first := t.Context(), byGRPC(t, cells, 0, gatewaytest.Admin)
	must(u.MakeVolume(ctx, "/v", 0o755, "cell-0"))
	must(u.Symlink(ctx, "/", "/v/up"))
	must(u.Create(ctx, "/deeds", 0o644, client.Content{}))
	earlier := &api.RemoveRequest{Path: "/deeds", Session: u.ownSession(t), RequestId: 1}
	must(first.Unlink(ctx, earlier))
	must(u.MakeVolume(ctx, "/deeds", 0o755, "cell-1"))
	expect(t, codeIn(first.Unlink(ctx, earlier)), meta.OK)

	forward := must(first.Stat(ctx, &api.PathRequest{Path: "/deeds"})).Inode
	for _, path := range []string{"/deeds", "./deeds/", "/v/../deeds", "/v/up/deeds"} {
		expect(t, codeIn(first.Unlink(ctx, &api.RemoveRequest{Path: path, Override: true})), meta.NotPermitted)
		expect(t, codeIn(first.Unlink(ctx, &api.RemoveRequest{Path: path, IfInode: forward})), meta.NotPermitted)
		expect(t, codeIn(first.Rename(ctx, &api.RenameRequest{Path: path, ToPath: "/old"})), meta.NotPermitted)
		expect(t, codeIn(first.Rename(ctx, &api.RenameRequest{Path: "/v/up", ToPath: path})), meta.NotPermitted)
		expect(t, codeIn(first.Rename(ctx, &api.RenameRequest{Path: "/v", ToPath: path, Exchange: true})), meta.NotPermitted)
	}
	if cell := join(t, cells[0], gatewaytest.User, ample).cellOf(t, "/deeds"); cell != "cell-1" {
		t.Errorf("the name leads to %s", cell)
	}

	// Once the name is back, the forward that led there is on nobody's way.
	must(0, u.Rmdir(ctx, "/deeds"))
	must(u.MakeVolume(ctx, "/deeds", 0o755, "cell-0"))
	must(byGRPC(t, cells, 1, gatewaytest.Admin).Unlink(ctx, &api.RemoveRequest{Path: "/deeds"}))
}

func TestNoUsersProgramMakesAStray(t *testing.T) {
	cells, admin := threeCells(t)
	ctx, ada, second := t.Context(), join(t, cells[0], gatewaytest.User, ample), byGRPC(t, cells, 1, gatewaytest.User)
	must(admin.MakeVolume(ctx, "/deeds", 0o755, "cell-0"))
	must(ada.MakeVolume(ctx, "/hers", 0o755, "cell-1"))
	must(second.Symlink(ctx, &api.SymlinkRequest{Path: "/hers/up", Target: "/"}))
	must(second.Create(ctx, &api.CreateRequest{Path: "/hers/up/hers/f"}))
	expect(t, codeIn(second.Create(ctx, &api.CreateRequest{Path: "/hers/up/missing/f"})), meta.NotFound)
	for _, path := range []string{"/deeds", "free", "/hers/../deeds", "/hers/up/deeds"} {
		expect(t, codeIn(second.Mkdir(ctx, &api.MkdirRequest{Path: path})), meta.NotPermitted)
		expect(t, codeIn(second.Link(ctx, &api.LinkRequest{Path: "/hers/f", ToPath: path})), meta.NotPermitted)
		expect(t, codeIn(second.Rename(ctx, &api.RenameRequest{Path: "/hers/f", ToPath: path})), meta.NotPermitted)
	}
}

func TestAGRPCProgramAndTheGoClientAgreeOnNumbers(t *testing.T) {
	cells, u := threeCells(t)
	ctx, second := t.Context(), byGRPC(t, cells, 1, gatewaytest.Admin)
	films, far := must(u.MakeVolume(ctx, "/films", 0o755, "cell-1")), must(u.MakeVolume(ctx, "/far", 0o755, "cell-2"))
	earlier := must(u.Acquire(ctx, "/films", meta.Exclusive, ample))
	must(0, earlier.Release(ctx))
	session := must(second.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 600_000})).Session
	later := must(second.Acquire(ctx, &api.AcquireRequest{Path: "/films", LeaseMode: api.LeaseMode_EXCLUSIVE, TtlMs: 600_000, Session: session, RequestId: 1}))
	if later.Lease <= earlier.ID || later.Inode != films.Inode {
		t.Fatalf("%v was granted after %+v", later, earlier.Lease)
	}
	if holder := must(u.client.Do(ctx, &meta.Request{Op: meta.OpGetLease, Lease: later.Lease})).Session; holder != session {
		t.Errorf("the holder is %d, and not %d", holder, session)
	}
	must(second.Mkdir(ctx, &api.MkdirRequest{At: films.Inode, Path: "d", Fence: later.Lease, Session: session, RequestId: 2}))
	expect(t, codeIn(second.Stat(ctx, &api.PathRequest{At: far.Inode})), meta.CrossVolume)
}

func TestAForwardThatIsMadeWhileAWriteIsCheckedIsKept(t *testing.T) {
	for _, write := range []meta.Request{{Op: meta.OpUnlink, Path: "name"}, {Op: meta.OpRename, Path: "other", ToPath: "name"}} {
		cells, u := threeCells(t)
		must(u.Create(t.Context(), "/name", 0o644, client.Content{}))
		must(u.Create(t.Context(), "/other", 0o644, client.Content{}))
		interposeOnce(cells[0], func(call meta.Call) bool { return call.Op == write.Op },
			meta.Request{Op: meta.OpUnlink, Path: "name"},
			meta.Request{Op: meta.OpSymlink, Path: "name", Value: "name/moved-to-cell-1/in-place-of-0"})
		expect(t, errorOf(must(u.client.Admin("cell-0")).Do(t.Context(), &write)), meta.NotPermitted)
	}
}

func TestNoWriteOvertakesTheMakingOfItsVolumeInOneFrame(t *testing.T) {
	cells, _ := threeCells(t)
	bulk := join(t, cells[0], gatewaytest.User, ample).Bulk()
	for _, outcome := range bulk.MakeVolumeTogether(t.Context(), 1,
		&meta.Request{Op: meta.OpMkdir, Path: "hers", Mode: 0o755}, &meta.Request{Op: meta.OpSetXattr, Path: "hers", Name: "user.note"}) {
		expect(t, outcome.Err, meta.OK)
	}
}

// justBefore runs an administrator's writes just before the first call of an operation, wherever in its round that is.
func justBefore(cell *gatewaytest.Cell, op meta.Op, writes ...meta.Request) {
	atNth(cell, op, 1, func() gatewaytest.Fate {
		for _, write := range writes {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: write})
		}
		return gatewaytest.Answered
	})
}

// inOneFrame sends writes together, and returns the answer to the last.
func inOneFrame(t *testing.T, program api.MetadataClient, writes ...meta.Request) (last meta.Reply) {
	var items []byte
	for i, write := range writes {
		items = api.AppendItem(items, uint64(i+1), write.Append(nil))
	}
	stream := must(program.Pipeline(t.Context()))
	must(0, stream.Send(&api.Frame{Items: items}))
	for {
		for tag, reply, rest, ok := api.CutItem(must(stream.Recv()).Items); ok; tag, reply, rest, ok = api.CutItem(rest) {
			if tag == uint64(len(writes)) {
				must(0, last.Decode(string(reply)))
				return last
			}
		}
	}
}

func TestAForwardIsKeptFromAPathThatLeadsToItOnlyAfterTheCheck(t *testing.T) {
	for _, write := range []meta.Request{
		{Op: meta.OpRename, Path: "v/up/deeds", ToPath: "old"},
		{Op: meta.OpRename, Path: "v/f", ToPath: "v/up/deeds"},
		{Op: meta.OpRename, Path: "v/swapped", ToPath: "deeds"},
		{Op: meta.OpUnlink, Path: "v/d/../../deeds"},
	} {
		cells, u := threeCells(t)
		must(u.MakeVolume(t.Context(), "/v", 0o755, "cell-0"))
		must(u.Create(t.Context(), "/v/f", 0o644, client.Content{}))
		must(u.Mkdir(t.Context(), "/v/swapped", 0o755))
		must(u.MakeVolume(t.Context(), "/deeds", 0o755, "cell-1"))
		justBefore(cells[0], write.Op,
			meta.Request{Op: meta.OpSymlink, Path: "v/up", Value: "/"}, meta.Request{Op: meta.OpMkdir, Path: "v/d"},
			meta.Request{Op: meta.OpRmdir, Path: "v/swapped"}, meta.Request{Op: meta.OpCreate, Path: "v/swapped"})
		if code := inOneFrame(t, byGRPC(t, cells, 0, gatewaytest.Admin), write).Code; code != meta.NotPermitted {
			t.Errorf("%v of %q to %q got %v", write.Op, write.Path, write.ToPath, code)
		}
	}
}

func TestARenameWithNoSessionNeverFailsAGuardThatItDidNotGive(t *testing.T) {
	cells, u := threeCells(t)
	must(u.Create(t.Context(), "/current", 0o644, client.Content{}))
	must(u.Create(t.Context(), "/new", 0o644, client.Content{}))
	first := byGRPC(t, cells, 0, gatewaytest.Admin)
	expect(t, codeIn(first.Rename(t.Context(), &api.RenameRequest{Path: "/new", ToPath: "/current", IfVersion: 12345})), meta.VersionMismatch)
	expect(t, codeIn(first.Rename(t.Context(), &api.RenameRequest{Path: "/new", ToPath: "/current", NoReplace: true})), meta.Exists)
	cells[0].Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == meta.OpRename }) {
			for _, op := range []meta.Op{meta.OpUnlink, meta.OpCreate} {
				cells[0].Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: op, Path: "current"}})
			}
		}
		return gatewaytest.Answered
	})
	expect(t, codeIn(first.Rename(t.Context(), &api.RenameRequest{Path: "/new", ToPath: "/current"})), meta.Overloaded)
}

func TestAVolumesOwnNameIsAnsweredWithoutTheFirstCell(t *testing.T) {
	cells, u := threeCells(t)
	must(u.MakeVolume(t.Context(), "/hers", 0o755, "cell-1"))
	cells[0].Gateways[0].Kill()
	expect(t, codeIn(byGRPC(t, cells, 1, gatewaytest.User).Mkdir(t.Context(), &api.MkdirRequest{Path: "/hers"})), meta.Exists)
}

func TestANumberedWriteFindsThatAnotherCellsVolumeExists(t *testing.T) {
	u := inTwoCells(t)
	mkdir := meta.Request{Op: meta.OpMkdir, Path: "/one", Session: u.ownSession(t), ID: 1}
	for range 2 {
		expect(t, errorOf(u.client.Do(t.Context(), &mkdir)), meta.Exists)
	}
}
