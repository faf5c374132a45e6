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

func locksOf(path string) []meta.Request {
	return []meta.Request{
		{Op: meta.OpHold, Path: path, Name: "case"},
		{Op: meta.OpRetain, Path: path, RetainMode: meta.Compliance, Until: time.Now().Add(time.Hour).UnixNano()},
	}
}

// linkFarAndWide gives the file of linkEverywhere a reach that is too wide, and returns the directory of its last link.
func linkFarAndWide(t *testing.T, s *client.Session) (last string) {
	const depth = meta.MaxSteps / 2
	linkEverywhere(t, s, "")
	deep := strings.Repeat("/deep", depth)
	for i := range meta.MaxSpread / depth {
		last = fmt.Sprint(deep, "/", i)
		must(s.MkdirAll(t.Context(), last, 0o755))
		must(s.Link(t.Context(), "/d0/f", last+"/f"))
	}
	return last
}

func TestALockThatShowsProtectsEveryPath(t *testing.T) {
	for _, lock := range locksOf("/d0/f") {
		cell := gatewaytest.Start(t, 1)
		u := join(t, cell, gatewaytest.Admin, ample)
		linkEverywhere(t, u.Session, "")
		atNth(cell, meta.OpPin, 1, func() gatewaytest.Fate { return gatewaytest.Overloaded })
		must(u.client.Do(t.Context(), &lock))
		expectMoves(t, u.Session, "", meta.Retained)
	}
}

func TestAFileWhosePathsAreTooManyIsLockedOnlyInStepsThatAnOperatorAsksFor(t *testing.T) {
	for _, lock := range locksOf("/d0/f") {
		cell, ctx := gatewaytest.Start(t, 1), t.Context()
		admin, ada := join(t, cell, gatewaytest.Admin, ample), join(t, cell, gatewaytest.User, ample)
		last := linkFarAndWide(t, ada.Session)
		expect(t, errorOf(admin.Do(ctx, new(lock))), meta.TooManyLinks)
		lock.Flags = meta.Stepwise
		if errorOf(ada.Do(ctx, new(lock))) == nil {
			t.Errorf("a user's %v was taken in steps", lock.Op)
		}
		if file := must(ada.client.Stat(ctx, "/d0/f")); file.Holds != nil || file.RetainMode != 0 {
			t.Errorf("a refused %v has left %+v", lock.Op, file)
		}
		atNth(cell, meta.OpPin, 2, func() gatewaytest.Fate { return gatewaytest.NoMajority })
		must(admin.Do(ctx, new(lock)))
		expectMoves(t, ada.Session, "", meta.Retained)
		expect(t, ada.Rename(ctx, last, last+"-moved", 0), meta.Retained)
	}
}

func TestAHoldOnVeryManyPathsIsLiftedWithoutAskingForSteps(t *testing.T) {
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	u := join(t, cell, gatewaytest.Admin, ample)
	last := linkFarAndWide(t, u.Session)
	must(u.Do(ctx, &meta.Request{Op: meta.OpHold, Flags: meta.Stepwise, Path: "/d0/f", Name: "case"}))
	atNth(cell, meta.OpUnhold, 4, func() gatewaytest.Fate { return gatewaytest.Doubted })
	must(u.Unhold(ctx, last+"/f", "case"))
	expectMoves(t, u.Session, "", meta.OK)
	expect(t, u.Rename(ctx, last, last+"-moved", 0), meta.OK)
}
