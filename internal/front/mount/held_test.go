package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

const deed = "the land is Ada's"

// eachLock runs a test with a file that is open for writing, and a function that locks it behind the mount's back.
func eachLock(t *testing.T, test func(r *rig, writer *os.File, lock func())) {
	for name, lock := range map[string]func(*rig){
		"hold": func(r *rig) { must(r.session.Hold(r.Context(), "v/deed", "inquiry")) },
		"retention": func(r *rig) {
			must(r.session.Retain(r.Context(), "v/deed", meta.Compliance, time.Now().Add(2*time.Hour)))
		},
		"hold on a folder": func(r *rig) { must(r.session.Hold(r.Context(), "v", "inquiry")) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			must(r.session.Mkdir(t.Context(), "v", 0o777))
			must(r.session.MakeVault(t.Context(), "v", meta.Compliance, time.Hour, time.Hour))
			m := r.mount()
			r.ok(m.write("v/deed", deed))
			r.awaitReleases(m) // a release in a vault asks for the attributes, which would show the lock
			test(r, r.open(m.path("v/deed")), func() { lock(r) })
		})
	}
}

func TestALockedFileNeverReadsAsADraft(t *testing.T) {
	eachLock(t, func(r *rig, writer *os.File, lock func()) {
		lock()
		must(writer.WriteAt([]byte("Bob's, and all of it"), 12))
		reader := r.openWith(writer.Name(), os.O_RDONLY)
		_, err := writer.WriteAt([]byte("Bob"), 12)
		r.want(err, syscall.EPERM)
		if text, size := readAt(reader, 0, 100), must(reader.Stat()).Size(); text != deed || size != int64(len(deed)) {
			r.Errorf("it reads %q, and has %d bytes", text, size)
		}
		r.want(writer.Close(), syscall.EPERM)
	})
}

func TestARefusedSaveLeavesNoDraft(t *testing.T) {
	eachLock(t, func(r *rig, writer *os.File, lock func()) {
		reader := r.openWith(writer.Name(), os.O_RDONLY)
		lock()
		must(writer.WriteAt([]byte("Bob"), 12))
		r.want(writer.Sync(), syscall.EPERM)
		if text := readAt(reader, 0, 100); text != deed {
			r.Errorf("it reads %q", text)
		}
	})
}

func TestALockedFileIsNotReadFromAWritersMapping(t *testing.T) {
	eachLock(t, func(r *rig, writer *os.File, lock func()) {
		mapping := r.mapper(writer)
		r.ok(mapping.mmap(page))
		lock()
		reader := r.openWith(writer.Name(), os.O_RDONLY)
		r.ok(mapping.write(12, "Bob"))
		if text := readAt(reader, 0, 100); text != deed {
			r.Errorf("it reads %q", text)
		}
		r.want(mapping.sync(), syscall.EPERM)
	})
}

func TestAMappingOfALockedFileShowsNoWritersPages(t *testing.T) {
	eachLock(t, func(r *rig, writer *os.File, lock func()) {
		forger := r.mapper(writer)
		r.ok(forger.mmap(page))
		lock()
		reader := r.mapper(r.openWith(writer.Name(), os.O_RDONLY))
		r.ok(reader.mmap(page))
		r.ok(forger.write(12, "Bob"))
		r.ok(reader.order("expect", 12, "Ada"))
	})
}

func TestAFileWhoseHoldIsLiftedCanBeWrittenAgain(t *testing.T) {
	for _, cache := range []time.Duration{0, time.Hour} {
		r := newRig(t)
		m := r.mountAs(gatewaytest.Admin, cache)
		r.ok(m.write("deed", deed))
		writer := r.open(m.path("deed"))
		must(r.session.Hold(t.Context(), "deed", "inquiry"))
		reader := r.openWith(m.path("deed"), os.O_RDONLY)
		if !os.SameFile(must(reader.Stat()), must(writer.Stat())) {
			t.Error("the held file has another identity")
		}
		r.ok(flock(writer, syscall.LOCK_SH))
		r.want(flock(reader, syscall.LOCK_EX|syscall.LOCK_NB), syscall.EAGAIN)
		r.want(m.write("deed", "forged"), syscall.EPERM)
		must(r.session.Unhold(t.Context(), "deed", "inquiry"))
		r.ok(m.write("deed", "sold"))
		if text := readAt(reader, 0, 100); text != "sold" {
			t.Errorf("it reads %q", text)
		}
	}
}
