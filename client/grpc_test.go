package client_test

import (
	"fmt"
	"slices"
	"strings"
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
	// Only a new forward makes it lose a race.
	for _, rival := range []struct {
		op   meta.Op
		want meta.Code
	}{{meta.OpSymlink, meta.Overloaded}, {meta.OpCreate, meta.OK}} {
		cells[0].Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
			if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == meta.OpRename }) {
				for _, op := range []meta.Op{meta.OpUnlink, rival.op} {
					cells[0].Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: op, Path: "current", Value: "/moved-to-cell-"}})
				}
			}
			return gatewaytest.Answered
		})
		expect(t, codeIn(first.Rename(t.Context(), &api.RenameRequest{Path: "/new", ToPath: "/current"})), rival.want)
	}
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

func TestNoUserMakesAStrayThroughASymlinkOfTheSameFrame(t *testing.T) {
	cells, admin := threeCells(t)
	must(admin.MakeVolume(t.Context(), "/deeds", 0o755, "cell-0"))
	must(join(t, cells[0], gatewaytest.User, ample).MakeVolume(t.Context(), "/hers", 0o755, "cell-1"))
	made := inOneFrame(t, byGRPC(t, cells, 1, gatewaytest.User),
		meta.Request{Op: meta.OpSymlink, Path: "hers/up", Value: "/"}, meta.Request{Op: meta.OpMkdir, Path: "hers/up/deeds"})
	if made.Code == meta.OK {
		t.Error("a user has made a stray")
	}
}

func TestNoUserMakesAStrayByAPathThatChangesAfterTheCheck(t *testing.T) {
	cells, admin := threeCells(t)
	ctx, ada, second := t.Context(), join(t, cells[0], gatewaytest.User, ample), byGRPC(t, cells, 1, gatewaytest.User)
	var id uint64
	for _, session := range []uint64{0, must(second.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 600_000})).Session & meta.MaxNumber} {
		for _, op := range []meta.Op{meta.OpMknod, meta.OpLink, meta.OpRename} {
			// Each of these is exchanged for a symlink, after which the way leads to the root.
			for way, target := range map[string]string{"d": "/", "f": "/", "none": "/", "d/..": ".", "f/..": ".", "none/..": "."} {
				id++
				v := fmt.Sprint("v", id)
				must(ada.MakeVolume(ctx, v, 0o755, "cell-1"))
				must(ada.Mkdir(ctx, v+"/d", 0o755))
				must(ada.Create(ctx, v+"/f", 0o644, client.Content{}))
				must(ada.Create(ctx, v+"/source", 0o644, client.Content{}))
				changed := v + "/" + strings.TrimSuffix(way, "/..")
				justBefore(cells[1], op, meta.Request{Op: meta.OpRmdir, Path: changed}, meta.Request{Op: meta.OpUnlink, Path: changed},
					meta.Request{Op: meta.OpSymlink, Path: changed, Value: target})
				write := meta.Request{Op: op, Path: v + "/source", ToPath: v + "/" + way + "/deeds"}
				if op == meta.OpMknod {
					write = meta.Request{Op: op, Path: write.ToPath, Type: meta.TypeFIFO}
				}
				if session != 0 {
					write.Session, write.ID = session, id
				}
				code := inOneFrame(t, second, write).Code
				if _, err := must(admin.client.Admin("cell-1")).Do(ctx, &meta.Request{Op: meta.OpStat, Path: "deeds"}); err == nil {
					t.Fatalf("%v by way of %s has made a stray, and got %v", op, way, code)
				}
			}
		}
	}
}

func TestAUsersProgramWritesThroughAnySymlinkOfItsCell(t *testing.T) {
	cells, _ := threeCells(t)
	ctx, ada, second := t.Context(), join(t, cells[0], gatewaytest.User, ample), byGRPC(t, cells, 1, gatewaytest.User)
	must(ada.MakeVolume(ctx, "/hers", 0o755, "cell-1"))
	must(ada.Mkdir(ctx, "/hers/d", 0o755))
	for name, target := range map[string]string{"absolute": "/hers/d", "relative": "d", "file": "/hers/d/f"} {
		must(ada.Symlink(ctx, target, "/hers/"+name))
	}
	for _, way := range []string{"/hers/d/", "/hers/absolute/", "/hers/relative/", "/hers/d/../d/", "/hers/../hers/d/"} {
		must(second.Create(ctx, &api.CreateRequest{Path: way + "f"}))
		expect(t, codeIn(second.Create(ctx, &api.CreateRequest{Path: way + "f/g"})), meta.NotDirectory)
		must(second.Link(ctx, &api.LinkRequest{Path: "/hers/file", Follow: true, ToPath: way + "g"}))
		must(second.Rename(ctx, &api.RenameRequest{Path: way + "g", ToPath: "/hers/g"}))
		must(second.Rename(ctx, &api.RenameRequest{Path: "/hers/d/f", ToPath: way + "h"}))
	}
}

func TestAWriteInASessionNeverFailsAGuardThatItDidNotGive(t *testing.T) {
	remove, create := meta.Request{Op: meta.OpUnlink, Path: "current"}, meta.Request{Op: meta.OpCreate, Path: "current"}
	idleForward := meta.Request{Op: meta.OpSymlink, Path: "current", Value: "current/moved-to-cell-2/in-place-of-0"}
	for _, before := range []meta.Request{remove, create, idleForward} {
		for _, write := range []meta.Request{remove, {Op: meta.OpRename, Path: "new", ToPath: "current"}, {Op: meta.OpRename, Path: "current", ToPath: "new"}} {
			cells, _ := threeCells(t)
			second := byGRPC(t, cells, 1, gatewaytest.Admin)
			cells[1].Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpCreate, Path: "new"}})
			cells[1].Plant(meta.Call{Caller: gatewaytest.Admin, Request: before})
			write.Session, write.ID = must(second.OpenSession(t.Context(), &api.OpenSessionRequest{TtlMs: 600_000})).Session, 1
			justBefore(cells[1], write.Op, remove, create)
			if code := inOneFrame(t, second, write).Code; code != meta.OK {
				t.Errorf("after %v, %v of %q got %v", before.Op, write.Op, write.Path, code)
			}
		}
	}
}

func TestARenameInASessionThatLosesARaceIsToldSo(t *testing.T) {
	cells, u := threeCells(t)
	ctx, first := t.Context(), byGRPC(t, cells, 0, gatewaytest.Admin)
	must(u.Create(ctx, "/new", 0o644, client.Content{}))
	justBefore(cells[0], meta.OpRename, meta.Request{Op: meta.OpSymlink, Path: "current", Value: "current/moved-to-cell-1/in-place-of-0"})
	rename := &api.RenameRequest{Path: "/new", ToPath: "/current", Session: u.ownSession(t), RequestId: 1}
	expect(t, codeIn(first.Rename(ctx, rename)), meta.Conflict)
	expect(t, codeIn(first.Rename(ctx, rename)), meta.Conflict)
	cells[0].Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpUnlink, Path: "current"}})
	rename.RequestId++
	must(first.Rename(ctx, rename))
}

func TestAForwardThatIsMadeBetweenTheReadsOfARenameIsKept(t *testing.T) {
	cells, u := threeCells(t)
	must(u.Create(t.Context(), "/name", 0o644, client.Content{}))
	interposeOnce(cells[0], func(call meta.Call) bool { return call.Op == meta.OpStat && call.Path == "other" },
		meta.Request{Op: meta.OpUnlink, Path: "name"},
		meta.Request{Op: meta.OpSymlink, Path: "name", Value: "name/moved-to-cell-1/in-place-of-0"},
		meta.Request{Op: meta.OpSymlink, Path: "other", Value: "/moved-to-cell-"})
	rename := &api.RenameRequest{Path: "name", ToPath: "other"}
	expect(t, codeIn(byGRPC(t, cells, 0, gatewaytest.Admin).Rename(t.Context(), rename)), meta.NotPermitted)
}

func TestAVolumeThatIsMadeDuringAWriteByADetourKeepsItsName(t *testing.T) {
	for _, path := range []string{"v/up/deeds", "v/../deeds"} {
		for _, write := range []meta.Request{{Op: meta.OpUnlink, Path: path}, {Op: meta.OpRename, Path: "v/f", ToPath: path}} {
			cells, u := threeCells(t)
			must(u.MakeVolume(t.Context(), "/v", 0o755, "cell-0"))
			must(u.Symlink(t.Context(), "/", "/v/up"))
			must(u.Create(t.Context(), "/v/f", 0o644, client.Content{}))
			justBefore(cells[0], write.Op, meta.Request{Op: meta.OpSymlink, Path: "deeds", Value: "deeds/moved-to-cell-1/in-place-of-0"})
			if code := inOneFrame(t, byGRPC(t, cells, 0, gatewaytest.Admin), write).Code; code != meta.NotPermitted {
				t.Errorf("%v at %q got %v", write.Op, path, code)
			}
		}
	}
}

func TestNoVaultIsMadeBeneathAStray(t *testing.T) {
	cells, u := threeCells(t)
	ctx, second := t.Context(), byGRPC(t, cells, 1, gatewaytest.Admin)
	must(u.MakeVolume(ctx, "/genuine", 0o755, "cell-1"))
	must(second.Mkdir(ctx, &api.MkdirRequest{Path: "/stray"}))
	for path, want := range map[string]meta.Code{"/deeds": meta.NotPermitted, "/stray/deeds": meta.NotPermitted, "/genuine/deeds": meta.OK} {
		must(second.Mkdir(ctx, &api.MkdirRequest{Path: path}))
		if got := inOneFrame(t, second, meta.Request{Op: meta.OpMakeVault, Path: path, TTL: 60_000}).Code; got != want {
			t.Errorf("a vault at %s got %v", path, got)
		}
	}
}

func TestNoUserTakesTheNameOfAVaultThatIsNotReserved(t *testing.T) {
	cells, u := threeCells(t)
	must(u.MakeVolume(t.Context(), "/deeds", 0o777, "cell-1"))
	must(u.Do(t.Context(), &meta.Request{Op: meta.OpMakeVault, Path: "/deeds", TTL: 60_000}))
	for cell := range cells {
		for _, write := range []meta.Request{
			{Op: meta.OpUnlink, Path: "deeds"},
			{Op: meta.OpRename, Path: "deeds", ToPath: "old"},
			{Op: meta.OpMkdir, Path: "deeds"},
			{Op: meta.OpSymlink, Path: "deeds", Value: "deeds/moved-to-cell-2/in-place-of-0"},
		} {
			if inOneFrame(t, byGRPC(t, cells, cell, gatewaytest.User), write).Code == meta.OK {
				t.Errorf("cell %d took her %v", cell, write.Op)
			}
		}
	}
}

func TestAPipelineGivesALaterHolderAHigherToken(t *testing.T) {
	cells, u := threeCells(t)
	ctx, second := t.Context(), byGRPC(t, cells, 1, gatewaytest.Admin)
	must(u.MakeVolume(ctx, "/films", 0o755, "cell-1"))
	earlier := must(u.Acquire(ctx, "/films", meta.Exclusive, ample))
	must(0, earlier.Release(ctx))
	session := inOneFrame(t, second, meta.Request{Op: meta.OpOpenSession, TTL: 600_000}).Session
	later := inOneFrame(t, second, meta.Request{Op: meta.OpAcquire, Path: "films", LeaseMode: meta.Exclusive, TTL: 600_000, Session: session, ID: 1})
	if later.Code != meta.OK {
		t.Fatal(later.Code)
	}
	if later.Lease.ID <= earlier.ID {
		t.Errorf("the lower token %d was granted after %d", later.Lease.ID, earlier.ID)
	}
	fenced := meta.Request{Op: meta.OpMkdir, At: later.Lease.Inode, Path: "d", Lease: later.Lease.ID, Session: session, ID: 2}
	if made := inOneFrame(t, second, fenced); made.Attr.Inode != must(u.client.Stat(ctx, "/films/d")).Inode {
		t.Errorf("a write with those numbers got %+v", made)
	}
	if code := inOneFrame(t, second, meta.Request{Op: meta.OpStat, At: meta.InCell(2, 2)}).Code; code != meta.CrossVolume {
		t.Errorf("another cell's number got %v", code)
	}
}

func TestANameIsRefusedInTheCellOfItsStray(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	must(u.MakeVolume(ctx, "/new", 0o755, "cell-1"))
	must(byGRPC(t, cells, 1, gatewaytest.Admin).Mkdir(ctx, &api.MkdirRequest{Path: "/films"}))
	expect(t, errorOf(u.MakeVolume(ctx, "/films", 0o755, "cell-1")), meta.NotPermitted)
	expect(t, u.Rename(ctx, "/new", "/films", 0), meta.CrossVolume)
	must(u.Mkdir(ctx, "/films", 0o755))
}

func TestAProgramSeesTheTrueLimitsOfAVolumeThatAwaitsItsCount(t *testing.T) {
	cells, u := threeCells(t)
	must(u.MakeVolume(t.Context(), "/v", 0o755, "cell-0"))
	limits := meta.Usage{FileLimit: 200, ByteLimit: 1000}
	limits.MarkAwaiting()
	must(0, u.SetQuota(t.Context(), "/v", limits.FileLimit, limits.ByteLimit))
	shown := must(byGRPC(t, cells, 0, gatewaytest.User).Usage(t.Context(), &api.PathRequest{Path: "/v"}))
	if shown.FileLimit != 200 || shown.ByteLimit != 1000 {
		t.Errorf("it sees %v", shown)
	}
}
