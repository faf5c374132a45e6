package reserve

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestContentsLeaveRoomForALargeStoreThatTheirWardenHasNoted(t *testing.T) {
	dir := t.TempDir()
	contents := filepath.Join(dir, "contents")
	disk := Disk{Total: Space{1000 << 30, 1 << 20}, Free: Space{15 << 30, 1 << 19}}
	if got := disk.Beside(contents); got != (Space{leastBytes, leastFiles}) {
		t.Errorf("with no note they leave %v", got)
	}
	err := errors.Join(os.Mkdir(contents, 0o700), Note(dir, Space{200 << 30, 5000}))
	if got := disk.Beside(contents); err != nil || got != (Space{leastBytes + 20<<30, leastFiles + 500}) {
		t.Errorf("beside a store of 200 GiB they leave %v (%v)", got, err)
	}
}
