package archive

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"ledgerline/blob"
)

// at does something with the store at a local name.
func (r *rig) at(name string, do func()) {
	store, where := r.store, r.where
	r.where = r.local(name)
	r.store = must(blob.Open(r.Context(), r.client, r.where))
	do()
	r.store, r.where = store, where
}

// withoutHome does something on a machine that does not reach the cluster's own address.
func (r *rig) withoutHome(do func()) {
	home := r.where
	must(0, os.Rename(home, r.local("away")))
	do()
	must(0, os.Rename(r.local("away"), home))
}

func (r *rig) keptRuns() (all []string) {
	for _, f := range must(History(r.Context(), r.client)) {
		all = append(all, fmt.Sprint(f.Path, " ", f.Store != "", " ", len(f.Results)))
	}
	return all
}

func TestAnIntactCopyEndsNoAlarmOfTheClustersStore(t *testing.T) {
	r := newRigWithTree(t)
	r.damage("/t/a/1")
	r.expectBadAfter(Verification{}, "/t", 1)
	ofTheCopy := func() { r.at("second", func() { r.expectBadAfter(Verification{}, "/t", 1) }) }
	ofTheCopy()
	r.withoutHome(ofTheCopy)
	r.equal("the runs", r.keptRuns(), []string{"/t false 1", "/t true 2"})
	r.shell("ln -s " + r.where + " alias")
	r.at("alias", func() { r.expectBadAfter(r.repairing(), "/t", 0) })
	r.equal("the runs", r.keptRuns(), []string{"/t false 2", "/t true 2"})
}

func TestACopyEndsNoAlarmOfFilesWithoutPaths(t *testing.T) {
	r := newRig(t)
	paths := r.putLong("t", 15)
	r.shell("cp -a " + r.where + " second")
	for _, path := range paths {
		r.damage(path)
	}
	must(0, changeSet(t.Context(), r.session.Bulk(), func(s *badSet) { s.noteOverflow(3, "/t", atHome) }))
	r.expectBadAfter(Verification{}, "/t", 18)
	ofTheCopy := func() { r.at("second", func() { r.expectBadAfter(Verification{}, "/", 18) }) }
	ofTheCopy()
	r.withoutHome(ofTheCopy)
}

func TestADamagedCopyRaisesNoAlarmOfTheClustersStore(t *testing.T) {
	r := newRigWithTree(t)
	r.at("second", func() {
		r.damage("/t/a/2")
		r.stopVerify("/t", 4)
		found, _, err := r.verify(Verification{Resume: true}, "/t")
		r.equal("the copy's", []any{found, err, r.knownBad()}, []any{[]string{"damaged /t/a/2"}, nil, uint64(0)})
	})
}

func TestTheOnlyAddressInReachRaisesAndEndsItsOwnAlarms(t *testing.T) {
	r := newRigWithTree(t)
	r.withoutHome(func() {
		r.at("away", func() {
			r.damage("/t/a/1")
			r.expectBadAfter(Verification{}, "/t", 1)
		})
		r.at("second", func() { r.expectBadAfter(Verification{}, "/t", 1) })
		r.at("away", func() { r.expectBadAfter(r.repairing(), "/t", 0) })
	})
}

func TestARunThatFailsIsKeptUntilAnotherCoversIt(t *testing.T) {
	r := newRigWithTree(t)
	isOpen := func() bool {
		return slices.ContainsFunc(must(History(t.Context(), r.client)), func(f Fixity) bool { return f.FellShort() && !f.Superseded })
	}
	r.stopVerify("/t/a", 1)
	_, _, err := r.verify(Verification{}, "/mistyped")
	r.equal("after a stop and a slip", []bool{err != nil, isOpen()}, []bool{true, false})
	r.moveStore()
	_, _, err = r.verify(Verification{}, "/t/a")
	r.equal("after a failure", []bool{errors.Is(err, blob.ErrWrongStore), isOpen()}, []bool{true, true})
	r.store = must(blob.Open(t.Context(), r.client, ""))
	r.expectBadAfter(Verification{}, "/t/b", 0)
	r.equal("after another path", isOpen(), true)
	r.expectBadAfter(Verification{}, "/t", 0)
	r.equal("after a path above", isOpen(), false)
}
