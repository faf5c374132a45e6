package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/syslog"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// This file is the program under the name mount.ledgerline, which mount(8) runs for the type ledgerline.
// It starts itself again as the mount's server, and ends when that has reported.

const (
	mountHelperName = "mount.ledgerline"
	// servingFlag is the server's first argument.
	servingFlag = "serving"
	// sourceFlag gives the server the configuration's path as mount(8) spelt it.
	sourceFlag = "source"
	// callerFlag gives it the process of mount(8), if its note will lack _netdev.
	callerFlag = "caller"
	// reportDescriptor is the server's pipe, to which it writes readyReport or an error.
	reportDescriptor = 3
	readyReport      = "ready"
)

// These are exit statuses of mount(8).
const (
	exitMountMisused = 1
	exitMountFailed  = 32
)

func isMountHelper(program string) bool { return filepath.Base(program) == mountHelperName }

func runMountHelper(ctx context.Context) (status int) {
	cmd := &cobra.Command{
		Use:           mountHelperName + " CLIENT.TOML DIR",
		Short:         "Mount the namespace in the background, for mount(8) and /etc/fstab",
		Args:          cobra.ExactArgs(2),
		SilenceErrors: true,
	}
	m := newMounter(cmd)
	m.flags.BoolVarP(&m.sloppy, "sloppy", "s", false, "pass over unknown options")
	unnoted := m.flags.BoolP("no-mtab", "n", false, "do not have the mount noted as one that needs the network")
	m.flags.BoolP("verbose", "v", false, "has no effect")
	fake := m.flags.BoolP("fake", "f", false, "only check the options and the configuration")
	serving := m.flags.Bool(servingFlag, false, "")
	m.flags.MarkHidden(servingFlag)
	m.flags.StringVar(&m.source, sourceFlag, "", "")
	m.flags.MarkHidden(sourceFlag)
	caller := m.flags.Int(callerFlag, 0, "")
	m.flags.MarkHidden(callerFlag)
	status = exitMountMisused
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		cmd.SilenceUsage = true
		clientConfigPath = args[0]
		err := m.applyOptions()
		if err != nil {
			return err
		}
		status = exitMountFailed
		switch {
		case *fake:
			_, _, err = loadConfig()
			return err
		case *serving:
			return m.serveAndReport(ctx, args[1], *caller)
		case m.lacksNetdev() && !*unnoted:
			*caller = os.Getppid()
		}
		return m.mountInBackground(ctx, args[1], *caller)
	}
	err := cmd.ExecuteContext(ctx)
	if err != nil {
		fmt.Fprintln(os.Stderr, mountHelperName+":", err)
		return status
	}
	return 0
}

func (m *mounter) mountInBackground(ctx context.Context, dir string, caller int) error {
	config, err := filepath.Abs(clientConfigPath)
	if err == nil {
		dir, err = filepath.Abs(dir)
	}
	if err != nil {
		return err
	}
	identity := []string{mountHelperName, "--" + servingFlag, config, dir}
	// Linux would put a second mount over the first.
	var present unix.Statfs_t
	if isRunning(identity) && unix.Statfs(dir, &present) == nil && present.Type == unix.FUSE_SUPER_MAGIC {
		has := func(flag int64) bool { return present.Flags&flag != 0 }
		if m.readOnly != has(unix.ST_RDONLY) || m.noExec != has(unix.ST_NOEXEC) || m.sync != has(unix.ST_SYNCHRONOUS) {
			return fmt.Errorf("%s is already mounted with other options; unmount it first", dir)
		}
		return nil
	}
	if caller != 0 {
		dropLeftNote(dir)
	}
	args := append(identity, "--"+sourceFlag+"="+clientConfigPath, fmt.Sprintf("--%s=%d", callerFlag, caller))
	return m.startServer(ctx, append(args, "--sloppy", "--options="+strings.Join(m.options, ",")))
}

// isRunning reports whether some process's arguments begin with these.
func isRunning(args []string) bool {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline") // it fails only for a bad pattern
	return slices.ContainsFunc(paths, func(path string) bool {
		line, _ := os.ReadFile(path) // the process may have ended
		return strings.HasPrefix(string(line), strings.Join(args, "\x00")+"\x00")
	})
}

// startServer does not pass on the standard streams, whose reader may wait for their end.
func (m *mounter) startServer(ctx context.Context, args []string) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	reports, reporter, err := os.Pipe()
	if err != nil {
		return err
	}
	server := &exec.Cmd{Path: program, Args: args, Stderr: m.log, ExtraFiles: []*os.File{reporter}}
	account, err := user.Current()
	if err == nil && os.Getenv("HOME") == "" {
		server.Env = append(os.Environ(), "HOME="+account.HomeDir) // systemd sets none, and a bucket's keys may be there
	}
	err = errors.Join(server.Start(), reporter.Close())
	if err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, func() { _ = server.Process.Signal(syscall.SIGTERM) }) // it may have ended
	report, _ := io.ReadAll(reports)                                                      // a failure counts as no report
	if stop() && string(report) == readyReport {
		return nil
	}
	err = server.Wait()
	switch {
	case ctx.Err() != nil:
		return errors.New("interrupted before the mount was ready")
	case len(report) == 0:
		return fmt.Errorf("the mount ended before it was ready: %v", err)
	}
	return errors.New(string(report))
}

func (m *mounter) serveAndReport(ctx context.Context, dir string, caller int) error {
	syscall.CloseOnExec(reportDescriptor)
	reporter := os.NewFile(reportDescriptor, "report")
	ctx, unmount := context.WithCancel(ctx)
	defer unmount()
	log := m.log
	if log == nil {
		log = systemLog()
	}
	err := m.serve(ctx, dir, log, func() {
		// Not sooner: during an automount, Linux lets only the automounter's process group touch the directory.
		_, _ = syscall.Setsid() // only a group's leader is refused, and this is its helper's child
		_ = os.Chdir("/")       // at worst the caller's directory stays busy
		_, err := reporter.WriteString(readyReport)
		if errors.Join(err, reporter.Close()) != nil {
			unmount() // whoever asked for the mount has given up
			return
		}
		if caller != 0 {
			err = noteNetdev(caller, dir)
		}
		if err != nil {
			fmt.Fprintln(log, err)
		}
	})
	if err != nil {
		fmt.Fprint(reporter, err)
	}
	if err != nil && m.log == nil { // a file gets it as standard error
		fmt.Fprintln(log, err)
	}
	return err
}

// systemLog discards all on a machine that has none, as syslog(3) does.
func systemLog() io.Writer {
	log, err := syslog.New(syslog.LOG_DAEMON|syslog.LOG_WARNING, mountHelperName)
	if err != nil {
		return io.Discard
	}
	return log
}
