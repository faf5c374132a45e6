package mount

import (
	"bytes"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
)

// withoutLoopDevices lasts until undo is called. A mount that starts meanwhile is not told of syncfs.
func withoutLoopDevices() (undo func()) {
	path := loopControl
	loopControl = "/dev/absent"
	return func() { loopControl = path }
}

func (r *rig) mountDeaf() *Mount {
	defer withoutLoopDevices()()
	return r.mount()
}

func (r *rig) mountSynchronous() *Mount {
	r.sync = true
	defer func() { r.sync = false }()
	return r.mountDeaf()
}

func TestAMountThatHearsNoSyncfsSavesAtCloseAndFsync(t *testing.T) {
	r := newRig(t)
	here, there := r.mountDeaf(), r.mount()
	r.ok(here.write("f", "old"))
	file, text := r.openWith(here.path("f"), os.O_RDWR|os.O_TRUNC), largeText(1)
	for piece := range slices.Chunk(text, 64<<10) {
		must(file.Write(piece))
	}
	r.holds(there.path("f"), "old")
	r.ok(file.Sync())
	r.holdsLarge(there.path("f"), text)
	if stored := r.bytesInStore(); stored > 2*int64(len(text)) {
		t.Errorf("%d bytes take %d in the store", len(text), stored)
	}
	mapping := r.mapper(file)
	r.ok(mapping.mmap(page))
	r.ok(mapping.write(0, "new"))
	r.ok(file.Close())
	copy(text, "new")
	r.holdsLarge(there.path("f"), text)
}

func TestAMountSaysOnceThatItHearsNoSyncfs(t *testing.T) {
	r := newRig(t)
	defer withoutLoopDevices()()
	for options, want := range map[*Options]int{{}: 1, {Sync: true}: 0, {ReadOnly: true}: 0} {
		var log bytes.Buffer
		options.Log = slog.New(slog.NewTextHandler(&log, nil))
		m := must(Start(t.Context(), mounttest.Dir(t), r.dial(gatewaytest.Admin), r.store, *options))
		r.ok(unmount(m.dir, unlessBusy))
		r.ok(m.Run(t.Context()))
		if strings.Count(log.String(), "syncfs") != want {
			t.Errorf("with %+v it says %q", *options, log.String())
		}
	}
}

func TestASynchronousMountSavesEachChange(t *testing.T) {
	r := newRig(t)
	here, there := r.mountSynchronous(), r.mount()
	file := r.open(here.path("f"))
	must(file.WriteString("text"))
	r.holds(there.path("f"), "text")
	must(r.openWith(here.path("f"), os.O_WRONLY|os.O_APPEND).WriteString("s"))
	r.holds(there.path("f"), "texts")
	r.ok(file.Truncate(2))
	r.holds(there.path("f"), "te")
	r.ok(unix.Fallocate(int(file.Fd()), 0, 0, 3))
	r.holds(there.path("f"), "te\x00")
	must(unix.Writev(int(r.open(here.path("pieces")).Fd()), slices.Repeat([][]byte{[]byte("8 bytes.")}, 512)))
	r.holds(there.path("pieces"), strings.Repeat("8 bytes.", 512))
}

func TestAResizeThatASynchronousMountRefusesIsNotSavedLater(t *testing.T) {
	r := newRig(t)
	must(r.session.Mkdir(t.Context(), "d", 0o777))
	r.ok(r.session.SetQuota(t.Context(), "d", 100, quotaBytes))
	here := r.mountSynchronous()
	file := r.open(here.path("d/f"))
	must(file.WriteString("one"))
	r.want(file.Truncate(2*quotaBytes), unix.ENOSPC)
	r.want(unix.Fallocate(int(file.Fd()), 0, 0, 3*quotaBytes), unix.ENOSPC)
	r.ok(r.session.SetQuota(t.Context(), "d", 100, mebibyte))
	must(file.WriteString("two"))
	r.ok(file.Close())
	r.holds(r.mount().path("d/f"), "onetwo")
}
