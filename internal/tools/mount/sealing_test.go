package mount

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

// eachSealing runs a test on a mount whose directory d locks what is put in it.
func eachSealing(t *testing.T, test func(r *rig, m *Mount)) {
	for name, lock := range map[string]func(*rig){
		"default retention": func(r *rig) { must(r.session.RetainByDefault(r.Context(), "d", meta.Compliance, time.Hour)) },
		"vault":             func(r *rig) { must(r.session.MakeVault(r.Context(), "d", meta.Compliance, time.Hour, time.Hour)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			must(r.session.Mkdir(t.Context(), "d", 0o777))
			lock(r)
			test(r, r.mount())
		})
	}
}

func TestAShellsRedirectionsSealNothingHalfWritten(t *testing.T) {
	eachSealing(t, func(r *rig, m *Mount) {
		for name, script := range map[string]string{
			"inner":   "{ echo one; echo -n >&2; echo two; } > d/inner",
			"third":   "{ echo one >&3; echo two >&3; } 3> d/third",
			"child":   "{ /bin/echo one; /bin/echo two; } > d/child",
			"another": "exec 3>> d/another; echo one >> d/another; sleep 0.1; echo two >&3; exec 3>&-",
		} {
			r.shell(m, 1, script, "")
			r.awaitReleases(m)
			r.holds(r.mount().path("d/"+name), "one\ntwo\n")
		}
	})
}

func TestAReaderSealsNothing(t *testing.T) {
	eachSealing(t, func(r *rig, m *Mount) {
		writer := r.open(m.path("d/f"))
		must(writer.WriteString("one "))
		reader := r.openWith(m.path("d/f"), os.O_RDONLY)
		r.ok(reader.Sync())
		r.ok(flock(reader, unix.LOCK_EX))
		r.ok(flock(reader, unix.LOCK_UN))
		r.ok(exec.Command("true").Run()) // it closes its copies as it starts
		must(writer.WriteString("two"))
		r.ok(writer.Close())
		r.ok(reader.Close())
		r.awaitReleases(m)
		r.holds(r.mount().path("d/f"), "one two")
	})
}

func TestAChildsLastCloseReportsAFailureToStore(t *testing.T) {
	defer func(before time.Duration) { searchTime = before }(searchTime)
	searchTime = time.Minute // the search takes as long as other processes make it
	eachSealing(t, func(r *rig, m *Mount) {
		file := must(os.Create(m.path("d/f")))
		child := exec.Command("cat")
		child.Stdout = file
		input := must(child.StdinPipe())
		r.ok(child.Start())
		r.ok(file.Close())
		r.ok(os.RemoveAll(r.storeDir))
		must(input.Write([]byte("text")))
		r.ok(input.Close())
		if child.Wait() == nil {
			r.Error("the child's close succeeded with no store")
		}
		r.awaitReleases(m)
	})
}
