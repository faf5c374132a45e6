package archive

import (
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// fillAsRules6 leaves what those rules did when an empty file was overwritten: new contents, no record, and no part overwritten.
func (r *rig) fillAsRules6(name string) {
	save := saving(name, "junk")
	save.Flags = meta.Created
	save.Set, save.Mtime = save.Set|meta.SetMtime, time.Now().Add(time.Second).UnixNano() // as by a mount whose clock is ahead
	r.send(save)
}

func (r *rig) setMtime(name string, mtime time.Time) {
	r.send(meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetMtime, Mtime: mtime.UnixNano()})
}

// removeOne gives a run in /t something to bring back.
func (r *rig) removeOne() {
	r.create("/t/removed", "f", 0o644)
	r.removeTree("/t/removed")
}

func (r *rig) leaveRules7() {
	r.cell.LeaveRules7()
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "/t"}) // a round notes the switch
}

func TestAnOverwriteThatLeftNoRecordIsNamedAfterTheSwitch(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o755)
	for _, name := range []string{"/t/once", "/t/twice", "/t/touched"} {
		r.send(meta.Request{Op: meta.OpCreate, Path: name, Mode: 0o644})
	}
	how := Restoration{Since: time.Now(), Replace: true}
	r.send(meta.Request{Op: meta.OpCreate, Path: "/t/new", Mode: 0o644})
	for _, name := range []string{"/t/new", "/t/once", "/t/twice"} {
		r.fillAsRules6(name)
	}
	r.send(saving("/t/twice", "later"))
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "/t/touched", Set: meta.SetAtimeNow | meta.SetMtimeNow})
	r.leaveRules7()
	must(r.undelete(how, "/t", ""))
	r.failed(map[string]error{"/t/once": errUnrecorded, "/t/twice": errUnrecorded})
	r.warned(nil)
	r.equal("what no record could mend", r.lstat("/t/twice").Locator, "later")
}

func TestAnUpgradedCellDoubtsOnlyWhatRules6CanHaveHidden(t *testing.T) {
	touch := func(r *rig) { r.setMtime("/t/old", time.Now()) }
	for name, c := range map[string]struct {
		// The time to go back to is after before, and the switch after between, unless it is first.
		switchesFirst          bool
		before, between, after func(*rig)
		warnings               map[string]error
	}{
		"a time after the switch": {switchesFirst: true, before: (*rig).leaveRules7, after: touch},
		"a record of an empty file": {between: touch, before: func(r *rig) {
			r.send(meta.Request{Op: meta.OpCreate, Path: "/t/other", Mode: 0o644})
			r.send(saving("/t/other", "first"))
		}},
		"two records in one span": {between: touch, before: func(r *rig) {
			r.create("/other", "first", 0o644)
			r.send(saving("/other", "second"))
			r.send(saving("/other", "third"))
		}},
		"an mtime from after the switch": {after: touch, warnings: map[string]error{"/t/old": errMayBeUnrecorded}},
		"a new copy": {warnings: map[string]error{"/t/new": errMayBeUnrecorded}, between: func(r *rig) {
			r.create("/t/new", "new", 0o644)
			r.send(meta.Request{Op: meta.OpSetAttr, Path: "/t/new", Set: meta.SetAtime, Atime: 1})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			do := func(step func(*rig)) {
				if step != nil {
					step(r)
				}
			}
			r.mkdir("/t", 0o755)
			r.create("/t/old", "old", 0o644)
			r.create("/t/later", "later", 0o644)
			do(c.before)
			how := Restoration{Since: time.Now(), Replace: true}
			do(c.between)
			if !c.switchesFirst {
				r.leaveRules7()
			}
			do(c.after)
			r.removeOne()
			must(r.undelete(how, "/t", ""))
			r.failed(nil)
			r.warned(c.warnings)
		})
	}
}

func TestANewCopyWithAnOldAtimeAndALinkOutsideFailsNoUndelete(t *testing.T) {
	for _, back := range []time.Duration{0, time.Hour, 30 * 24 * time.Hour} {
		r := newRig(t)
		r.become(gatewaytest.User)
		r.mkdir("/t", 0o755)
		how := Restoration{Since: time.Now().Add(-back), Replace: true}
		r.create("/t/new", "new", 0o644)
		r.ln("/t/new", "/link")
		r.send(meta.Request{Op: meta.OpSetAttr, Path: "/t/new", Set: meta.SetAtime, Atime: 1})
		r.removeOne()
		must(r.undelete(how, "/t", ""))
		r.failed(nil)
		r.warned(nil)
	}
}

func TestAUserIsToldOfEachOverwriteWhoseRecordSheIsNotShown(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o777)
	for _, name := range []string{"/t/saved", "/t/copied over", "/t/touched", "/t/renamed", "/t/later"} {
		r.create(name, "good", 0o644)
	}
	r.become(gatewaytest.User)
	r.create("/hers", "good", 0o644)
	r.create("/t/earlier", "first", 0o644)
	r.send(saving("/t/earlier", "second"))
	r.create("/t/last", "last", 0o644)
	how := Restoration{Since: time.Now(), Replace: true}
	r.send(saving("/hers", "bad"))
	r.mv("/hers", "/t/hers")
	r.setMtime("/t/earlier", time.Now())
	r.become(gatewaytest.Admin)
	r.send(saving("/t/saved", "bad"))
	r.send(saving("/t/copied over", "bad"))
	r.setMtime("/t/copied over", time.Unix(1, 0))
	r.setMtime("/t/touched", time.Now())
	r.mv("/t/renamed", "/t/other")
	r.become(gatewaytest.User)
	must(r.undelete(how, "/t", ""))
	r.failed(map[string]error{"/t/saved": errUnrecorded, "/t/copied over": errUnrecorded, "/t/hers": errUnrecorded})
	r.warned(nil)
}

func TestAnOverwriteWhoseRecordIsGoneIsNamed(t *testing.T) {
	for name, lose := range map[string]func(*rig){
		"dropped": func(r *rig) {
			r.send(saving("/t/f", "bad"))
			must(0, r.client.EmptyTrash(r.Context()))
		},
		"never kept": func(r *rig) {
			must(0, r.client.SetTrashPeriod(r.Context(), 0))
			r.send(saving("/t/f", "bad"))
			must(0, r.client.SetTrashPeriod(r.Context(), 7*24*time.Hour))
			gatewaytest.Eventually(r.T, "the record expires", func() bool { return r.trash("/t") == nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.mkdir("/t", 0o755)
			r.create("/t/f", "good", 0o644)
			r.create("/t/later", "later", 0o644)
			how := Restoration{Since: time.Now(), Replace: true}
			lose(r)
			must(r.undelete(how, "/t", ""))
			r.failed(map[string]error{"/t/f": errUnrecorded})
		})
	}
}

func TestAnEmptyFileThatAShellOverwroteUnderRules7ComesBack(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o755)
	r.send(meta.Request{Op: meta.OpCreate, Path: "/t/f", Mode: 0o644})
	how := Restoration{Since: time.Now(), Replace: true}
	r.setMtime("/t/f", time.Now()) // which is all that truncating an empty file does
	r.send(saving("/t/f", "junk"))
	r.leaveRules7()
	must(r.undelete(how, "/t", ""))
	r.failed(nil)
	r.equal("its size", r.lstat("/t/f").Size, uint64(0))
}

func TestADroppedRecordHidesNoOverwrite(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o777)
	r.mkdir("/t/other", 0o777)
	for _, name := range []string{"/t/in place", "/t/touched", "/t/renamed"} {
		r.create(name, "draft", 0o666)
		r.overwrite(name, "good")
	}
	r.create("/t/later", "later", 0o644)
	how := Restoration{Since: time.Now(), Replace: true}
	r.removeOne()
	r.setMtime("/t/touched", time.Now())
	r.become(gatewaytest.User)
	r.overwrite("/t/in place", "bad")
	r.create("/t/other/new", "new", 0o644)
	r.create("/t/temporary", "bad", 0o644)
	r.mv("/t/temporary", "/t/renamed")
	r.become(gatewaytest.Admin)
	must(r.drop("/t", func(t *meta.Trashed) bool { return t.UID == gatewaytest.User.UID }))
	must(r.undelete(how, "/t", ""))
	r.failed(map[string]error{"/t/in place": errUnrecorded})
	r.warned(map[string]error{"/t/renamed": errMayHaveReplaced})
}

func TestAUserIsWarnedOfASaveByRenameWhoseRecordIsGone(t *testing.T) {
	for name, lose := range map[string]func(r *rig){
		"dropped": func(r *rig) { must(r.drop("/t", func(*meta.Trashed) bool { return true })) },
		"the drop was killed": func(r *rig) {
			var chosen []*meta.Trashed
			must(0, r.client.Bulk().EachTrashed(r.Context(), func(t *meta.Trashed) error {
				chosen = append(chosen, new(*t))
				return nil
			}))
			noter := newDropNoter(r.client, r)
			must(0, r.client.Bulk().DropTrash(r.Context(), func(drop func(*meta.Trashed) error) error {
				noter.choose(r.Context(), chosen[len(chosen)-1])
				return drop(chosen[len(chosen)-1])
			}, func(*meta.Trashed) {}))
		},
		"expired": func(r *rig) {
			since, period := time.Now(), must(r.client.Bulk().Gauges(r.Context(), 0)).Period()
			gatewaytest.Eventually(r.T, "the record has expired", func() bool { return len(r.trash("/t")) == 0 && time.Since(since) > period })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.mkdir("/t", 0o777)
			if name == "expired" {
				must(0, r.client.SetTrashPeriod(r.Context(), 0))
			}
			r.become(gatewaytest.User)
			r.create("/t/renamed", "good", 0o644)
			how := Restoration{Since: time.Now(), Replace: true}
			r.create("/t/temporary", "bad", 0o644)
			r.mv("/t/temporary", "/t/renamed")
			r.become(gatewaytest.Admin)
			lose(r)
			r.become(gatewaytest.User)
			_, _ = r.undelete(how, "/t", "") // it has nothing to bring back
			r.warned(map[string]error{"/t/renamed": errMayHaveReplaced})
		})
	}
}

// What users can read as a record goes is what a kill at that moment would leave them.
func TestADropIsNotedBeforeItTakesARemoval(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o777)
	r.create("/t/removed", "good", 0o644)
	r.send(meta.Request{Op: meta.OpUnlink, Path: "/t/removed"})
	var isNoted atomic.Bool
	must(0, DropTrash(r.Context(), r.client, "/t", r, anyRecord, func(dropped *meta.Trashed) {
		note, err := readDropped(r.Context(), r.client.Bulk(), shownDroppedXattr)
		isNoted.Store(err == nil && note.latestIn(dropped.Directory) >= dropped.Time)
	}))
	r.equal("whether the drop was noted by then", isNoted.Load(), true)
}
