//go:build known

package mount

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/front/mount/mounttest"
)

// TestALazyForcedUnmountWithoutADiskSavesNoPart is explained in journal/bugs/SD1-a-forced-unmount-after-munmap.md.
func TestALazyForcedUnmountWithoutADiskSavesNoPart(t *testing.T) {
	mounttest.NeedRoot(t, "to force an unmount")
	t.Setenv("TMPDIR", t.TempDir())
	defer func(path string) { loopControl = path }(loopControl)
	loopControl = os.DevNull
	if !newRig(t).forceAfterHeirsDeath("reaped", unix.MNT_FORCE|unix.MNT_DETACH) {
		t.Error("the mount saved a part")
	}
}
