package osdisk

import "testing"

func TestASyncOfADeletedFileFails(t *testing.T) {
	dir := Dir(t.TempDir())
	f, err := dir.Open("log/0000.log")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	err = dir.Remove("log")
	if err != nil {
		t.Fatal(err)
	}
	if f.Sync() == nil {
		t.Error("a sync vouched for a file that no restart will find")
	}
}
