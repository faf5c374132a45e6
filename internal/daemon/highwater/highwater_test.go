package highwater

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheFileThatWasWrittenInThisBootIsBelieved(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"removed": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"copied": func(path string) error {
			contents, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path+".copy", contents, 0o600), os.Rename(path+".copy", path))
		},
		"restored in place": func(path string) error { return os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute)) },
		"overwritten with an old copy": func(path string) error {
			time.Sleep(50 * time.Millisecond) // files' times are coarse
			names, err := filepath.Glob(filepath.Join(filepath.Dir(path), "*"))
			for _, name := range names {
				contents, readErr := os.ReadFile(name)
				err = errors.Join(err, readErr, os.WriteFile(name, contents, 0o600))
			}
			return err
		},
		"rebooted": func(string) error {
			bootID = func() ([]byte, error) { return []byte("another"), nil }
			return nil
		},
	} {
		dir, thisBoot := t.TempDir(), bootID
		if err := Write(dir, []byte("mark")); err != nil || string(Read(dir)) != "mark" {
			t.Fatalf("it reads as %q (%v)", Read(dir), err)
		}
		if err := spoil(filepath.Join(dir, fileName)); err != nil || Read(dir) != nil {
			t.Errorf("%s, it reads as %q (%v)", name, Read(dir), err)
		}
		bootID = thisBoot
	}
}

func TestAKeeperEndsOnTheNewestMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		keeper := NewKeeper(dir)
		for _, mark := range []string{"1", "2", "3"} {
			keeper.Keep([]byte(mark))
			synctest.Wait()
		}
		time.Sleep(time.Second)
		if got := string(Read(dir)); got != "3" {
			t.Errorf("the mark is %q", got)
		}
	})
}
