package gateway_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAVaultLocksOnlyATypedDepositThatIsWhole(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, cell, gatewaytest.Admin))
	must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/v"}))
	must(m.MakeVault(ctx, &api.MakeVaultRequest{Path: "/v", RetainMode: api.RetainMode_COMPLIANCE, PeriodS: 86_400, SettleMs: 600_000}))
	s := must(m.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 600_000})).Session
	for i, name := range []string{"/v/part", "/v/whole", "/v/resumed"} {
		id := uint64(10 * i)
		handle := must(m.CreateOpen(ctx, &api.CreateOpenRequest{Path: name, Write: true, Abandon: true, Session: s, RequestId: id + 1})).Handle
		must(m.SetAttr(ctx, &api.SetAttrRequest{Handle: handle, Size: new(uint64(7)), Locator: new("blob"), Abandon: true, Session: s, RequestId: id + 2}))
		expect(t, errorOf(m.Unlink(ctx, &api.RemoveRequest{Path: name, IfClosed: true})), meta.Conflict)
		expect(t, errorOf(m.Open(ctx, &api.OpenRequest{Path: name, Write: true, IfClosed: true, Session: s, RequestId: id + 3})), meta.Conflict)
		if name != "/v/part" {
			must(m.SetAttr(ctx, &api.SetAttrRequest{Handle: handle, Whole: true, Session: s, RequestId: id + 4}))
		}
		if name == "/v/resumed" {
			must(m.SetAttr(ctx, &api.SetAttrRequest{Handle: handle, Abandon: true, Resume: true, Session: s, RequestId: id + 5}))
		}
		must(m.Close(ctx, &api.CloseRequest{Handle: handle, Session: s, RequestId: id + 6}))
	}
	cell.Skip(time.Hour)
	expect(t, errorOf(m.Unlink(ctx, &api.RemoveRequest{Path: "/v/whole"})), meta.Retained)
	must(m.Unlink(ctx, &api.RemoveRequest{Path: "/v/part"}))
	must(m.Unlink(ctx, &api.RemoveRequest{Path: "/v/resumed"}))
}

func TestATypedRenameChecksRetainsAndHolds(t *testing.T) {
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.Admin))
	digest := bytes.Repeat([]byte{1}, 32)
	must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/d"}))
	must(m.Create(ctx, &api.CreateRequest{Path: "/d/tmp", Size: 7, Digest: digest, Locator: "blob"}))
	watch := must(m.Watch(ctx, &api.ChangesRequest{Path: "/d"}))
	must(watch.Recv())
	until := timestamppb.New(time.Now().Add(time.Hour).Truncate(time.Second))
	rename := &api.RenameRequest{Path: "/d/tmp", ToPath: "/d/f", Whole: true, Size: 6, Digest: digest, Until: until, Hold: "case"}
	expect(t, errorOf(m.Rename(ctx, rename)), meta.Invalid)
	rename.RetainMode = api.RetainMode_GOVERNANCE
	expect(t, errorOf(m.Rename(ctx, rename)), meta.VersionMismatch)
	rename.Size = 7
	must(m.Rename(ctx, rename))
	file := must(m.Stat(ctx, &api.PathRequest{Path: "/d/f"}))
	if file.RetainMode != rename.RetainMode || file.RetainUntil.GetSeconds() != until.Seconds || !slices.Equal(file.Holds, []string{"case"}) {
		t.Errorf("the file is %v", file)
	}
	event := must(watch.Recv()).Events[0]
	if event.RetainMode != rename.RetainMode || event.Until.GetSeconds() != until.Seconds || event.Name != "case" {
		t.Errorf("the event is %v", event)
	}
}

func TestTypedCallsOfAWalk(t *testing.T) {
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.Admin))
	dir := must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/d", Mode: new(uint32(0o700))}))
	file := must(m.Create(ctx, &api.CreateRequest{Path: "/f", Size: 7, Locator: "blob"}))
	before := must(m.Arrivals(ctx, new(api.ArrivalsRequest)))
	must(m.Rename(ctx, &api.RenameRequest{Path: "/f", ToPath: "/d/f"}))
	after := must(m.Arrivals(ctx, &api.ArrivalsRequest{Cursor: before.Count}))
	if after.Count != before.Count+1 || len(after.Arrivals) != 1 || after.Arrivals[0].Inode != file.Inode || after.Arrivals[0].Directory != dir.Inode {
		t.Errorf("the arrivals were %v, then %v", before, after)
	}

	must(m.Symlink(ctx, &api.SymlinkRequest{Path: "/s", Target: "d"}))
	expect(t, errorOf(m.Stat(ctx, &api.PathRequest{Path: "/s/f", NoSymlinks: true})), meta.Loop)
	expect(t, errorOf(m.Unlink(ctx, &api.RemoveRequest{Path: "/s/f", NoSymlinks: true})), meta.Loop)
	for hide, want := range map[bool]string{false: "blob", true: ""} {
		found := must(m.Stat(ctx, &api.PathRequest{Path: "/s/f", NoLocator: hide}))
		listed := must(m.List(ctx, &api.ListRequest{Path: "/d", NoLocator: hide})).Entries[0].Attr
		if found.Locator != want || listed.Locator != want {
			t.Errorf("with no_locator %v, found %v and listed %v", hide, found, listed)
		}
	}

	usage := &api.PathRequest{Path: "/d", WithHistory: true}
	closed := must(m.Usage(ctx, usage)).History
	must(m.SetAttr(ctx, &api.SetAttrRequest{Path: "/d", Mode: new(uint32(0o755))}))
	opened := must(m.Usage(ctx, usage)).History
	if closed == nil || closed.Opened != nil || opened.GetOpened() == nil {
		t.Errorf("the history was %v, then %v", closed, opened)
	}
}
