//go:build known

package mount

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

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
