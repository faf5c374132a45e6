package highwater

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var monitor = Node{Cell: "cell-0", ID: "m1"}

func isMemory(dir string) bool {
	var system unix.Statfs_t
	return unix.Statfs(dir, &system) == nil && system.Type == unix.TMPFS_MAGIC
}

// bootInMemory is boot with a file system that is really in memory.
func bootInMemory(t *testing.T) {
	dir, err := os.MkdirTemp(memoryDir, "ledgerline-test-")
	if err != nil {
		t.Fatal(err)
	}
	former := memoryDir
	memoryDir = dir
	t.Cleanup(func() {
		memoryDir = former
		os.RemoveAll(dir)
	})
}

func TestANoteIsTakenOverOnceAndOnlyAsItWasLeft(t *testing.T) {
	left := LastRun{Instance: 7}
	for name, c := range map[string]struct {
		found LastRun
		age   time.Duration
		want  string
	}{
		"at once":                   {left, 0, "note"},
		"after another has run":     {LastRun{Instance: 8}, 0, ""},
		"on an older folder":        {LastRun{Instance: 6}, 0, ""},
		"on a copy of the folder":   {LastRun{Instance: 7, NotedAt: time.Now().Add(time.Hour)}, 0, ""},
		"too late":                  {left, 2 * handOverWithin, ""},
		"after the clock went back": {left, -time.Hour, ""},
	} {
		t.Run(name, func(t *testing.T) {
			bootInMemory(t)
			HandOver(monitor, "folder", left, []byte("note"))
			at := time.Now().Add(-c.age)
			if err := os.Chtimes(monitor.handOverPath(), at, at); err != nil {
				t.Fatal(err)
			}
			if mark, _ := Read(monitor, left); mark != nil {
				t.Errorf("the note passes for the mark %q", mark)
			}
			if got := TakeOver(monitor, c.found); string(got) != c.want && isMemory(memoryDir) {
				t.Errorf("it is %q, want %q", got, c.want)
			}
			if again := TakeOver(monitor, left); again != nil {
				t.Errorf("the next warden is given %q", again)
			}
		})
	}
}

func TestNoNoteIsTakenFromADisk(t *testing.T) {
	boot(t)
	HandOver(monitor, "folder", LastRun{}, []byte("note"))
	if got := TakeOver(monitor, LastRun{}); got != nil && !isMemory(memoryDir) {
		t.Errorf("it is %q", got)
	}
}
