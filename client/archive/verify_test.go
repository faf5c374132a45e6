package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func (r *rig) blobOf(path string) string {
	return filepath.Join(r.where, must(r.client.Stat(r.Context(), path)).Locator)
}

// damage changes one byte, and not the size.
func (r *rig) damage(path string) {
	name := r.blobOf(path)
	data := must(os.ReadFile(name))
	data[len(data)/2]++
	must(0, errors.Join(os.Remove(name), os.WriteFile(name, data, 0o400)))
}

// verify returns what it found, as "condition path".
func (r *rig) verify(how Verification, path string) (found []string, result Result, err error) {
	how.Session, how.Store = r.session, r.store
	how.Found = func(f Finding) error {
		found = append(found, f.Condition+" "+f.Path)
		return nil
	}
	result, err = Verify(r.Context(), &how, path, r)
	return found, result, err
}

func (r *rig) knownBad() (bad uint64) {
	for _, f := range must(History(r.Context(), r.client)) {
		bad += f.Bad
	}
	return bad
}

func TestVerifyNamesBadFilesRemembersThemAndRepairsThem(t *testing.T) {
	r := newRig(t)
	r.shell(sample)
	r.put("t", "/t")
	must(r.session.Hold(t.Context(), "/t/a/exact", "case"))
	r.damage("/t/a/over")
	r.shell(fmt.Sprintf("cp -a %s second", r.where))
	r.damage("/t/a/exact")
	must(0, os.Remove(r.blobOf("/t/sparse")))
	must(r.session.Create(t.Context(), "/t/z", 0o644, client.Content{Size: 1, Digest: meta.Digest{1}, Locator: "tape:7"}))

	found, result, err := r.verify(Verification{}, "/")
	r.equal("found", found, []string{"damaged /t/a/exact", "damaged /t/a/over", "missing /t/sparse", "unchecked /t/z"})
	r.equal("result", []any{result.Bad, result.Unchecked, err, r.knownBad()}, []any{uint64(3), uint64(1), nil, uint64(3)})

	found, _, err = r.verify(Verification{Replica: must(r.store.OpenReplica(t.Context(), r.local("second")))}, "t/a/")
	r.equal("repairs", found, []string{"repaired /t/a/exact", "damaged /t/a/over"})
	r.equal("after repairs", []any{err, r.knownBad()}, []any{nil, uint64(2)})
	r.get("/t/a/exact", "back")
	r.shell("cmp back t/a/exact")

	must(0, errors.Join(r.session.Unlink(t.Context(), "/t/a/over"), r.session.Unlink(t.Context(), "/t/sparse")))
	_, _, err = r.verify(Verification{}, "/")
	r.equal("at last", []any{err, r.knownBad(), len(must(History(t.Context(), r.client))[0].Results)}, []any{nil, uint64(0), 2})
}

func TestAStoreThatIsAwayIsNotTakenForLostFiles(t *testing.T) {
	r := newRig(t)
	r.shell("echo f > f")
	r.put("f", "/f")
	r.shell("mv " + r.where + "/* .")
	found, _, err := r.verify(Verification{}, "/")
	if !errors.Is(err, blob.ErrWrongStore) || len(found) > 0 || r.knownBad() > 0 {
		t.Errorf("got %q, %v", found, err)
	}
}

func TestAStoppedVerifyResumesAndStillNamesEveryBadFile(t *testing.T) {
	r := newRig(t)
	// The names are so long that a record cannot hold all the bad ones.
	long := strings.Repeat("/"+strings.Repeat("n", 250), 12)
	r.shell("mkdir -p t/a t/a.b t/b" + long + "; for i in {10..24}; do for d in a a.b b" + long + "; do echo $i > t/$d/$i; done; done")
	r.put("t", "/t")
	for _, path := range append(r.find("/t/b", Query{}, "type", "f"), "/t/a/11") {
		r.damage(path)
	}
	want, whole, _ := r.verify(Verification{}, "/t")
	r.equal("a whole run", []any{len(want), whole.Files, r.knownBad()}, []any{16, uint64(45), uint64(16)})
	stop := errors.New("stop")
	for _, stopAfter := range []int{5, 15, 20, 44} {
		listed := 0
		count := func([]byte, string) error {
			listed++
			if listed == stopAfter+1 {
				return stop
			}
			return nil
		}
		_, _, err := r.verify(Verification{Listed: count}, "/t")
		r.equal("the stop", err, stop)
		listed, stopAfter = 0, stopAfter+100
		found, result, err := r.verify(Verification{Listed: count, Resume: true}, "/t")
		r.equal("resumed", []any{found, result.Files, result.Bad, err}, []any{want, whole.Files, whole.Bad, nil})
		if listed > 45-min(stopAfter-100, 30) {
			t.Errorf("it read %d files again", listed)
		}
	}
}

func TestVerifyKeepsItsPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &verifier{Verification: &Verification{BytesPerSecond: 100_000}, pace: newPace(100_000)}
		began := time.Now()
		for range 4 {
			must(0, v.wait(t.Context(), 250_000))
		}
		if took := time.Since(began); took < 9900*time.Millisecond || took > 10*time.Second {
			t.Errorf("a million bytes took %v", took)
		}
	})
}

func TestAScheduleRepeatsAndIsKept(t *testing.T) {
	r := newRig(t)
	r.shell("echo f > f")
	r.put("f", "/f")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var runs []Result
	how := Verification{Store: r.store, Every: time.Second, Found: func(Finding) error { return nil }}
	must(0, Watch(ctx, r.client, how, "/", r, func(result Result, err error) error {
		runs = append(runs, result)
		if len(runs) == 2 {
			stop()
		} else {
			r.damage("/f")
		}
		return err
	}))
	kept := must(History(t.Context(), r.client))[0]
	if runs[0].Bad != 0 || runs[1].Bad != 1 || runs[1].Began.Sub(runs[0].Began) < time.Second || !kept.Due.Equal(runs[1].Began.Add(time.Second)) {
		t.Errorf("the runs were %+v, and the next is due %v", runs, kept.Due)
	}
}

func TestAScheduleSaysWhenItIsDueBeforeItsFirstRun(t *testing.T) {
	r := newRig(t)
	_, last, err := r.verify(Verification{Every: time.Hour}, "/")
	must(0, err)
	ctx, stop := context.WithCancel(t.Context())
	how := Verification{Store: r.store, Every: 3 * time.Hour}
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	watching.Go(func() { _ = Watch(ctx, r.client, how, "/", r, func(Result, error) error { return nil }) })
	gatewaytest.Eventually(t, "the longer period is kept", func() bool {
		return must(History(t.Context(), r.client))[0].Due.Equal(last.Began.Add(how.Every))
	})
}

func TestOtherToolsAcceptTheManifests(t *testing.T) {
	r := newRig(t)
	r.shell(sample + "; rm far dangling near pipe")
	r.put("t", "/t")
	must(r.session.Create(t.Context(), "/t/zeros", 0o644, client.Content{Size: 70000}))
	r.get("/t", "bag/data")
	for format, name := range map[string]string{"sha256sum": "sums", "bagit": "bag/manifest-sha256.txt"} {
		var text string
		_, _, err := r.verify(Verification{Listed: func(sum []byte, name string) error {
			text += ManifestFormats[format](sum, name)
			return nil
		}}, "/t")
		must(0, errors.Join(err, os.WriteFile(r.local(name), []byte(text), 0o644)))
	}
	r.equal("checked", r.shell("cd bag/data; sha256sum --strict -c ../../sums | grep -c ': OK$'"), r.shell("find bag/data -type f -printf x | wc -c"))
	r.shell(`printf 'BagIt-Version: 0.97\nTag-File-Character-Encoding: UTF-8\n' > bag/bagit.txt`)
	r.putChecked("bag", "/bag", "bag")
	r.putChecked("bag/data", "/data", "sums")
	r.failed(nil)
	t.Run("bagit.py", func(t *testing.T) {
		if _, err := exec.LookPath("bagit.py"); err != nil {
			t.Skip("it needs bagit.py, from the Library of Congress")
		}
		out, err := exec.Command("bagit.py", "--validate", r.local("bag")).CombinedOutput()
		if err != nil {
			t.Errorf("%v: %s", err, out)
		}
	})
}

func TestMovingABadFileDoesNotEndItsAlarm(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/in t/out; echo deed > t/in/f")
	r.put("t", "/t")
	r.shell("cp -a " + r.where + " second")
	r.damage("/t/in/f")
	badAfter := func(how Verification, path string) uint64 {
		_, _, err := r.verify(how, path)
		must(0, err)
		return r.knownBad()
	}
	got := []uint64{badAfter(Verification{}, "/t/in")}
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpRename, Path: "/t/in/f", ToPath: "/t/out/f"}))
	got = append(got, badAfter(Verification{}, "/t/in"), badAfter(Verification{}, "/t/out"))
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpRename, Path: "/t/out/f", ToPath: "/f"}))
	repair := Verification{Replica: must(r.store.OpenReplica(t.Context(), r.local("second")))}
	got = append(got, badAfter(Verification{}, "/t"), badAfter(repair, "/f"))
	r.equal("bad files", fmt.Sprint(got), "[1 1 1 1 0]")
}

func TestVerifyMakesAgainThePieceHashesThatPutStored(t *testing.T) {
	r := newRig(t)
	r.shell(fmt.Sprintf("yes deed | head -c %d > f", blob.LargeBytes+1))
	r.put("f", "/f")
	name, _, _ := strings.Cut(r.blobOf("/f"), "+")
	must(0, os.Remove(name+".hashes"))
	for _, want := range [][]string{{"repaired /f"}, nil} {
		found, result, err := r.verify(Verification{}, "/")
		r.equal("found", []any{found, result.Bad, err}, []any{want, uint64(0), nil})
	}
	r.get("/f", "back")
	r.shell("cmp back f")
}

// A root is checked with the cell's salt. The store's own client stands for an outage that ends just after one such question.
func (r *rig) withholdSaltAfter(answers int) {
	storesClient, asked := r.client, 0
	r.dial(gatewaytest.Admin)
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if !slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Name == meta.StoreXattr }) {
			return gatewaytest.Answered
		}
		asked++
		if asked <= answers {
			return gatewaytest.Answered
		}
		go storesClient.Close()
		return gatewaytest.Unanswered
	})
}

func TestACellThatIsAwayIsNotTakenForBadFiles(t *testing.T) {
	r := newRig(t)
	r.shell(fmt.Sprintf("yes deed | head -c %d > f", blob.LargeBytes+1))
	r.put("f", "/f")
	for answers := range 2 {
		r.become(gatewaytest.Admin)
		r.withholdSaltAfter(answers)
		found, _, err := r.verify(Verification{}, "/")
		r.cell.Decide(nil) // the history asks for the store too
		if err == nil || len(found) > 0 || r.knownBad() > 0 {
			t.Errorf("after %d answers: got %q, %v", answers, found, err)
		}
	}
}

func TestACellThatIsAwayDuringARepairEndsTheRun(t *testing.T) {
	r := newRig(t)
	r.shell(fmt.Sprintf("yes deed | head -c %d > f", blob.LargeBytes+1))
	r.put("f", "/f")
	r.shell("cp -a " + r.where + " second")
	name, _, _ := strings.Cut(r.blobOf("/f"), "+")
	must(0, os.Remove(name))
	r.become(gatewaytest.Admin)
	replica := must(r.store.OpenReplica(t.Context(), r.local("second")))
	r.withholdSaltAfter(0)
	found, _, err := r.verify(Verification{Replica: replica}, "/")
	if !errors.Is(err, blob.ErrNoAnswer) || len(found) > 0 {
		t.Errorf("got %q, %v", found, err)
	}
}
