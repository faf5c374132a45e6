package celltest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/lab/lane"
)

// ProgramsVariable is the environment variable that names the folder in which the
// processes of one run share their programs. It must be new for each run.
const ProgramsVariable = "LEDGERLINE_PROGRAMS"

var programs = os.Getenv(ProgramsVariable)

// WithPrograms calls run, which is a TestMain's work, with a folder for Build.
func WithPrograms(run func() int) {
	syscall.Umask(0o022) // a temporary folder that its group may write is refused as a store
	if programs == "" {
		var err error
		programs, err = lane.TempDir()
		// Some tests start their own program again, and kill it before it could remove a folder.
		err = errors.Join(err, os.Setenv(ProgramsVariable, programs))
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(programs)
	}
	run()
}

// Dir returns the folder that Build fills for a name.
func Dir(name string) string { return filepath.Join(programs, name) }

// Released returns the folder of the programs of cmd/, as they are released.
func Released(t testing.TB) string {
	t.Helper()
	dir, err := Build("released", "ledgerline/cmd/...")
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// Faults is the name under which BuildFaults builds.
const Faults = "faults"

// BuildFaults returns the folder of the programs of cmd/ that can be made to lie.
func BuildFaults() (string, error) { return Build(Faults, "-tags", "faults", "ledgerline/cmd/...") }

// Build returns a folder with what "go build" makes of some arguments, which callers must not change.
// Each name is built once in a run, and without cgo even if the test has the race detector.
func Build(name string, args ...string) (string, error) {
	return BuildWith(name, func(string) ([]string, error) { return args, nil })
}

// BuildWith is Build for arguments that need files, which prepare may write to the folder that it is given.
// If it puts a module there, that is built in place of this one.
func BuildWith(name string, prepare func(scratch string) (args []string, err error)) (string, error) {
	if programs == "" {
		return "", errors.New("this package's TestMain must call celltest.WithPrograms")
	}
	dir := Dir(name)
	lock, err := os.Create(dir + ".lock")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX)
	if err != nil {
		return "", err
	}
	_, err = os.Stat(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = compile(dir, prepare)
	}
	if err != nil {
		return "", fmt.Errorf("building %s: %w", name, err)
	}
	return dir, nil
}

// compile makes dir appear only once it is complete.
func compile(dir string, prepare func(string) ([]string, error)) error {
	scratch, err := os.MkdirTemp(programs, "draft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	args, err := prepare(scratch)
	if err != nil {
		return err
	}
	draft := filepath.Join(scratch, "bin")
	build := exec.Command("go", append([]string{"build", "-o", draft + "/"}, args...)...)
	if _, err := os.Stat(filepath.Join(scratch, "go.mod")); err == nil {
		build.Dir = scratch
	}
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	printed, err := build.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w\n%s", err, printed)
	}
	return errors.Join(visitSources(), exec.Command("chmod", "-R", "a+rX", draft).Run(), os.Rename(draft, dir))
}

// visitSources looks at the programs' sources, because "go test" would otherwise keep a cached result when they change.
func visitSources() error {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	top := filepath.Dir(strings.TrimSpace(string(module)))
	for _, dir := range []string{"cmd", "internal"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(top, dir), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
}
