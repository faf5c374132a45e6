package health

import (
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestWhenVerifyIsOverdue(t *testing.T) {
	now := time.Unix(1<<30, 0)
	ran := func(ago, dueAgo time.Duration) archive.Fixity {
		f := archive.Fixity{Results: []archive.Result{{Ended: now.Add(-ago * day)}}}
		if dueAgo != 0 {
			f.Due = now.Add(-dueAgo * day)
		}
		return f
	}
	superseded, look := ran(90, 60), ran(1, 0)
	superseded.Superseded, look.IsOnlyLook = true, true
	whole := ran(38, 0)
	whole.Path = "/"
	for name, c := range map[string]struct {
		days time.Duration
		runs []archive.Fixity
		want bool
	}{
		"a young cell":                        {36, nil, false},
		"an old one that was never verified":  {38, nil, true},
		"a recent run":                        {99, []archive.Fixity{ran(36, 0)}, false},
		"an old run":                          {99, []archive.Fixity{ran(38, 0)}, true},
		"a long schedule":                     {99, []archive.Fixity{ran(80, 6)}, false},
		"a short schedule that has stopped":   {9, []archive.Fixity{ran(9, 8)}, true},
		"a schedule that a wider run follows": {99, []archive.Fixity{superseded, ran(1, 0)}, false},
		"a recent run of a part":              {99, []archive.Fixity{whole, ran(1, 0)}, true},
		"a schedule of a part":                {99, []archive.Fixity{whole, ran(1, -1)}, true},
		"a look at a copy":                    {99, []archive.Fixity{look}, true},
	} {
		first := client.CellStatus{WallTime: now, LeaseTimeMS: uint64((c.days * day).Milliseconds())}
		if isVerifyOverdue(first, c.runs) != c.want {
			t.Errorf("%s: overdue should be %v", name, c.want)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOnlyAClusterWithContentsIsOverdue(t *testing.T) {
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	c := must(client.Dial(ctx, must(client.LoadConfig(cell.Config(gatewaytest.Admin))), client.Options{Patience: time.Minute}))
	t.Cleanup(c.Close)
	must(0, blob.Assign(ctx, c, t.TempDir(), blob.RequireContents))
	expect := func(when, want string) {
		t.Helper()
		status := &client.Status{Cells: []client.CellStatus{{Name: "cell-0", Voting: 3, LeaseTimeMS: must(c.Gauges(ctx, 0)).LeaseTime}}}
		extras := Extras{
			IsVerifyOverdue:  isVerifyOverdue(status.Cells[0], nil) && hasContents(ctx, c),
			IsCollectOverdue: findUncollected(ctx, c, status, archive.SumTrash(ctx, c, status)),
		}
		judged := Judge(status, extras)[0]
		if strings.Join(judged.Overdue, " ") != want || len(judged.Notices) != len(judged.Overdue) || judged.Verdict != Healthy {
			t.Errorf("%s, %q should be overdue: %s, %q", when, want, judged.Verdict, judged.Notices)
		}
	}
	write := func(r meta.Request) { cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: r}) }
	// Only a round moves the cell's time.
	wait := func(d time.Duration) {
		cell.Skip(d)
		write(meta.Request{Op: meta.OpSetAttr, Path: "/volume", Set: meta.SetMode, Mode: 0o755})
	}
	write(meta.Request{Op: meta.OpMkdir, Path: "/volume"})
	write(meta.Request{Op: meta.OpCreate, Path: "/volume/hollow"})
	write(meta.Request{Op: meta.OpSetAttr, Path: "/volume/hollow", Set: meta.SetSize, Size: 5})
	wait(40 * day)
	expect("with no contents", "")
	for _, name := range []string{"/volume/kept", "/volume/removed"} {
		write(meta.Request{Op: meta.OpCreate, Path: name})
		write(meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetContent, Size: 5, Digest: meta.Digest{1}, Value: "elsewhere"})
	}
	write(meta.Request{Op: meta.OpUnlink, Path: "/volume/removed"})
	wait(9 * day)
	expect("two days after the expiry", "verify")
	wait(2 * day)
	expect("four days after it", "verify collect")
	must(must(blob.Open(ctx, c, "")).Collect(ctx, c, false))
	expect("after a collection", "verify")
}
