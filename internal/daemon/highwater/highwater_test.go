package highwater

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

var gateway = Node{Cell: "cell-0", ID: "g1"}

// boot gives the test a machine with an empty memory.
func boot(t *testing.T) {
	former := memoryDir
	memoryDir = t.TempDir()
	t.Cleanup(func() { memoryDir = former })
}

func markOf(instance uint64) []byte {
	mark, _ := Read(gateway, LastRun{Instance: instance})
	return mark
}

func run(t *testing.T, folder string, previous, instance uint64, marks ...string) *Keeper {
	_, _, k := Resume(gateway, folder, LastRun{Instance: previous}, instance)
	t.Cleanup(k.close)
	for _, mark := range marks {
		k.Keep([]byte(mark))
	}
	return k
}

func TestTheLastMarkIsThereAtOnceAndPassesToTheNextInstance(t *testing.T) {
	boot(t)
	run(t, "folder", 0, 1, "earlier", "last")
	run(t, "folder", 1, 2)
	if got := markOf(2); string(got) != "last" {
		t.Errorf("the mark is %q", got)
	}
}

func TestAMarkIsBelievedOnlyForTheFolderThatItsNodeLastRanOn(t *testing.T) {
	later := time.Now().Add(time.Minute)
	for name, spoil := range map[string]func(path string) error{
		"removed":  os.Remove,
		"emptied":  func(path string) error { return os.Truncate(path, 0) },
		"linked":   func(path string) error { return os.Link(path, filepath.Join(memoryDir, "other")) },
		"rebooted": func(string) error { boot(t); return nil },
		"run on a copy": func(string) error {
			run(t, "copy", 1, 2, "more")
			return nil
		},
		"run on an empty folder": func(string) error {
			run(t, "folder", 0, 2, "more")
			return nil
		},
		"run by another user": func(path string) error {
			return errors.Join(os.WriteFile(path+"7", nil, 0o600), os.Chtimes(path+"7", later, later))
		},
	} {
		boot(t)
		k := run(t, "folder", 0, 1, "mark")
		if string(markOf(1)) != "mark" || markOf(2) != nil {
			t.Fatalf("it reads as %q, and after an instance that kept none as %q", markOf(1), markOf(2))
		}
		if err := spoil(k.path); err != nil || markOf(1) != nil {
			t.Errorf("%s, it reads as %q (%v)", name, markOf(1), err)
		}
	}
}

func TestOnlyTheOldMarkOfAFolderThatIsGoneIsTidiedAway(t *testing.T) {
	for _, c := range []struct {
		folder string
		age    time.Duration
		stays  bool
	}{{".", 2 * abandonedAfter, true}, {"gone", 0, true}, {"gone", 2 * abandonedAfter, false}} {
		boot(t)
		k := run(t, c.folder, 0, 1, "mark")
		err := os.Chtimes(k.path, time.Time{}, time.Now().Add(-c.age))
		Tidy()
		if err != nil || (markOf(1) != nil) != c.stays {
			t.Errorf("%+v: it reads as %q (%v)", c, markOf(1), err)
		}
	}
}

func TestTheMarkOfAFolderThatWasPutBackMayBeLowUntilItRises(t *testing.T) {
	boot(t)
	k := run(t, "folder", 0, 1, "mark")
	for _, previous := range []LastRun{{Instance: 1, NotedAt: time.Now().Add(time.Minute)}, {Instance: 2}} {
		earlier, mayBeLow, next := Resume(gateway, "folder", previous, previous.Instance+1)
		k = next
		t.Cleanup(k.close)
		if string(earlier) != "mark" || !mayBeLow {
			t.Errorf("after instance %d the mark is %q, and may be low: %v", previous.Instance, earlier, mayBeLow)
		}
	}
	k.Keep([]byte("more"))
	if mark, mayBeLow := Read(gateway, LastRun{Instance: 3}); string(mark) != "more" || mayBeLow {
		t.Errorf("the mark is %q, and may be low: %v", mark, mayBeLow)
	}
}

func TestANodeThatMovesAwayAndBackResumesNoMark(t *testing.T) {
	boot(t)
	run(t, "folder", 0, 1, "low")
	returned := gateway
	returned.Moves = 2
	earlier, _, k := Resume(returned, "folder", LastRun{Instance: 1}, 2)
	defer k.close()
	if earlier != nil {
		t.Errorf("it went on from %q", earlier)
	}
}
