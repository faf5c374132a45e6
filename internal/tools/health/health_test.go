package health

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/meta"
)

func TestWhatTheRunsOfVerifyComeTo(t *testing.T) {
	ran := func(path, store string, second int64, result archive.Result) archive.Fixity {
		result.Ended = time.Unix(second, 0)
		return archive.Fixity{Path: path, Store: store, Results: []archive.Result{result}}
	}
	clean := ran("/", "", 5, archive.Result{Files: 1})
	failure := &archive.Failure{At: time.Unix(6, 0)}
	for _, c := range []struct {
		other archive.Fixity
		want  string
	}{
		{ran("/larger", "", 1, archive.Result{Files: 900}), "clean 1 [healthy healthy]"},
		{ran("/empty", "", 6, archive.Result{}), "clean 1 [healthy healthy]"},
		{ran("/a", "", 6, archive.Result{Unchecked: 1, Missed: 1}), "unchecked 1 [degraded degraded]"},
		{ran("/external", "", 6, archive.Result{Unchecked: 1}), "unchecked 1 [healthy healthy]"},
		{ran("/", "/copy", 6, archive.Result{Files: 7}), "clean 1 [healthy healthy]"},
		{ran("/", "/copy", 6, archive.Result{Bad: 1}), "damaged elsewhere 1 [healthy healthy]"},
		{ran("/vault", "", 6, archive.Result{Parts: 1}), "parts 1 [healthy healthy]"},
		{archive.Fixity{Failed: failure}, "failed 1 [degraded degraded]"},
		{archive.Fixity{Failed: failure, Superseded: true}, "clean 1 [healthy healthy]"},
		{archive.Fixity{Failed: failure, Store: "/copy", IsOnlyLook: true}, "failed 1 [healthy healthy]"},
		{archive.Fixity{Failed: failure, Store: "/share", Due: time.Unix(9, 0)}, "failed 1 [degraded degraded]"},
		{archive.Fixity{Unfinished: new(archive.Result)}, "unfinished 1 [healthy healthy]"},
		{archive.Fixity{Bad: 1, BadByCell: map[int]uint64{1: 1}}, "damaged 1 [healthy degraded]"},
		{archive.Fixity{Bad: 1}, "damaged 1 [degraded degraded]"},
	} {
		extras := Extras{Contents: []archive.Fixity{clean, c.other}}
		cells := Judge(&client.Status{Cells: []client.CellStatus{{Voting: 3}, {Voting: 3}}}, extras)
		v := extras.Verified()
		got := fmt.Sprintf("%s %d %s", v.Condition, v.Last.Files, []Verdict{cells[0].Verdict, cells[1].Verdict})
		if got != c.want {
			t.Errorf("%+v: got %q, want %q", c.other, got, c.want)
		}
	}
}

func TestAScheduleThatAWiderRunFollowsIsNotDue(t *testing.T) {
	whole := archive.Fixity{Path: "/", Due: time.Unix(9, 0)}
	left := archive.Fixity{Path: "/a", Due: time.Unix(1, 0), Superseded: true}
	if due := (Extras{Contents: []archive.Fixity{whole, left}}).Verified().Due; !due.Equal(whole.Due) {
		t.Errorf("the next run is due %v", due)
	}
}

func TestACellThatCanBeSwitchedSaysSo(t *testing.T) {
	for attested, want := range map[meta.Rules]string{meta.NewestRules: "finishes the upgrade", meta.NewestRules - 1: "the next step"} {
		cells := Judge(&client.Status{Cells: []client.CellStatus{
			{Voting: 3, Rules: attested - 1, AttestedRules: attested}, {Voting: 3, Rules: attested, AttestedRules: attested},
		}}, Extras{})
		if !strings.Contains(fmt.Sprint(cells[0].Notices), want) || cells[0].Verdict != Healthy || cells[1].Notices != nil {
			t.Errorf("%+v", cells)
		}
	}
}
