package mount

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// impatientSession returns the session of a mount whose client soon gives a request up. No kernel
// calls that mount, since on a busy machine any call might be given up.
func (r *rig) impatientSession() (session *client.Session) {
	config := must(client.LoadConfig(r.cell.Config(gatewaytest.Admin)))
	gatewaytest.Eventually(r.T, "a session opens", func() bool {
		c, err := client.Dial(r.Context(), config, client.Options{Patience: 500 * time.Millisecond})
		if err != nil {
			return false
		}
		r.Cleanup(c.Close)
		way := &cell{client: c}
		session, err = way.liveSession(&way.sessionSlot, time.Hour)
		return err == nil
	})
	return session
}

// loseAnswer has the cell carry out a request, and answer neither that nor the first questions about it.
func (r *rig) loseAnswer(session *client.Session, request meta.Request) {
	var ran atomic.Bool
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == request.Op }) {
			ran.Store(true)
		}
		if ran.Load() {
			return gatewaytest.Doubted
		}
		return gatewaytest.Answered
	})
	defer r.cell.Decide(nil)
	gatewaytest.Eventually(r.T, "the answer is lost", func() bool {
		_, err := session.Do(r.Context(), &request)
		return errors.Is(err, meta.OutcomeUnknown) && ran.Load()
	})
	_, _ = session.Do(r.Context(), &meta.Request{Op: meta.OpUnlink, Path: "none"}) // the outage lasts a second patience
}

func TestAVaultLocksADepositThatIsRepeatedAfterAnUnansweredCreate(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.makeVault("v")
	session := r.impatientSession()
	r.loseAnswer(session, meta.Request{Op: meta.OpCreate, Flags: meta.AndOpen | meta.Abandon, Path: "v/f", Mode: 0o644, Access: meta.Write})
	gatewaytest.Eventually(t, "the file is marked as a part", func() bool {
		return must(r.client.Do(t.Context(), &meta.Request{Op: meta.OpUsage, Path: "v/f"})).More
	})
	r.awaitSettlingTime("v/witness")
	r.ok(r.mount().write("v/f", "text"))
	r.awaitLock("v/f")
	if isClosed(session.Lost()) {
		t.Error("the session was lost, and its locks with it")
	}
}

func TestAVaultLocksADepositAfterAnUnansweredOpen(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.makeVault("v")
	writer := r.open(r.mount().path("v/f"))
	must(writer.WriteString("text"))
	r.loseAnswer(r.impatientSession(), meta.Request{Op: meta.OpOpen, Path: "v/f", Access: meta.Write})
	r.ok(writer.Close())
	r.awaitLock("v/f")
}

func TestAVaultLocksADepositAfterARefusedClose(t *testing.T) {
	r := newRig(t)
	r.makeVault("v")
	made := must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpCreate, Flags: meta.AndOpen, Path: "v/f", Mode: 0o644, Access: meta.Write}))
	r.cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.Overloaded })
	haste.Store(int64(Patience))
	closeHandle(r.session, made.Attr.Inode, made.Handle)
	haste.Store(0)
	r.cell.Decide(nil)
	r.awaitLock("v/f")
}
