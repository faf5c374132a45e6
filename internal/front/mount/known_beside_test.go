//go:build known

package mount

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"ledgerline/meta"
)

// TestAMergeKeepsARecentMtimeThatIsSetAfterTheAPIsSave is explained in journal/bugs/RJ2-a-merge-and-a-later-mtime.md.
func TestAMergeKeepsARecentMtimeThatIsSetAfterTheAPIsSave(t *testing.T) {
	r := newRig(t)
	here := r.mount()
	r.ok(here.write("f", "...."))
	given := time.Now().Truncate(time.Microsecond).UnixNano() - 1
	mine := r.openWith(here.path("f"), os.O_WRONLY|os.O_APPEND)
	must(mine.WriteString("A"))
	r.awaitAsking(here, mine)
	content := must(r.store.Put(t.Context(), must(r.client.Stat(t.Context(), "f")), strings.NewReader("BB"), 2))
	must(r.session.Do(t.Context(), &meta.Request{
		Op: meta.OpSetAttr, Path: "f", Set: meta.SetContent, Size: content.Size, Digest: content.Digest, Value: content.Locator,
	}))
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetMtime, Mtime: given}))
	r.ok(mine.Close())
	if after := must(r.client.Stat(t.Context(), "f")).Mtime; after != given {
		t.Errorf("the merge replaced the given time, %d, with %d", given, after)
	}
}

// TestALockTearsNoMappingThatSharesTheLockersPages is explained in journal/bugs/RJ6-a-lock-beside-a-mapping.md.
func TestALockTearsNoMappingThatSharesTheLockersPages(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", strings.Repeat("1", 2*page)))
	mapping := r.mapper(r.openWith(here.path("f"), os.O_RDONLY))
	r.ok(mapping.mmap(2 * page))
	r.ok(mapping.order("expect", 0, "1"))
	locker := exec.Command("flock", "-s", "3")
	locker.ExtraFiles = []*os.File{r.openWith(here.path("f"), os.O_RDONLY)}
	r.ok(there.write("f", strings.Repeat("2", 2*page)))
	r.ok(locker.Run())
	if mapping.order("expect", page, "1") != nil {
		t.Error("the mapping has shown parts of two versions")
	}
}
