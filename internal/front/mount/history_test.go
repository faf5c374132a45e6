package mount

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestASavedWriteOfTheSameBytesIsNotOverwritten(t *testing.T) {
	const old = "a=1 b=1"
	type save struct {
		flags  int
		text   string
		offset int
	}
	for name, c := range map[string]struct {
		mineAt    int
		theirs    []save
		conflicts bool
		want      string
	}{
		"alone":              {2, []save{{0, "a=1", 0}}, true, old},
		"beside a change":    {2, []save{{0, "a=1 b=2", 0}}, true, "a=1 b=2"},
		"before more saves":  {2, []save{{0, "a=1", 0}, {0, "2", 6}, {os.O_APPEND, "!", 0}}, true, "a=1 b=2!"},
		"there and back":     {2, []save{{0, "2", 2}, {0, "1", 2}, {0, "2", 6}}, true, "a=1 b=2"},
		"the whole file":     {2, []save{{os.O_TRUNC, old, 0}}, true, old},
		"a rewrite":          {2, []save{{os.O_TRUNC, "a=1 b=2", 0}}, true, "a=1 b=2"},
		"a longer rewrite":   {2, []save{{os.O_TRUNC, "", 0}, {os.O_APPEND, old, 0}, {os.O_APPEND, "!", 0}}, true, old + "!"},
		"a rewrite in steps": {6, []save{{os.O_TRUNC, "a=2", 0}, {0, " b", 3}, {os.O_APPEND, "=1", 0}}, true, "a=2 b=1"},
		"an append":          {2, []save{{os.O_APPEND, "!", 0}}, false, "a=X b=1!"},
		"appended zeros":     {8, []save{{os.O_APPEND, "\x00\x00", 0}}, true, old + "\x00\x00"},
		"a distant zero":     {8, []save{{0, "\x00", 8}}, true, old + "\x00\x00"},
		"elsewhere":          {2, []save{{0, "b=1", 4}}, false, "a=X b=1"},
		"beyond a hole":      {8, []save{{0, "!", 9}}, false, old + "\x00X!"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(here.write("f", "a=0 b=1"))
			r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("1", 2))) // it has seen this one
			file := r.open(here.path("f"))
			r.ok(writingAt("X", c.mineAt)(file))
			for _, s := range c.theirs {
				write := writingAt(s.text, s.offset)
				if s.flags != 0 {
					write = writing(s.text)
				}
				r.ok(useFile(there.path("f"), os.O_WRONLY|s.flags, write))
			}
			r.collect()
			err := file.Close()
			if c.conflicts != errors.Is(err, syscall.ESTALE) {
				t.Errorf("the close gave %v", err)
			}
			r.holds(there.path("f"), c.want)
		})
	}
}

func TestALostHistoryOnlyCausesAConflict(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	histories := func() []string { return must(filepath.Glob(r.storeDir + "/*/*/*.writes")) }
	for _, lose := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 33) }} {
		r.ok(here.write("f", "0123"))
		file := r.open(here.path("f"))
		r.ok(writingAt("X", 0)(file))
		r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("0", 0)))
		r.collect()
		if len(histories()) != 1 {
			t.Fatalf("the store has the histories %v", histories())
		}
		r.ok(os.Chmod(histories()[0], 0o600))
		r.ok(lose(histories()[0]))
		r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("Y", 3)))
		r.want(file.Close(), syscall.ESTALE)
		r.holds(here.path("f"), "012Y")
	}
}

func TestATruncationForgetsNoWriteOfTheSameBytes(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	type step = func(*os.File) error
	same, cut := writingAt("a=1", 0), func(file *os.File) error { return file.Truncate(7) }
	for _, c := range []struct {
		theirs []step
		want   string
	}{
		{[]step{same, (*os.File).Sync, cut}, "a=1 b=1"},
		{[]step{same, cut}, "a=1 b=1"},
		{[]step{cut, same}, "a=1 b=1"},
		{[]step{same, cut, (*os.File).Sync, writingAt("!", 7)}, "a=1 b=1!"},
		{[]step{writingAt("b=1", 4), cut}, "a=X b=1"},
	} {
		r.ok(here.write("f", "a=1 b=1 c=1"))
		mine, theirs := r.open(here.path("f")), r.open(there.path("f"))
		r.ok(writingAt("X", 2)(mine))
		for _, do := range c.theirs {
			r.ok(do(theirs))
		}
		r.ok(theirs.Close())
		if err := mine.Close(); errors.Is(err, syscall.ESTALE) != (c.want[2] != 'X') {
			t.Errorf("where %q is to stand, the close gave %v", c.want, err)
		}
		r.holds(there.path("f"), c.want)
	}
}
