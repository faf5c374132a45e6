package fault

import (
	"errors"
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/osdisk"
)

func TestAFailedSyncsBytesLastUntilARebootUnlessTheyAreWrittenAgain(t *testing.T) {
	dir := osdisk.Dir(t.TempDir())
	instance := func(text string, offset int64, faults ...Setting) error {
		in := new(Injector)
		in.Set(faults...)
		f, err := in.Disk(dir).Open("a/b")
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		_, err = f.WriteAt([]byte(text), offset)
		return errors.Join(err, f.Sync())
	}
	expect := func(want string) {
		t.Helper()
		got, err := disk.ReadFile(dir, "a/b")
		if err != nil || string(got) != want {
			t.Fatalf("the file holds %q, not %q: %v", got, want, err)
		}
	}
	failing := Setting{Kind: FailSyncs}
	if instance("old-old", 0) != nil || instance("new+new", 0, failing) == nil || instance("NEW", 0, failing) == nil || instance("+", 3) != nil {
		t.Fatal("the wrong syncs failed")
	}
	expect("NEW+new")
	err := Reboot(string(dir))
	if err != nil {
		t.Fatal(err)
	}
	expect("old+old")
}
