// Package confine keeps a program that may be hostile within its own folder,
// ports and share of the machine.
//
// A trusted launcher confines itself and then executes the program in its own
// place. So the confinement is there before the program's first instruction,
// and the process keeps its ID. Every measure is applied to one thread, which
// is the only one to survive the execution.
package confine

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/osdisk"
)

// Policy is all that a confined program may reach.
type Policy struct {
	Program string
	// Folder is the program's own, and Files are any others that it may write.
	Folder string
	Files  []string
	// Ports are those that it may connect to, on any host.
	Ports []uint16
	// MemoryBytes is what it may never exceed, or 0 for no bound.
	MemoryBytes int64
	// Variables name what it keeps of the environment, besides the Go runtime's settings.
	Variables []string
	// HadOwnUser forbids a launcher that is root to do without a separate user. So does a folder that belongs to one.
	HadOwnUser bool
}

// The measures that a kernel or a user's rights may not allow, as an operator reads them.
const (
	ownRoot        = "private root folder (needs root)"
	ownUser        = "separate user (needs root)"
	noCapabilities = "dropping capabilities"
	limits         = "resource limits"
	fileRules      = "Landlock for files (needs Linux 6.2)"
	portRules      = "Landlock for ports (needs Linux 6.7)"
	callFilter     = "seccomp"
	callRations    = "a bound on epoll watches (needs Linux 5.19)"
)

// LauncherCommand is the first argument of a launcher, which must pass the second to Launch.
const LauncherCommand = "confine"

// orders are what a launcher is told.
type orders struct {
	Policy
	Parent   int
	ReportFD int
	// RationFD is the socket for rationCalls.
	RationFD int
}

// report is what a launcher says. A second one follows if the execution fails.
type report struct {
	Missing []string
	Error   string
}

// failure gives back its identity to an error that the caller must tell from others.
func (r report) failure() error {
	for _, known := range []error{osdisk.ErrOvergrown, ErrWouldBeRoot, ErrNotHandedOver} {
		rest, is := strings.CutPrefix(r.Error, known.Error())
		if is {
			return fmt.Errorf("%w%s", known, rest)
		}
	}
	return errors.New(r.Error)
}

// Start has start start a command whose path is a launcher's, and returns once
// that has become the policy's program. It lists the measures that could not be
// applied. After an error the process, if it began, ends by itself. To give up, kill the process.
func Start(command *exec.Cmd, p Policy, start func() error) (missing []string, err error) {
	reports, reporter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reports.Close()
	rations, err := startRationing()
	if err != nil {
		return nil, errors.Join(err, reporter.Close())
	}
	free := 3 + len(command.ExtraFiles)
	text, err := json.Marshal(orders{Policy: p, Parent: os.Getpid(), ReportFD: free, RationFD: free + 1})
	if err == nil {
		command.Args = append(command.Args, LauncherCommand, string(text))
		command.ExtraFiles = append(command.ExtraFiles, reporter, rations)
		err = start()
	}
	rations.Close()
	if reporter.Close(); err != nil {
		return nil, err
	}
	last := report{Error: "the launcher ended without a word"}
	for decoder := json.NewDecoder(reports); err == nil; {
		err = decoder.Decode(&last)
	}
	if err == io.EOF && last.Error == "" {
		return last.Missing, nil
	}
	return nil, fmt.Errorf("confining %s: %w", p.Program, last.failure())
}

// Launch turns this process into the confined program. It returns only an error.
func Launch(argument string) error {
	var o orders
	if err := json.Unmarshal([]byte(argument), &o); err != nil {
		return err
	}
	runtime.LockOSThread()
	syscall.CloseOnExec(o.ReportFD) // the program must not get to say how well it is confined
	if o.RationFD != 0 {
		syscall.CloseOnExec(o.RationFD)
	}
	reporter := json.NewEncoder(os.NewFile(uintptr(o.ReportFD), "report"))
	key := newExecKey()
	missing, err := o.apply(key)
	if err == nil {
		err = reporter.Encode(report{Missing: missing})
	}
	if err == nil {
		err = key.exec(o.Program, o.environment())
	}
	return errors.Join(err, reporter.Encode(report{Error: err.Error()}))
}

// apply goes from the measures that need the most rights to those that leave the fewest.
func (o *orders) apply(key execKey) (missing []string, err error) {
	try := func(measure string, failure error) {
		if isLack(failure) {
			missing = append(missing, measure)
			fmt.Fprintf(os.Stderr, "running without %s: %v\n", measure, failure)
		} else {
			err = cmp.Or(err, failure)
		}
	}
	grants := o.grants()
	try(limits, lackIfRefused(o.setLimits()))
	try(ownRoot, lackIfRefused(enterRoot(o.Folder, grants)))
	if err == nil {
		err = o.Survey(context.Background())
	}
	if err != nil {
		return nil, err
	}
	try(ownUser, o.becomeOwnUser())
	try(noCapabilities, o.dropCapabilities())
	err = cmp.Or(err, os.Chdir(o.Folder), o.dieWithParent(), unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if err != nil {
		return nil, err
	}
	version, unrestricted := restrict(grants, o.Ports)
	try(fileRules, cmp.Or(unrestricted, atLeast(truncationVersion, version)))
	try(portRules, cmp.Or(unrestricted, atLeast(portsVersion, version)))
	try(callRations, rationCalls(o.RationFD))
	try(callFilter, filterCalls(key))
	return missing, err
}

// dieWithParent asks again for the signal that a change of user cancels.
func (o *orders) dieWithParent() error {
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	if os.Getppid() != o.Parent {
		return errors.New("the launcher's parent has ended")
	}
	return nil
}

// environment leaves out the launcher's own, which may hold an operator's secrets.
func (p *Policy) environment() []string {
	kept := append([]string{"GOMAXPROCS", "GOGC", "KNOBS", "GOTRACEBACK"}, p.Variables...)
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return !slices.Contains(kept, name)
	})
	// The C library's resolver needs sockets and files that Go's does not.
	return append(environment, "TMPDIR="+p.Folder, "GODEBUG=netdns=go,"+os.Getenv("GODEBUG"))
}
