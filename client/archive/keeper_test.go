package archive

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// newRigWithTree has /t/{a,b}/{1,2,3}, and a second store.
func newRigWithTree(t *testing.T) *rig {
	r := newRig(t)
	r.shell("mkdir -p t/a t/b; for f in t/{a,b}/{1,2,3}; do echo $f > $f; done")
	r.put("t", "/t")
	r.shell("cp -a " + r.where + " second")
	return r
}

// verifyWithPause does something in the middle of a run, whose error stops it.
func (r *rig) verifyWithPause(path string, afterFiles int, meanwhile func() error) error {
	_, _, err := r.verify(Verification{Listed: func([]byte, string) error {
		afterFiles--
		if afterFiles == -1 {
			return meanwhile()
		}
		return nil
	}}, path)
	return err
}

func (r *rig) stopVerify(path string, afterFiles int) {
	stop := errors.New("stop")
	r.equal("the stop", r.verifyWithPause(path, afterFiles, func() error { return stop }), stop)
}

func (r *rig) expectBadAfter(how Verification, path string, want uint64) {
	r.Helper()
	_, _, err := r.verify(how, path)
	if got := r.knownBad(); err != nil || got != want {
		r.Errorf("after a run of %s, %d files are known to be bad, want %d: %v", path, got, want, err)
	}
}

func (r *rig) repairing() Verification {
	return Verification{Replica: must(r.store.OpenReplica(r.Context(), r.local("second")))}
}

func (r *rig) moveTo(from, to string) {
	must(r.session.Do(r.Context(), &meta.Request{Op: meta.OpRename, Path: from, ToPath: to}))
}

func TestAResumedVerifyReadsWhatHasTakenAPathSince(t *testing.T) {
	for _, part := range []string{"", "/a", "/a/1"} {
		r := newRigWithTree(t)
		r.put("t", "/other")
		r.damage("/other/a/1")
		r.stopVerify("/t", 4)
		r.moveTo("/t"+part, "/former")
		r.moveTo("/other"+part, "/t"+part)
		found, result, err := r.verify(Verification{Resume: true}, "/t")
		r.equal("another /t"+part, []any{found, result.Files, err}, []any{[]string{"damaged /t/a/1"}, uint64(6), nil})
	}
}

func TestAResumedVerifyDoesNotReadAgainWhatWasIntact(t *testing.T) {
	r := newRigWithTree(t)
	r.stopVerify("/t", 4)
	r.damage("/t/a/1")
	r.put("t/a/2", "/t/a/new")
	r.damage("/t/a/new")
	found, result, err := r.verify(Verification{Resume: true}, "/t")
	r.equal("resumed", []any{found, result.Files, err}, []any{[]string{"damaged /t/a/new"}, uint64(7), nil})
}

func TestVerifyKeepsItsFindingsUnderAHoldOnTheRoot(t *testing.T) {
	r := newRigWithTree(t)
	must(r.session.Hold(t.Context(), "/", "case"))
	r.damage("/t/a/1")
	r.expectBadAfter(Verification{}, "/t", 1)
	r.expectBadAfter(r.repairing(), "/t", 0)
}

func TestARunUnderWayWipesNothingThatAnotherHasFound(t *testing.T) {
	r := newRigWithTree(t)
	must(0, r.verifyWithPause("/t", 4, func() error {
		r.damage("/t/a/1")
		r.expectBadAfter(Verification{}, "/t", 1)
		return nil
	}))
	r.equal("bad files and results", fmt.Sprint(r.knownBad(), len(must(History(t.Context(), r.client))[0].Results)), "1 2")
}

func TestTheFindingOfAStoppedRunLastsUntilItsFileIsChecked(t *testing.T) {
	r := newRigWithTree(t)
	r.damage("/t/b/1")
	r.stopVerify("/t", 5)
	r.stopVerify("/t", 1)
	r.equal("after a shorter run", fmt.Sprint(r.knownBad()), "1")
	r.moveTo("/t/b/1", "/aside")
	r.expectBadAfter(Verification{}, "/t", 1)
	r.expectBadAfter(r.repairing(), "/aside", 0)
}

func TestARepairEndsTheAlarmOfARunUnderWay(t *testing.T) {
	r := newRigWithTree(t)
	r.damage("/t/a/1")
	r.damage("/t/a/2")
	must(0, r.verifyWithPause("/t", 4, func() error {
		r.expectBadAfter(r.repairing(), "/t/a", 0)
		return nil
	}))
	r.equal("bad files", fmt.Sprint(r.knownBad()), "0")
}

func TestNoAlarmGivesWayToAFurtherPath(t *testing.T) {
	r := newRig(t)
	r.shell(fmt.Sprintf("mkdir t; for i in {0..%d}; do echo $i > t/$i; done", maxRecords))
	r.put("t", "/t")
	for i := range uint64(maxRecords + 1) {
		r.damage(fmt.Sprint("/t/", i))
		r.expectBadAfter(Verification{}, fmt.Sprint("/t/", i), i+1)
	}
}

func TestABadFileWhosePathFoundNoRoomKeepsItsAlarmWhenMoved(t *testing.T) {
	r := newRig(t)
	long := "t" + strings.Repeat("/"+strings.Repeat("n", 250), 12)
	r.shell("mkdir -p " + long + "; for i in {10..24}; do echo $i > " + long + "/$i; done")
	r.put("t", "/t")
	r.shell("cp -a " + r.where + " second")
	for _, path := range r.find("/t", Query{}, "type", "f") {
		r.damage(path)
	}
	r.expectBadAfter(Verification{}, "/t", 15)
	r.moveTo(long+"/24", "/aside")
	r.expectBadAfter(r.repairing(), "/t", 1)
	r.expectBadAfter(r.repairing(), "/aside", 0)
}

func TestTheRecordsOfTheLastReleaseKeepTheirAlarms(t *testing.T) {
	r := newRigWithTree(t)
	damaged := func(path string) string {
		r.damage(path)
		return fmt.Sprintf(`[{"p":%q,"c":"damaged","i":%d}]`, base64.StdEncoding.EncodeToString([]byte(path)), must(r.client.Stat(t.Context(), path)).Inode)
	}
	old := `{"path":"L3Q=","open":{"named":` + damaged("/t/a/1") + `,"unnamed":3},` +
		`"unfinished":{"began":"2026-01-01T00:00:00Z","files":2,"bad":1,"found":{"named":` + damaged("/t/a/2") + `},"after":"YS8y"}}`
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpSetXattr, Name: recordName("/t"), Value: old}))
	r.equal("as stored", fmt.Sprint(r.knownBad()), "5")
	r.expectBadAfter(Verification{}, "/t/b", 5)
	r.expectBadAfter(r.repairing(), "/t/a/2", 4)
	r.expectBadAfter(Verification{}, "/", 1)
	r.expectBadAfter(r.repairing(), "/t", 0)
}

func TestVerifyReadsAVolumeWhileTheFirstCellIsDown(t *testing.T) {
	first := gatewaytest.Start(t, 1)
	first.Grow(1)
	r := newRigOn(t, first)
	must(r.session.MakeVolume(t.Context(), "deeds", 0o755, "cell-1"))
	r.shell("echo deed > f")
	r.put("f", "/deeds/f")
	r.damage("/deeds/f")
	c := must(client.Dial(t.Context(), must(client.LoadConfig(first.Config(gatewaytest.Admin))), client.Options{Patience: 3 * time.Second}))
	defer c.Close()
	how := Verification{Session: must(c.OpenSession(t.Context(), time.Hour)), Store: r.store}
	must(c.Stat(t.Context(), "/deeds/f"))
	first.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.NoMajority })
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	how.Found = func(Finding) error {
		stop() // it need not wait for the first cell again
		return nil
	}
	result, err := Verify(ctx, &how, "/deeds/f", r)
	if result.Bad != 1 || !errors.Is(err, ErrNotKept) {
		t.Errorf("got %+v, %v", result, err)
	}
}

// putLong gives a folder files of which only a few have room for their paths in the set.
func (r *rig) putLong(top string, files int) []string {
	long := top + strings.Repeat("/"+strings.Repeat("n", 250), 12)
	r.shell(fmt.Sprintf("mkdir -p %s; for i in {1..%d}; do echo $i > %[1]s/$i; done", long, files))
	r.put(top, "/"+top)
	return r.find("/"+top, Query{}, "type", "f")
}

func TestBadFilesWhosePathsFoundNoRoomCountWhereTheyAre(t *testing.T) {
	r := newRig(t)
	many, few := r.putLong("a", 15), r.putLong("b", 2)
	r.shell("cp -a " + r.where + " second")
	for _, path := range append(many, few...) {
		r.damage(path)
	}
	of := func(path string) Fixity { return must(HistoryOf(t.Context(), r.client, path))[0] }
	r.expectBadAfter(Verification{}, "/a", 15)
	r.expectBadAfter(Verification{}, "/b", 17)
	r.equal("bad in /a and /b", fmt.Sprint(of("/a").Bad, of("/b").Bad), "15 2")
	r.expectBadAfter(r.repairing(), "/a", 2)
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpUnlink, Path: few[0]}))
	r.expectBadAfter(Verification{}, "/b", 1)
	r.equal("named in /b", fmt.Sprint(len(of("/b").Findings)), "1")
}

func TestARepairNamesTheFilesThatItLeaves(t *testing.T) {
	r := newRig(t)
	paths := r.putLong("t", 15)
	r.shell("cp -a " + r.where + " second")
	lost := r.putLong("t/z", 1)
	for _, path := range append(paths, lost...) {
		r.damage(path)
	}
	r.expectBadAfter(Verification{}, "/t", 16)
	r.expectBadAfter(r.repairing(), "/t", 1)
	r.equal("named", fmt.Sprint(len(must(HistoryOf(t.Context(), r.client, "/t"))[0].Findings)), "1")
}

func TestFilesThatWereOnlyCountedLeaveWhenAsManyAreRepaired(t *testing.T) {
	for counted, want := range map[int]uint64{2: 0, 3: 3} {
		r := newRigWithTree(t)
		r.damage("/t/a/1")
		r.damage("/t/b/1")
		old := fmt.Sprintf(`{"path":"L3Q=","open":{"unnamed":%d}}`, counted)
		must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpSetXattr, Name: recordName("/t"), Value: old}))
		r.equal("where they count", must(History(t.Context(), r.client))[0].Path, "/t")
		r.expectBadAfter(r.repairing(), "/t", want)
	}
}

func TestARunDoesNotKeepUpAnAlarmThatWasRepairedBeforeItWasNoted(t *testing.T) {
	r := newRigWithTree(t)
	r.shell("truncate -s 64M slow")
	r.put("slow", "/t/slow")
	r.damage("/t/a/1")
	r.damage("/t/a/2")
	ctx, stop := context.WithCancel(t.Context())
	told, repaired, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	how := Verification{Session: r.session, Store: r.store, BytesPerSecond: 256 << 10, Found: func(f Finding) error {
		if f.Path == "/t/a/2" {
			close(told)
			<-repaired
		}
		return nil
	}}
	go func() {
		defer close(ended)
		_, _ = Verify(ctx, &how, "/t", r) // it is stopped
	}()
	<-told
	r.expectBadAfter(r.repairing(), "/t/a", 0)
	close(repaired)
	gatewaytest.Eventually(t, "the run goes on with no alarm", func() bool {
		all := must(HistoryOf(t.Context(), r.client, "/t"))
		return len(all) == 1 && all[0].Unfinished != nil && all[0].Bad == 0
	})
	stop()
	<-ended
}

func TestARepairRemembersFewOfItsFiles(t *testing.T) {
	const files, known = 5 * maxMendedUnknown, 4 * maxMendedUnknown
	v := newVerifier(&Verification{}, nil)
	v.books = new(client.Bulk)
	v.known.files = map[uint64]storedFinding{known: {}}
	for inode := range uint64(files) {
		v.note(&check{entry: &walk.Entry{Attr: meta.Attr{Inode: inode}}, finding: Finding{Condition: Repaired}})
	}
	if len(v.mended) > 2*maxMendedUnknown || v.mended[known] == nil || v.repairedUnknown != files-1 {
		t.Errorf("it remembers %d of %d, and for the one in the set %v", len(v.mended), v.repairedUnknown+1, v.mended[known])
	}
}
