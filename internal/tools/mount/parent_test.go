package mount

import (
	"fmt"
	"os"
	"testing"
)

func TestAParentFollowsAnotherMountsMove(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for _, parent := range []string{"old", "new"} {
		r.ok(os.Mkdir(there.path(parent), 0o755))
		r.ok(there.write(parent+"/f", parent))
	}
	r.ok(os.MkdirAll(there.path("old/work/below"), 0o755))
	below := r.openWith(here.path("old/work/below"), os.O_RDONLY)
	r.ok(os.Rename(there.path("old/work"), there.path("new/work")))
	r.holds(fmt.Sprintf("/proc/self/fd/%d/../../f", below.Fd()), "new")
}
