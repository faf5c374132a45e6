package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// noWrite takes the place of a write that never reaches the cell.
var noWrite = meta.Call{Request: meta.Request{Op: meta.OpReadlink}}

// atEachWrite shows the writes of the rig's session to act, with their numbers from 0, and counts them.
func (r *rig) atEachWrite(act func(number int, write *meta.Call)) *atomic.Int64 {
	count, session := new(atomic.Int64), r.session.ID()
	r.cell.DecideWithCaches(func(_ int, calls []meta.Call) gatewaytest.Fate { // Decide would show copies
		for i := range calls {
			if calls[i].Session == session && calls[i].Op.NeedsID() {
				act(int(count.Add(1))-1, &calls[i])
			}
		}
		return gatewaytest.Answered
	})
	return count
}

// settle ends the rig's session, as the death of its process would, and lets the settling time of a minute pass.
func (r *rig) settle() {
	session := r.session.ID()
	r.cell.Decide(nil)
	r.become(gatewaytest.Admin)
	must(r.client.Do(r.Context(), &meta.Request{Op: meta.OpCloseSession, Session: session}))
	must(r.client.Stat(r.Context(), "/vault")) // the round of this read purges the session's handles
	r.cell.Skip(2 * time.Minute)
}

func (r *rig) locked(top string) []string { return r.find(top, Query{}, "retention", "any") }

// originals make the local entry f.
var originals = map[string]string{
	"a file":        "echo deed > f; chmod 440 f",
	"an empty file": ": > f; chmod 440 f",
	"a symlink":     "ln -s deed f",
	"a FIFO":        "mkfifo f",
}

// expectWhole demands that a folder of the vault has only a locked and faithful copy of t/f.
func (r *rig) expectWhole(dir string) {
	r.Helper()
	r.equal("the entries", r.find(dir, Query{}), []string{dir, dir + "/f"})
	r.equal("the locked ones", r.locked(dir), []string{dir + "/f"})
	r.get(dir+"/f", "back"+dir)
	const describe = "find %s -printf '%%y %%m %%s %%T@ %%l\n' -type f -exec cat {} +"
	r.equal(dir, r.shell(fmt.Sprintf(describe, "back"+dir)), r.shell(fmt.Sprintf(describe, "t/f")))
	r.shell("rm -r back")
	r.failed(nil)
}

func TestAPutThatIsKilledAtAnyWriteLocksNothingUnfinished(t *testing.T) {
	for name, script := range originals {
		for _, replaces := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", replacing ", replaces), func(t *testing.T) {
				r := newRig(t)
				r.shell("mkdir t; cd t; " + script + "; touch -h -d @1000 f")
				r.makeVault(time.Minute)
				for lives, isKilled := 0, true; isKilled; lives++ {
					dir := fmt.Sprint("/vault/", lives)
					must(r.session.Mkdir(t.Context(), dir, 0o755))
					if replaces {
						r.leavePart(dir+"/f", "draft\n")
					}
					writes := r.atEachWrite(func(number int, write *meta.Call) {
						if number >= lives {
							*write = noWrite
						}
					})
					r.put("t/", dir)
					isKilled = int(writes.Load()) > lives
					r.equal("whether it has failed", len(r.failures) > 0, isKilled)
					clear(r.failures)
					r.settle()
					if r.locked(dir) != nil {
						r.expectWhole(dir)
					}
					r.put("t/", dir)
					r.settle()
					r.expectWhole(dir)
				}
			})
		}
	}
}

func TestAFileWhoseBlobIsNotConfirmedKeepsNoNameInAVault(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; cd t; " + originals["a file"])
	r.makeVault(time.Minute)
	must(r.session.Mkdir(t.Context(), "/vault/d", 0o755))
	assigned := must(r.client.GetXattr(t.Context(), "/", meta.StoreXattr))
	var fields map[string]json.RawMessage
	must(0, json.Unmarshal([]byte(assigned), &fields))
	fields["edition"] = json.RawMessage(`"a-copy"`)
	setCopy := meta.Request{Op: meta.OpSetXattr, At: meta.Root, Name: meta.StoreXattr, Value: string(must(json.Marshal(fields)))}
	r.atEachWrite(func(_ int, write *meta.Call) {
		if write.Op == meta.OpRename {
			r.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: setCopy})
		}
	})
	_, err := Put(t.Context(), &Deposit{Session: r.session, Store: r.store}, r.local("t/f"), "/vault/d/f", r)
	r.equal("whether its outcome is unknown", errors.Is(err, meta.OutcomeUnknown), true)
	r.equal("the entries", r.find("/vault/d", Query{}), []string{"/vault/d"})
}

func TestAKillAfterAFailedRenameLocksNoPartialFile(t *testing.T) {
	for name, script := range originals {
		r := newRig(t)
		r.shell(script)
		r.makeVault(time.Minute)
		isDead := false
		r.atEachWrite(func(_ int, write *meta.Call) {
			if isDead {
				*write = noWrite
			}
			if write.Op == meta.OpRename {
				isDead = true
				r.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpCreate, Path: "/vault/f"}})
			}
		})
		r.put("f", "/vault/f")
		r.equal(name, len(r.failures), 1)
		r.settle()
		r.equal(name, len(r.find("/vault", Query{Part: true}, "name", PartialPrefix+"*")), 1)
		r.equal(name, r.find("/vault", Query{}, "name", PartialPrefix+"*", "retention", "any"), []string(nil))
	}
}

func TestASaveThatFailsNamesNoFile(t *testing.T) {
	for _, script := range []string{"echo deed > f", ": > f"} {
		r := newRig(t)
		r.shell(script)
		r.makeVault(time.Minute)
		r.atEachWrite(func(_ int, write *meta.Call) {
			if write.Set&meta.SetContent != 0 || write.Op == meta.OpUnlink {
				*write = noWrite
			}
		})
		r.put("f", "/vault/f")
		r.failed(map[string]error{"f": meta.Invalid})
		r.equal(script, r.find("/vault", Query{}, "name", "f"), []string(nil))
	}
}

func TestAPutAcrossASwitchOfRulesEndsWholeAndLocked(t *testing.T) {
	for name, script := range originals {
		t.Run(name, func(t *testing.T) {
			for early, hasSwitched := 0, true; hasSwitched; early++ {
				r := newRigOn(t, gatewaytest.StartUnder(t, 1, meta.OldestRules))
				r.shell("mkdir t; cd t; " + script + "; touch -h -d @1000 f")
				r.makeVault(time.Minute)
				must(r.session.MkdirAll(t.Context(), "/vault/old", 0o755))
				r.leavePart("/vault/old/f", "draft\n")
				writes := r.atEachWrite(func(number int, _ *meta.Call) {
					if number == early {
						r.cell.InterposeSwitch(meta.NewestRules)
					}
				})
				r.put("t/", "/vault/old")
				r.put("t/", "/vault/new")
				hasSwitched = int(writes.Load()) > early
				r.settle()
				r.expectWhole("/vault/old")
				r.expectWhole("/vault/new")
			}
		})
	}
}

func TestARepeatedPutFinishesPartsThatItsOriginalsComplete(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; cd t; echo deed | tee all begun gaps empty open other > whole; ln -s deed link")
	r.makeVault(time.Minute)
	for name, text := range map[string]string{"all": "deed\n", "begun": "de", "gaps": "d\x00\x00d", "empty": "", "open": "de", "other": "map"} {
		r.leavePart("/vault/"+name, text)
	}
	r.send(meta.Request{Op: meta.OpOpen, Path: "/vault/open", Access: meta.Write})
	r.send(meta.Request{Op: meta.OpSymlink, Flags: meta.Abandon, Path: "/vault/link", Value: "deed"})
	r.shell("printf de > short")
	r.put("short", "/vault/whole")
	r.put("t", "/vault")
	r.failed(map[string]error{"t/open": errBeingWritten, "t/other": ErrTaken, "t/whole": ErrTaken})
	r.settle()
	r.equal("the parts", r.find("/vault", Query{Part: true}), []string{"/vault/open", "/vault/other"})
	r.equal("the locked ones", r.locked("/vault"), []string{"/vault/all", "/vault/begun", "/vault/empty", "/vault/gaps", "/vault/link", "/vault/whole"})
	for _, name := range []string{"all", "begun", "empty", "gaps"} {
		r.equal(name, r.text("/vault/"+name), "deed\n")
	}
}

func TestPutNamesAPartThatAHoldKeepsFromBeingFinished(t *testing.T) {
	r := newRig(t)
	r.shell("umask 022; echo deed > f")
	r.makeVault(time.Minute)
	must(0, os.Chtimes(r.local("f"), time.Time{}, time.Unix(0, r.leavePart("/vault/f", "deed\n").Mtime)))
	must(r.session.Hold(t.Context(), "/vault", "case"))
	r.put("f", "/vault/f")
	r.failed(map[string]error{"f": meta.Retained})
}

func TestGetPassesNoPartOffAsWhole(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; echo deed | tee t/half > t/whole")
	r.makeVault(time.Minute)
	r.put("t/whole", "/vault/t/whole")
	r.leavePart("/vault/t/half", "de")
	r.get("/vault", "back")
	r.failed(map[string]error{"/vault/t/half": ErrPart})
	r.equal("the copy", strings.Fields(r.shell("ls back/t")), []string{"whole"})
	for remote, local := range map[string]string{"/vault/t/": "t", "/vault/t/half": "t/half"} {
		r.get(remote, local)
		r.failed(map[string]error{"/vault/t/half": errPartLeftOut})
		r.equal("the original", r.shell("cat t/half"), "deed\n")
	}
	r.get("/vault/t/half", "saved")
	r.failed(map[string]error{"/vault/t/half": errPartCopied})
	r.equal("what was saved", r.shell("cat saved"), "de")
}

func TestGetFetchesAllOfAPartThatIsFinishedAfterItsListing(t *testing.T) {
	r := newRig(t)
	r.makeVault(time.Minute)
	part := r.leavePart("/vault/f", "de")
	rest := must(r.store.Put(t.Context(), part, strings.NewReader("deed"), 4))
	finish := meta.Request{Op: meta.OpSetAttr, Path: "/vault/f", Set: meta.SetContent, Size: rest.Size, Digest: rest.Digest, Value: rest.Locator}
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpUsage && c.At == part.Inode }) {
			r.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: finish})
		}
		return gatewaytest.Answered
	})
	r.get("/vault", "back")
	r.failed(nil)
	r.equal("the copy", r.shell("cat back/f"), "deed")
}

func TestVerifyNamesPartsAndKeepsThoseThatAreOverdue(t *testing.T) {
	r := newRig(t)
	r.shell("echo deed > f")
	r.makeVault(time.Hour)
	must(r.session.Mkdir(t.Context(), "/quick", 0o755))
	must(r.session.MakeVault(t.Context(), "/quick", 0, 0, settlingTime))
	r.put("f", "/quick/whole")
	r.leavePart("/vault/busy", "de")
	r.send(meta.Request{Op: meta.OpSymlink, Flags: meta.Abandon, Path: "/quick/link", Value: "f"})
	r.leavePart("/quick/half", "de")
	// Verify goes by the wall clock and the last stamp, which may be later than the save's.
	overdue := time.Unix(0, r.lstat("/quick/half").Ctime).Add(settlingTime)
	gatewaytest.Eventually(t, "the last part is overdue", func() bool { return time.Now().After(overdue) })

	found, result, err := r.verify(Verification{}, "/")
	must(0, err)
	r.equal("the findings", found, []string{"part /quick/half", "part /quick/link", "part /vault/busy"})
	r.equal("the counts", []uint64{result.Parts, result.Bad}, []uint64{2, 0})
	kept := func() []Finding { return must(History(t.Context(), r.client))[0].Parts }
	r.equal("what is kept", kept(), []Finding{{"/quick/half", Part, partDetail}, {"/quick/link", Part, partDetail}})

	var listed []string
	how := Verification{Listed: func(_ []byte, name string) error {
		listed = append(listed, name)
		return nil
	}}
	_, result, err = r.verify(how, "/")
	must(0, err)
	r.equal("the manifest", listed, []string{"quick/whole"})
	r.equal("the parts that it lacks", result.Parts, uint64(3))

	r.put("f", "/quick/half")
	must(0, r.session.Unlink(t.Context(), "/quick/link"))
	r.expectBadAfter(Verification{}, "/", 0)
	r.equal("what is kept in the end", kept(), []Finding(nil))
}

func TestAKillAfterRefusedAttributesLocksNoWrongOnes(t *testing.T) {
	for _, script := range []string{originals["a symlink"], originals["a FIFO"]} {
		r := newRig(t)
		r.shell("mkdir t; cd t; " + script + "; touch -h -d @1000 f")
		r.makeVault(time.Minute)
		must(r.session.Mkdir(t.Context(), "/vault/d", 0o755))
		isDead := false
		r.atEachWrite(func(_ int, write *meta.Call) {
			isRename := write.Op == meta.OpRename
			if isDead || write.Op == meta.OpSetAttr {
				*write = noWrite
			}
			isDead = isDead || isRename
		})
		r.put("t/f", "/vault/d/f")
		r.failed(map[string]error{"t/f": meta.Invalid})
		r.settle()
		r.equal("the locked ones", r.locked("/vault/d"), []string(nil))
		r.put("t/f", "/vault/d/f")
		r.settle()
		r.expectWhole("/vault/d")
	}
}
