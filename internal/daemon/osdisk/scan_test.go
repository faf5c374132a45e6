package osdisk

import (
	"errors"
	"os"
	"testing"

	"ledgerline/internal/lab/badsector"
)

func TestAScanFindsABadSectorBeyondAnyHole(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	d, err := badsector.New(t.TempDir())
	if err != nil {
		t.Skip("bad sectors need root, FUSE, mkfs.ext4 and loop devices: ", err)
	}
	t.Cleanup(func() { check(d.Close()) })
	dir := Dir(d.Dir + "/node")
	f, err := dir.Open("store/table")
	check(err)
	_, err = f.WriteAt([]byte("records"), 8<<40)
	check(errors.Join(err, f.Close(), os.WriteFile(dir.path("other"), []byte("sound"), 0o600)))
	check(errors.Join(dir.Scan(t.Context(), "")))

	check(d.Spoil("node/store/table"))
	check(errors.Join(dir.Scan(t.Context(), "store")))
	check(dir.Try())
	ofNames, ofContents := dir.Scan(t.Context(), "")
	if ofNames != nil || ofContents == nil {
		t.Errorf("the scan gives %v for the names, and %v for the contents", ofNames, ofContents)
	}
}
