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

func run(t *testing.T, folder string, previous, instance uint64, marks ...string) *Keeper {
	_, k := Resume(gateway, folder, previous, instance)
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
	if got := Read(gateway, 2); string(got) != "last" {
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
		if string(Read(gateway, 1)) != "mark" || Read(gateway, 2) != nil {
			t.Fatalf("it reads as %q, and after an instance that kept none as %q", Read(gateway, 1), Read(gateway, 2))
		}
		if err := spoil(k.path); err != nil || Read(gateway, 1) != nil {
			t.Errorf("%s, it reads as %q (%v)", name, Read(gateway, 1), err)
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
		if err != nil || (Read(gateway, 1) != nil) != c.stays {
			t.Errorf("%+v: it reads as %q (%v)", c, Read(gateway, 1), err)
		}
	}
}
