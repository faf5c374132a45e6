package backup

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// madeUnderRules5 returns the state that some writes leave. The first has the number 2, and each the next.
func madeUnderRules5(t *testing.T, writes ...meta.Request) state {
	round := &variant.Round{Number: 1, Rules: meta.Rules5, WallTime: 1}
	for _, write := range writes {
		round.Writes = append(round.Writes, meta.Call{Caller: meta.Caller{Name: "root", Admin: true}, Request: write})
	}
	machine, results := model.New().NewMachine(0, 0), new(variant.Results)
	_, err := machine.Apply(round, nil, 0, results)
	for i, write := range writes {
		if err != nil || meta.Code(results.Reply(i)[0]) != meta.OK {
			t.Fatalf("%v %s: %v, %v", write.Op, write.Path, err, meta.Code(results.Reply(i)[0]))
		}
	}
	s := state{}
	for c := range machine.Export().All() {
		s[string(c.Key)] = string(c.Value)
	}
	return s
}

func wrongAccountsOf(t *testing.T, s state) []Account {
	a := newAccountant(testJob(t).Scratch)
	defer a.close()
	for _, key := range slices.Sorted(maps.Keys(s)) {
		a.add([]byte(key), []byte(s[key]))
	}
	wrong, err := a.wrong(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return wrong
}

// filledVolume is directory 2, with five entries and 2,111 bytes.
var filledVolume = []meta.Request{
	{Op: meta.OpMkdir, Path: "v"}, {Op: meta.OpSetQuota, Path: "v", Size: 5000},
	{Op: meta.OpMkdir, Path: "v/a"}, {Op: meta.OpMkdir, Path: "v/a/b"},
	{Op: meta.OpCreate, Path: "v/a/b/f", Size: 100}, {Op: meta.OpLink, Path: "v/a/b/f", ToPath: "v/link"},
	{Op: meta.OpCreate, Path: "v/a/g", Size: 10}, {Op: meta.OpCreate, Path: "outside", Size: 7},
	{Op: meta.OpSetXattr, Path: "v/a", Name: "x", Value: strings.Repeat("x", 2000)},
	{Op: meta.OpSetXattr, Path: "v", Name: "x", Value: strings.Repeat("x", 3000)},
	{Op: meta.OpSetXattr, Name: "x", Value: strings.Repeat("x", 4000)},
}

func TestOnlyAWrongAccountIsFound(t *testing.T) {
	session := uint64(len(filledVolume) + 2)
	s := madeUnderRules5(t, append(slices.Clone(filledVolume),
		meta.Request{Op: meta.OpOpenSession, TTL: 1000},
		meta.Request{Op: meta.OpOpen, Session: session, ID: 1, Path: "v/a/g", Access: meta.Read},
		meta.Request{Op: meta.OpUnlink, Path: "v/a/g"})...)
	if wrong := wrongAccountsOf(t, s); len(wrong) > 0 {
		t.Fatalf("the rules' own figures are called wrong: %+v", wrong)
	}
	for bytes, count := range map[int64]int{0: 1, -5: 1, 2112: 1, meta.Uncounted: 0} {
		s[keyOf(accountTable, 2, "")] = string(encoder{}.int(4).int(bytes).uint(0, 5000))
		wrong := wrongAccountsOf(t, s)
		if len(wrong) != count || count > 0 && (wrong[0].Account != 2 || wrong[0].TrueFiles != 4 || wrong[0].TrueBytes != 2111) {
			t.Errorf("with %d bytes: %+v", bytes, wrong)
		}
	}
}

func TestAnImportCorrectsAFigureThatWrapped(t *testing.T) {
	s, key := madeUnderRules5(t, filledVolume...), keyOf(accountTable, 2, "")
	want := s[key]
	s[key] = string(encoder{}.int(5).int(0).uint(0, 5000))
	_, restored := importOf(t, testJob(t), []state{s})
	if restored[0][key] != want {
		t.Errorf("the account is % x; want % x", restored[0][key], want)
	}
}

func TestASurveyPinsOnlyWhatMayNeedIt(t *testing.T) {
	var writes []meta.Request
	names := map[uint64]string{}
	file := func(name string, then ...meta.Request) {
		names[uint64(len(writes)+2)] = name
		for _, write := range append([]meta.Request{{Op: meta.OpCreate}}, then...) {
			write.Path = name
			writes = append(writes, write)
		}
	}
	hold := meta.Request{Op: meta.OpHold, Name: "case"}
	file("free")
	file("held", hold)
	file("linked", meta.Request{Op: meta.OpLink, ToPath: "link"}, hold)
	file("longest", meta.Request{Op: meta.OpRetain, RetainMode: meta.Compliance, Until: math.MaxInt64})
	file("shorter", meta.Request{Op: meta.OpRetain, RetainMode: meta.Compliance, Until: math.MaxInt64 / 2})
	file("over", meta.Request{Op: meta.OpRetain, RetainMode: meta.Governance, Until: 2})
	s := madeUnderRules5(t, writes...)

	locks := &lockFinder{now: time.Now(), found: testJob(t).Scratch.Sorter()}
	defer locks.found.Close()
	for _, key := range slices.Sorted(maps.Keys(s)) {
		locks.add([]byte(key), []byte(s[key]))
	}
	locks.endDirectory()
	var got []string
	err := locks.found.Each(func(c record.Change) error {
		got = append(got, names[keyNumber(c.Key)])
		return nil
	})
	if err != nil || !slices.Equal(got, []string{"linked", "longest"}) {
		t.Errorf("it would pin %q (%v)", got, err)
	}
}

func TestAnImportEndsOnlyTheFeedsThatHadMissedEvents(t *testing.T) {
	const stale, fresh = 4, 5
	s := madeUnderRules5(t,
		meta.Request{Op: meta.OpMkdir, Path: "stale"}, meta.Request{Op: meta.OpMkdir, Path: "fresh"},
		meta.Request{Op: meta.OpWatch, Path: "stale"}, meta.Request{Op: meta.OpWatch, Path: "fresh"},
		meta.Request{Op: meta.OpCreate, Path: "stale/f"}, meta.Request{Op: meta.OpCreate, Path: "fresh/f"})
	s["g"] += numbers(fresh)
	_, restored := importOf(t, testJob(t), []state{s})
	after := restored[0]
	if problems := after.check(t).Listed; len(problems) > 0 {
		t.Fatal(strings.Join(problems, "\n"))
	}
	if after[keyOf(watchTable, 2, "\x00")] != "" || after[keyOf(endedFeedTable, stale, "")] == "" {
		t.Error("the stale feed has not ended")
	}
	if key := keyOf(watchTable, 3, "\x00"); len(after[key]) <= len(s[key]) {
		t.Error("the fresh feed has no slot")
	}
}

func TestAnImportCorrectsABackupThatWasTakenDuringTheMigration(t *testing.T) {
	s, key := madeUnderRules5(t, filledVolume...), keyOf(accountTable, 2, "")
	want := s[key]
	s[key] = string(encoder{}.int(5).int(0).uint(0, 5000))
	found, err := testJob(t).correctAccounts(t.Context(), fileUnder(meta.Rules6, []state{s}))
	if got := found[string(keyInCell(0, []byte(key)))]; err != nil || string(got) != want {
		t.Errorf("the correction is % x (%v); want % x", got, err, want)
	}
}
