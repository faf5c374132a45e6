package mount

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

const settlingTime = 2 * time.Second

func (r *rig) makeVault(name string) {
	must(r.session.Mkdir(r.Context(), name, 0o777))
	must(r.session.MakeVault(r.Context(), name, meta.Compliance, time.Hour, settlingTime))
}

func (r *rig) isLocked(name string) bool {
	return must(r.client.Do(r.Context(), &meta.Request{Op: meta.OpStat, Path: name})).Attr.RetainMode != 0
}

// awaitSettlingTime waits until a file that is made now has settled.
func (r *rig) awaitSettlingTime(witness string) {
	must(r.session.Create(r.Context(), witness, 0o644, client.Content{}))
	gatewaytest.Eventually(r.T, "the witness settles", func() bool { return r.isLocked(witness) })
}

func TestADepositDoesNotSettleWhileItsMakerHasItOpen(t *testing.T) {
	for _, caller := range bothCallers {
		t.Run(caller.Name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.makeVault("v")
			m := r.mountAs(caller, 0)
			sent := r.record()
			writer := must(os.Create(m.path("v/f.partial")))
			defer writer.Close()
			must(writer.WriteString("one"))
			r.ok(closeCopy(writer))
			for _, request := range sent() {
				if request.Op == meta.OpClose {
					t.Error("a file in a vault was closed early")
				}
			}
			r.awaitSettlingTime("v/first")
			must(writer.WriteString("two"))
			r.ok(writer.Close())

			checker := must(os.Open(m.path("v/f.partial")))
			defer checker.Close()
			r.awaitSettlingTime("v/second")
			r.ok(checker.Close())
			r.ok(os.Rename(m.path("v/f.partial"), m.path("v/f")))

			// From here on, nothing that only looks at it may keep it from settling.
			gatewaytest.Eventually(t, "the deposit settles", func() bool {
				r.holds(m.path("v/f"), "onetwo")
				_ = unix.Access(m.path("v/f"), unix.W_OK)
				return r.isLocked("v/f")
			})
			r.want(m.write("v/f", "forged"), syscall.EPERM)
		})
	}
}

func TestAMakerReadsItsDepositOnceThatHasSettled(t *testing.T) {
	r := newRig(t)
	r.makeVault("v")
	m := r.mount()
	r.ok(m.write("v/f", "text"))
	gatewaytest.Eventually(t, "the deposit settles", func() bool { return r.isLocked("v/f") })
	r.holds(m.path("v/f"), "text")
}

func TestDfShowsAVolumesQuota(t *testing.T) {
	r := newRig(t)
	must(r.session.Mkdir(t.Context(), "volume", 0o777))
	r.ok(r.session.SetQuota(t.Context(), "volume", 3, 1<<20))
	m := r.mountAs(gatewaytest.User, 0)
	df := "df -B1 --output=size,used,avail,itotal,iused %s | tail -1 | xargs"
	r.shell(m, 0, "mkdir volume/d; head -c 8192 /dev/zero >volume/d/f", "")
	for _, path := range []string{"volume", "volume/d", "volume/d/f"} {
		r.shell(m, 0, fmt.Sprintf(df, path), "1048576 8192 1040384 3 2")
	}
	r.shell(m, 0, "df --output=iused . | tail -1 | xargs", "1")
	r.want(m.write("volume/big", strings.Repeat("x", 1<<20)), syscall.ENOSPC)
	r.want(m.write("volume/fourth", ""), syscall.ENOSPC)
	r.awaitReleases(m)
	r.shell(m, 0, "mkdir gone; cd gone; rmdir ../gone; stat -f -c %l .", "255")
}
