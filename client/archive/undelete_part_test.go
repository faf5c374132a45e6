package archive

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/client/walk"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// inAVault runs a test under both rules, as the administrator and as a user.
func inAVault(t *testing.T, test func(r *rig, caller meta.Caller)) {
	for _, rules := range []meta.Rules{meta.OldestRules, meta.NewestRules} {
		for _, caller := range []meta.Caller{gatewaytest.Admin, gatewaytest.User} {
			t.Run(fmt.Sprint(caller.Name, " under rules ", rules), func(t *testing.T) {
				r := newRigOn(t, gatewaytest.StartUnder(t, 1, rules))
				r.makeVault(time.Minute)
				r.become(caller)
				test(r, caller)
			})
		}
	}
}

// settleAs is settle for a caller who may be a user, and who has nothing open.
func (r *rig) settleAs(caller meta.Caller) {
	r.become(gatewaytest.Admin)
	r.settle()
	r.become(caller)
}

func (r *rig) partsInTrash() (paths []string) {
	must(0, ListTrash(r.Context(), r.client, "/vault", time.Time{}, r, func(e *walk.Entry, t *meta.Trashed) error {
		if WasPart(t) {
			paths = append(paths, e.Path())
		}
		return nil
	}))
	return paths
}

func TestARemovedPartComesBackAsAPartAndIsNamed(t *testing.T) {
	inAVault(t, func(r *rig, caller meta.Caller) {
		r.leavePart("/vault/empty", "")
		r.leavePart("/vault/half", "half")
		r.create("/vault/whole", "whole", 0o644)
		for _, name := range []string{"/vault/empty", "/vault/half", "/vault/whole"} {
			r.removeTree(name)
		}
		r.equal("the listing", r.partsInTrash(), []string{"/vault/empty", "/vault/half"})
		for range 2 {
			must(r.undelete(Restoration{}, "/vault/half", "/outside"))
			r.failed(map[string]error{"/vault/half": errOnlyAPart})
			must(r.undelete(Restoration{}, "/vault", ""))
			r.failed(map[string]error{"/vault/empty": errStillAPart, "/vault/half": errStillAPart})
		}
		r.equal("its contents", r.text("/outside"), "half")
		r.settleAs(caller)
		r.equal("the locked ones", r.locked("/vault"), []string{"/vault/whole"})
		r.equal("the parts", r.find("/vault", Query{Part: true}), []string{"/vault/empty", "/vault/half"})

		r.shell("printf 'half and more' > f")
		r.put("f", "/vault/half")
		must(r.undelete(Restoration{}, "/vault", ""))
		r.failed(map[string]error{"/vault/empty": errStillAPart})
	})
}

func TestAnOverwrittenPartComesBackAsAPart(t *testing.T) {
	inAVault(t, func(r *rig, caller meta.Caller) {
		r.leavePart("/vault/f", "half")
		r.overwrite("/vault/f", "half and more")
		must(r.undelete(Restoration{}, "/vault/f", ""))
		r.failed(map[string]error{"/vault/f": errStillAPart})
		r.settleAs(caller)
		r.equal("the locked ones", r.locked("/vault"), []string(nil))
		must(r.undelete(Restoration{}, "/vault/f", ""))
		r.failed(nil)
		r.settleAs(caller)
		r.equal("once that is undone", []any{r.locked("/vault"), r.text("/vault/f")}, []any{[]string{"/vault/f"}, "half and more"})
	})
}

func TestADepositThatWasRemovedWhileOpenComesBackAsAPart(t *testing.T) {
	inAVault(t, func(r *rig, caller meta.Caller) {
		for _, name := range []string{"/vault/saved", "/vault/unsaved", "/vault/reopened"} {
			create := meta.Request{Op: meta.OpCreate, Flags: meta.AndOpen | meta.Abandon, Access: meta.Write, Path: name, Mode: 0o644}
			if name == "/vault/reopened" {
				r.create(name, "whole", 0o644)
				create = meta.Request{Op: meta.OpOpen, Access: meta.Write, Path: name}
			}
			save := saving("", "half")
			save.Flags, save.Handle = meta.Abandon, r.send(create).Handle
			r.removeTree(name)
			if name != "/vault/unsaved" {
				r.send(save)
			}
			r.send(meta.Request{Op: meta.OpClose, Handle: save.Handle})
		}
		// A writer that sends no flags has synced one, and a reader has a finished one open.
		save := saving("", "half")
		save.Handle = r.send(meta.Request{Op: meta.OpCreate, Flags: meta.AndOpen, Access: meta.Write, Path: "/vault/synced", Mode: 0o644}).Handle
		r.send(save)
		r.shell("printf whole > f")
		r.put("f", "/vault/read")
		r.send(meta.Request{Op: meta.OpOpen, Access: meta.Read, Path: "/vault/read"})
		r.removeTree("/vault/synced")
		r.removeTree("/vault/read")
		must(r.undelete(Restoration{}, "/vault", ""))
		r.failed(map[string]error{"/vault/saved": errStillAPart, "/vault/unsaved": errStillAPart, "/vault/reopened": errStillAPart, "/vault/synced": errStillAPart})
		r.settleAs(caller)
		r.equal("the locked ones", r.locked("/vault"), []string{"/vault/read"})
	})
}

func TestASymlinkThatWasAPartComesBackAsOne(t *testing.T) {
	r := newRig(t)
	r.makeVault(time.Minute)
	r.send(meta.Request{Op: meta.OpSymlink, Flags: meta.Abandon, Path: "/vault/link", Value: "deed"})
	r.removeTree("/vault/link")
	must(r.undelete(Restoration{}, "/vault", ""))
	r.failed(map[string]error{"/vault/link": errStillAPart})
	r.settle()
	r.equal("the parts", r.find("/vault", Query{Part: true}), []string{"/vault/link"})
}

func TestAnUndeleteThatIsKilledAtAnyWriteLocksNothingUnfinished(t *testing.T) {
	for name, c := range map[string]struct {
		rules  meta.Rules
		script string
	}{
		"a part under rules 9": {meta.Rules9, ""},
		"a part":               {meta.Rules8, ""},
		"a file":               {meta.Rules8, originals["a file"]},
		"an empty file":        {meta.Rules8, originals["an empty file"]},
		"a symlink":            {meta.Rules8, originals["a symlink"]},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigOn(t, gatewaytest.StartUnder(t, 1, c.rules))
			r.shell("mkdir t; cd t; " + c.script)
			r.makeVault(time.Minute)
			isPart := c.script == ""
			for lives, isKilled := 0, true; isKilled; lives++ {
				dir := fmt.Sprint("/vault/", lives)
				r.mkdir(dir, 0o755)
				if isPart {
					r.leavePart(dir+"/f", "half")
				} else {
					r.put("t/f", dir+"/f")
				}
				r.removeTree(dir + "/f")
				writes := r.atEachWrite(func(number int, write *meta.Call) {
					if number >= lives {
						*write = noWrite
					}
				})
				must(r.undelete(Restoration{}, dir+"/f", ""))
				clear(r.failures)
				isKilled = int(writes.Load()) > lives
				r.settle()
				if r.locked(dir) != nil {
					r.equal("a part is locked", isPart, false)
					r.expectWhole(dir)
				}
				must(r.undelete(Restoration{}, dir+"/f", ""))
				r.settle()
				if isPart {
					r.failed(map[string]error{dir + "/f": errStillAPart})
					r.equal("the locked ones", r.locked(dir), []string(nil))
				} else {
					r.expectWhole(dir)
				}
			}
		})
	}
}
