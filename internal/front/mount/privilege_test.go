package mount

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestAUsersWriteClearsSetuidWhoeverSavesIt(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	const privileged = os.ModeSetuid | os.ModeSetgid | 0o777
	for steps, want := range map[string]os.FileMode{
		"user, root":          0o777,
		"root, user":          0o777,
		"user, touch":         0o777,
		"user, chmod o-w":     0o775,
		"lent, root":          0o777,
		"root":                privileged,
		"user, chmod, root":   privileged,
		"user, chmod, user":   0o777,
		"user, chown, touch":  0o777,
		"user, sync, restore": privileged,
	} {
		r.ok(errors.Join(here.write(steps, "sound"), os.Chmod(here.path(steps), 0o777)))
		users, roots := r.openAs(1000, here.path(steps), os.O_WRONLY), r.openWith(here.path(steps), os.O_WRONLY)
		r.ok(os.Chmod(there.path(steps), privileged))
		for step := range strings.SplitSeq(steps, ", ") {
			map[string]func(){
				"user":      func() { r.underFsuid(1000, func() { r.ok(writingAt("evil", 0)(users)) }) },
				"lent":      func() { r.underFsuid(1000, func() { r.ok(writingAt("evil", 0)(roots)) }) },
				"root":      func() { r.ok(writingAt("!", 5)(roots)) },
				"touch":     func() { r.ok(giveTime(roots)) },
				"chmod":     func() { r.ok(roots.Chmod(privileged)) },
				"chmod o-w": func() { r.ok(roots.Chmod(must(roots.Stat()).Mode() &^ 0o002)) },
				"chown":     func() { r.ok(roots.Chown(0, 0)) },
				"sync":      func() { r.ok(users.Sync()) },
				"restore":   func() { r.ok(errors.Join(os.Chmod(there.path(steps), privileged), writingAt("!", 5)(roots))) },
			}[step]()
		}
		r.ok(errors.Join(roots.Close(), users.Close()))
		if mode := must(os.Stat(there.path(steps))).Mode(); mode != want {
			t.Errorf("after %s the mode is %v, want %v", steps, mode, want)
		}
	}
}
