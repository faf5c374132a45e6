package archive

import (
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

const settlingTime = 2 * time.Second

func (r *rig) awaitLock(name string) {
	gatewaytest.Eventually(r.T, name+" settles", func() bool { return isLocked(must(r.client.Stat(r.Context(), name))) })
}

func (r *rig) awaitSettlingTime(witness string) {
	must(r.session.Create(r.Context(), witness, 0o644, client.Content{}))
	r.awaitLock(witness)
}

// leavePart does what a mount does that saves at each write, and dies before the close.
func (r *rig) leavePart(name, text string) *meta.Attr {
	made := r.send(meta.Request{Op: meta.OpCreate, Flags: meta.AndOpen, Access: meta.Write, Path: name, Mode: 0o644})
	var content client.Content
	if text != "" {
		content = must(r.store.Put(r.Context(), &made.Attr, strings.NewReader(text), int64(len(text))))
	}
	saved := r.send(meta.Request{Op: meta.OpSetAttr, Flags: meta.Abandon, Handle: made.Handle, Set: meta.SetContent, Size: content.Size, Digest: content.Digest, Value: content.Locator})
	r.send(meta.Request{Op: meta.OpClose, Handle: made.Handle})
	return &saved.Attr
}

// expectNoLockedPartial ends the session of a run that was killed with a whole file under its partial name.
func (r *rig) expectNoLockedPartial(session uint64) {
	r.become(gatewaytest.Admin)
	must(r.client.Do(r.Context(), &meta.Request{Op: meta.OpCloseSession, Session: session}))
	r.awaitSettlingTime("/vault/purged")
	r.awaitSettlingTime("/vault/witness")
	if isLocked(must(r.client.Stat(r.Context(), "/vault/"+partialName("f")))) {
		r.Error("a whole file is kept under its partial name")
	}
}

func TestAKillDuringAReplacementLocksNoPartialFile(t *testing.T) {
	r := newRig(t)
	r.shell("echo deed > f")
	r.makeVault(settlingTime)
	r.leavePart("/vault/f", "draft\n")
	victim, session := r.client, r.session.ID()
	kill := sync.OnceFunc(func() { go victim.Close() })
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if renames(calls) {
			kill()
			return gatewaytest.Overloaded
		}
		return gatewaytest.Answered
	})
	_, _ = Put(t.Context(), &Deposit{Session: r.session, Store: r.store}, r.local("f"), "/vault/f", r) // it is killed
	r.expectNoLockedPartial(session)
}

func TestARepeatedPutHasAVaultLockWhatABrokenDepositLeft(t *testing.T) {
	r := newRig(t)
	r.shell("umask 022; mkdir t; cd t; echo deed | tee whole dated > half; : > empty")
	r.makeVault(settlingTime)
	r.leavePart("/vault/whole", "deed\n")
	r.leavePart("/vault/half", "de")
	r.leavePart("/vault/empty", "")
	must(0, os.Chtimes(r.local("t/dated"), time.Time{}, time.Unix(0, r.leavePart("/vault/dated", "deed\n").Mtime)))
	r.awaitSettlingTime("/vault/first")
	r.awaitSettlingTime("/vault/second")
	must(Put(t.Context(), &Deposit{Session: r.session, Store: r.store}, r.local("t")+"/", "/vault", r))
	r.failed(nil)
	for _, name := range []string{"whole", "half", "empty", "dated"} {
		r.awaitLock("/vault/" + name)
		r.equal(name, r.text("/vault/"+name), r.shell("cat t/"+name))
		r.equal("its mtime", must(r.client.Stat(t.Context(), "/vault/"+name)).Mtime, must(os.Stat(r.local("t/"+name))).ModTime().UnixNano())
	}
}

func TestARepeatedPutDelaysNoSettling(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; echo deed > t/f; : > t/empty")
	r.makeVault(time.Hour)
	versions := func() []uint64 {
		r.put("t", "/vault/t")
		return []uint64{must(r.client.Stat(t.Context(), "/vault/t/f")).Version, must(r.client.Stat(t.Context(), "/vault/t/empty")).Version}
	}
	first := versions()
	r.equal("the versions", versions(), first)
}

func TestAUsersReadOnlyFileSettlesWhenItIsPutAgain(t *testing.T) {
	for name, left := range map[string]string{"replaced": "draft\n", "kept": "deed\n"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.shell("echo deed > f; chmod 400 f")
			r.makeVault(settlingTime)
			r.become(gatewaytest.User)
			r.leavePart("/vault/f", left)
			r.put("f", "/vault/f")
			r.failed(nil)
			r.awaitLock("/vault/f")
			r.equal("its mode", r.lstat("/vault/f").Mode, uint32(0o400))
			r.equal("its mtime", r.lstat("/vault/f").Mtime, must(os.Stat(r.local("f"))).ModTime().UnixNano())
		})
	}
}

func TestAPutThatIsRepeatedAtOnceHasAVaultLockAnEqualPart(t *testing.T) {
	r := newRig(t)
	r.shell("umask 022; echo deed > f")
	r.makeVault(5 * settlingTime)
	must(0, os.Chtimes(r.local("f"), time.Time{}, time.Unix(0, r.leavePart("/vault/f", "deed\n").Mtime)))
	r.put("f", "/vault/f")
	r.failed(nil)
	r.awaitSettlingTime("/vault/witness")
	if !isLocked(must(r.client.Stat(t.Context(), "/vault/f"))) {
		t.Error("the deposit was reported as done, and is not locked")
	}
}
