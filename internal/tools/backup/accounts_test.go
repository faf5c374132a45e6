package backup

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/lab/frozen"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// madeBy returns the state that some writes leave. The first has the number 2, and each the next.
func madeBy(t *testing.T, writes ...meta.Request) state {
	round := &variant.Round{Number: 1, Rules: meta.OldestRules, WallTime: 1}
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
	return stateOfRecords(machine.Export())
}

func stateOfRecords(records record.Batch) state {
	s := state{}
	for c := range records.All() {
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
	s := madeBy(t, append(slices.Clone(filledVolume),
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
	s, key := madeBy(t, filledVolume...), keyOf(accountTable, 2, "")
	want := s[key]
	s[key] = string(encoder{}.int(5).int(0).uint(0, 5000))
	_, restored := importOf(t, testJob(t), []state{s})
	if restored[0][key] != want {
		t.Errorf("the account is % x; want % x", restored[0][key], want)
	}
}

func TestAnImportEndsOnlyTheFeedsThatHadMissedEvents(t *testing.T) {
	const stale, fresh = 4, 5
	s := stateOfRecords(frozen.Records(t, "two-feeds"))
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
	s, key := madeBy(t, filledVolume...), keyOf(accountTable, 2, "")
	want := s[key]
	s[key] = string(encoder{}.int(5).int(0).uint(0, 5000))
	sections, _, err := testJob(t).sections(t.Context(), fileUnder(meta.Rules6, []state{s}))
	if err != nil {
		t.Fatal(err)
	}
	found, err := testJob(t).correctAccounts(t.Context(), sections[0])
	if got := found[2]; err != nil || string(got) != want {
		t.Errorf("the correction is % x (%v); want % x", got, err, want)
	}
}
