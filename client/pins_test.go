package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

var linkedDirectories = []string{"/d0", "/d1", "/d2", "/d3"}

// Below deep, those directories make a reach too wide, so that a lock takes a step for each.
var (
	deep     = strings.Repeat("/deep", meta.MaxSpread/len(linkedDirectories))
	wideFile = deep + "/d0/f"
)

// linkEverywhere makes a file called f, with a link in each of linkedDirectories below a path.
func linkEverywhere(t *testing.T, s *client.Session, below string) {
	for i, dir := range linkedDirectories {
		must(s.MkdirAll(t.Context(), below+dir, 0o755))
		if i == 0 {
			must(s.Create(t.Context(), below+"/d0/f", 0o644, client.Content{}))
		} else {
			must(s.Link(t.Context(), below+"/d0/f", below+dir+"/f"))
		}
	}
}

func stepwiseHold(name string) *meta.Request {
	return &meta.Request{Op: meta.OpHold, Flags: meta.Stepwise | meta.Heavy, Path: wideFile, Name: name}
}

func expectMoves(t *testing.T, s *client.Session, below string, code meta.Code) {
	t.Helper()
	for _, dir := range linkedDirectories {
		expect(t, s.Rename(t.Context(), below+dir, below+dir+"-moved", 0), code)
	}
}

// atNth decides the fate of the bundle with the nth request of an operation.
func atNth(cell *gatewaytest.Cell, op meta.Op, n int, decide func() gatewaytest.Fate) {
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if call.Op != op {
				continue
			}
			n--
			if n == 0 {
				return decide()
			}
		}
		return gatewaytest.Answered
	})
}

func TestAHoldProtectsThePathOfEveryLink(t *testing.T) {
	u, ctx := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample), t.Context()
	linkEverywhere(t, u.Session, "")
	watcher := must(u.client.Watch(ctx, "/", 0))
	held := must(u.Do(ctx, &meta.Request{Op: meta.OpHold, Path: "/d2/f", Name: "case"}))
	expectMoves(t, u.Session, "", meta.Retained)
	lifted := must(u.Do(ctx, &meta.Request{Op: meta.OpUnhold, Path: "/d1/f", Name: "case"}))
	expectMoves(t, u.Session, "", meta.OK)
	if held.More || lifted.More || len(held.Attr.Holds) != 1 || len(lifted.Attr.Holds) != 0 {
		t.Errorf("the replies are %+v and %+v", held, lifted)
	}
	for _, want := range []string{"Hold d2/f root", "Unhold d1/f root"} {
		event := must(watcher.Next(ctx))
		if got := fmt.Sprint(event.Detail.Op, " ", event.Path, " ", event.Caller); got != want {
			t.Errorf("the feed has %q; want %q", got, want)
		}
	}
}

func TestAUsersRetentionProtectsThePathOfEveryLink(t *testing.T) {
	u := join(t, gatewaytest.Start(t, 1), gatewaytest.User, ample)
	linkEverywhere(t, u.Session, "")
	must(u.Retain(t.Context(), "/d2/f", meta.Compliance, time.Now().Add(time.Hour)))
	expectMoves(t, u.Session, "", meta.Retained)
}

func TestALockWhosePinsBreakOffIsFinishedBeforeItIsConfirmed(t *testing.T) {
	for _, fate := range []gatewaytest.Fate{gatewaytest.Overloaded, gatewaytest.NoMajority, gatewaytest.Doubted} {
		cell := gatewaytest.Start(t, 1)
		u, ctx := join(t, cell, gatewaytest.Admin, ample), t.Context()
		linkEverywhere(t, u.Session, deep)
		atNth(cell, meta.OpPin, 2, func() gatewaytest.Fate { return fate })
		must(u.Do(ctx, stepwiseHold("case")))
		expectMoves(t, u.Session, deep, meta.Retained)
		atNth(cell, meta.OpUnhold, len(linkedDirectories), func() gatewaytest.Fate { return fate })
		must(u.Do(ctx, &meta.Request{Op: meta.OpUnhold, Flags: meta.Heavy, Path: wideFile, Name: "case"}))
		expectMoves(t, u.Session, deep, meta.OK)
	}
}

func TestAHoldThatIsRepeatedWithoutASessionIsFinished(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	u, ctx := join(t, cell, gatewaytest.Admin, ample), t.Context()
	linkEverywhere(t, u.Session, deep)
	atNth(cell, meta.OpPin, 1, func() gatewaytest.Fate { return gatewaytest.Overloaded })
	for _, want := range []meta.Code{meta.OutcomeUnknown, meta.Exists} {
		_, err := u.client.Do(ctx, stepwiseHold("case"))
		expect(t, err, want)
	}
	expectMoves(t, u.Session, deep, meta.Retained)
}

func TestAHoldThatIsPlacedWhileAnotherIsLiftedKeepsEveryPath(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	u, ctx := join(t, cell, gatewaytest.Admin, ample), t.Context()
	linkEverywhere(t, u.Session, deep)
	must(u.Do(ctx, stepwiseHold("case")))
	atNth(cell, meta.OpUnhold, 3, func() gatewaytest.Fate {
		cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: *stepwiseHold("other")})
		return gatewaytest.Answered
	})
	_, err := u.client.Do(ctx, &meta.Request{Op: meta.OpUnhold, Flags: meta.Heavy, Path: wideFile, Name: "case"})
	expect(t, err, meta.OutcomeUnknown)
	expectMoves(t, u.Session, deep, meta.Retained)
}

func TestAHeldLinkThatIsTooDeepCannotBeRaised(t *testing.T) {
	u, ctx := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample), t.Context()
	half := strings.Repeat("/d", meta.MaxSteps/2+2)
	must(u.MkdirAll(ctx, "/upper"+half, 0o755))
	must(u.MkdirAll(ctx, "/lower"+half, 0o755))
	linkEverywhere(t, u.Session, deep)
	must(u.Link(ctx, wideFile, "/lower"+half+"/f"))
	must(u.Symlink(ctx, wideFile, "/shortcut"))
	expect(t, u.Rename(ctx, "/lower", "/upper"+half+"/lower", 0), meta.OK)

	must(u.Do(ctx, stepwiseHold("case")))
	expectMoves(t, u.Session, deep, meta.Retained)
	expect(t, u.Rename(ctx, "/upper"+half+"/lower", "/lower", 0), meta.Retained)
	// A symlink's name is no hint, so the gateway first tries the file's first link, which is the deep one.
	must(u.Unhold(ctx, "/shortcut", "case"))
	expect(t, u.Rename(ctx, "/upper"+half+"/lower", "/lower", 0), meta.OK)
	expectMoves(t, u.Session, deep, meta.OK)
}

func TestARetentionThatAnOperatorMovesProtectsItsNewPath(t *testing.T) {
	u, ctx := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample), t.Context()
	must(u.Mkdir(ctx, "/new", 0o755))
	must(u.Create(ctx, "/f", 0o644, client.Content{}))
	must(u.Retain(ctx, "/f", meta.Governance, time.Now().Add(time.Hour)))
	expect(t, u.Rename(ctx, "/f", "/new/f", meta.Override), meta.OK)
	expect(t, u.Rename(ctx, "/new", "/gone", 0), meta.Retained)
}

func TestNoDefaultRetentionIsSetAndAVaultTakesItsPlace(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	admin, ada, ctx := join(t, cell, gatewaytest.Admin, ample), join(t, cell, gatewaytest.User, ample), t.Context()
	must(ada.MkdirAll(ctx, "/home/deeds", 0o755))
	_, err := admin.client.Do(ctx, &meta.Request{Op: meta.OpRetain, Path: "/home/deeds", Flags: meta.Default, RetainMode: meta.Compliance, Period: 3600})
	expect(t, err, meta.Invalid)

	// What takes its place cannot be renamed away, even while it is empty.
	must(ada.Mkdir(ctx, "/home/vault", 0o755))
	must(admin.MakeVault(ctx, "/home/vault", meta.Compliance, time.Hour, time.Minute))
	expect(t, ada.Rename(ctx, "/home/vault", "/home/gone", 0), meta.Retained)
	expect(t, ada.Rename(ctx, "/home", "/gone", 0), meta.Retained)
}

func TestAnOwnerCannotKeepAHoldFromBeingLifted(t *testing.T) {
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	admin, ada := join(t, cell, gatewaytest.Admin, ample), join(t, cell, gatewaytest.User, ample)
	linkEverywhere(t, ada.Session, deep)
	must(admin.Do(ctx, stepwiseHold("case")))
	atNth(cell, meta.OpUnhold, 2, func() gatewaytest.Fate {
		cell.Interpose(meta.Call{Caller: gatewaytest.User, Request: meta.Request{Op: meta.OpRetain, Flags: meta.Heavy, Path: wideFile}})
		return gatewaytest.Answered
	})
	_, err := admin.client.Do(ctx, &meta.Request{Op: meta.OpUnhold, Flags: meta.Heavy, Path: wideFile, Name: "case"})
	if holds := must(admin.client.Stat(ctx, wideFile)).Holds; len(holds) > 0 {
		t.Errorf("the owner has kept the holds %q in place: lifting gave %v", holds, err)
	}
}

func TestARetentionPinsNothingThatAnUnholdHasFreed(t *testing.T) {
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	admin, ada := join(t, cell, gatewaytest.Admin, ample), join(t, cell, gatewaytest.User, ample)
	linkEverywhere(t, ada.Session, deep)
	must(admin.Do(ctx, stepwiseHold("case")))
	until := time.Now().Add(time.Hour)
	for range linkedDirectories {
		cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpUnhold, Flags: meta.Heavy, Path: wideFile, Name: "case"}})
		must(admin.Do(ctx, &meta.Request{Op: meta.OpRetain, Flags: meta.Stepwise, Path: wideFile, RetainMode: meta.Governance, Until: until.UnixNano()}))
	}
	if holds := must(admin.client.Stat(ctx, wideFile)).Holds; len(holds) > 0 {
		t.Errorf("the retention has kept the holds %q in place", holds)
	}
}

func TestARetentionBeneathADirectoryThatAnOperatorMovesProtectsItsNewPath(t *testing.T) {
	u, ctx := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample), t.Context()
	must(u.Mkdir(ctx, "/new", 0o755))
	must(u.Mkdir(ctx, "/box", 0o755))
	must(u.Create(ctx, "/box/f", 0o644, client.Content{}))
	must(u.Retain(ctx, "/box/f", meta.Governance, time.Now().Add(time.Hour)))
	expect(t, u.Rename(ctx, "/box", "/new/box", meta.Override), meta.OK)
	if u.Rename(ctx, "/new", "/gone", 0) == nil {
		t.Error("the new path of a retained file was freed")
	}
}

// The user's rename comes before any further request that the gateway might send.
func TestARetentionThatAnOperatorMovesProtectsItsPathThoughItsParentMovesAtOnce(t *testing.T) {
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	admin, ada := join(t, cell, gatewaytest.Admin, ample), join(t, cell, gatewaytest.User, ample)
	must(ada.Mkdir(ctx, "/new", 0o755))
	must(ada.Mkdir(ctx, "/box", 0o755))
	must(ada.Create(ctx, "/box/f", 0o644, client.Content{}))
	must(ada.Retain(ctx, "/box/f", meta.Governance, time.Now().Add(time.Hour)))
	atNth(cell, meta.OpPin, 1, func() gatewaytest.Fate {
		cell.Interpose(meta.Call{Caller: gatewaytest.User, Request: meta.Request{Op: meta.OpRename, Path: "/new", ToPath: "/aside"}})
		return gatewaytest.Answered
	})
	expect(t, admin.Rename(ctx, "/box", "/new/box", meta.Override), meta.OK)
	expect(t, ada.Rename(ctx, "/new", "/gone", 0), meta.Retained)
}

func TestARetriedHoldOrUnholdGetsItsFirstAnswerOnceTheFileIsGone(t *testing.T) {
	u, ctx := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample), t.Context()
	linkEverywhere(t, u.Session, deep)
	file, own := must(u.Do(ctx, stepwiseHold("case"))), u.ownSession(t)
	hold := meta.Request{Op: meta.OpHold, Flags: meta.Stepwise, Path: wideFile, Name: "case", Session: own, ID: 1}
	unhold := meta.Request{Op: meta.OpUnhold, Flags: meta.Heavy, Path: wideFile, Name: "case", Session: own, ID: 2}
	expect(t, errorOf(u.client.Do(ctx, &hold)), meta.Exists)
	must(u.client.Do(ctx, &unhold))
	for _, dir := range linkedDirectories {
		must(0, u.Unlink(ctx, deep+dir+"/f"))
	}
	expect(t, errorOf(u.client.Do(ctx, &hold)), meta.Exists)
	if again := must(u.client.Do(ctx, &unhold)); again.Attr.Inode != file.Attr.Inode || again.Attr.Mode != file.Attr.Mode || again.Attr.Holds != nil || again.More {
		t.Errorf("the retry got %+v", again)
	}
}

func TestARetriedUnholdGetsItsFirstAnswerThoughTheHoldIsBack(t *testing.T) {
	lift := meta.Request{Op: meta.OpUnhold, Flags: meta.Heavy, Path: wideFile, Name: "case"}
	for _, rivals := range []int{0, len(linkedDirectories)} {
		cell := gatewaytest.Start(t, 1)
		u, ctx := join(t, cell, gatewaytest.Admin, ample), t.Context()
		linkEverywhere(t, u.Session, deep)
		must(u.Do(ctx, stepwiseHold("case")))
		atNth(cell, meta.OpUnhold, 2, func() gatewaytest.Fate {
			for range rivals {
				cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: lift})
			}
			return gatewaytest.Answered
		})
		unhold := lift
		unhold.Session, unhold.ID = u.ownSession(t), 1
		first := must(u.client.Do(ctx, &unhold))
		must(u.Do(ctx, stepwiseHold("case")))
		again := inOneFrame(t, byGRPC(t, []*gatewaytest.Cell{cell}, 0, gatewaytest.Admin), unhold)
		if again.Code != meta.OK || again.Attr.Version != first.Attr.Version {
			t.Errorf("the retry of a confirmed Unhold got %v and %+v", again.Code, again.Attr)
		}
		expectMoves(t, u.Session, deep, meta.Retained)
	}
}

func TestAnUnholdIsFinishedThoughItsRetryRecordGoes(t *testing.T) {
	for _, op := range []meta.Op{meta.OpKeepAlive, meta.OpCloseSession, meta.OpNonce} {
		cell := gatewaytest.Start(t, 1)
		u, ctx := join(t, cell, gatewaytest.Admin, ample), t.Context()
		linkEverywhere(t, u.Session, deep)
		must(u.Do(ctx, stepwiseHold("case")))
		own := u.ownSession(t)
		atNth(cell, meta.OpUnhold, 2, func() gatewaytest.Fate {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: op, Session: own, ID: 1 + meta.RetrySlots}})
			return gatewaytest.Answered
		})
		must(u.client.Do(ctx, &meta.Request{Op: meta.OpUnhold, Flags: meta.Heavy, Path: wideFile, Name: "case", Session: own, ID: 1}))
		expectMoves(t, u.Session, deep, meta.OK)
	}
}
