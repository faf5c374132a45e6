package confine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/osdisk"
)

// Separate users need no account. Their numbers lie above the ranges of
// accounts and of containers, and below those that some tools take as negative.
const (
	firstUser = 0x7000_0000
	userCount = 0x0ff0_0000
)

var (
	// ErrWouldBeRoot refuses to start as root a program that has had a user of its own.
	ErrWouldBeRoot = errors.New("it has had a user of its own, and would now run as root")
	// ErrNotHandedOver says that something in the folder could not be read, or given to that user.
	ErrNotHandedOver = errors.New("its folder cannot be handed over")
)

// user follows from the folder, so that a copy put back there has the right owner.
func (p *Policy) user() int {
	sum := fnv.New64a()
	sum.Write([]byte(p.Folder))
	return firstUser + int(sum.Sum64()%userCount)
}

// HasOwnUser reports whether a program that was started without the given measures has a user of its own.
func HasOwnUser(missing []string) bool { return !slices.Contains(missing, ownUser) }

// becomeOwnUser hands the folder over at every start, because anyone may have
// restored it meanwhile. If the user could not work there, the launcher's keeps it.
// Nothing that is in the folder has a say in that.
func (p *Policy) becomeOwnUser() error {
	if os.Geteuid() != 0 {
		return lack{errors.New("only root can change its user")}
	}
	user := p.user()
	err := cmp.Or(mayKeepUsers(), openToAll(p.Program, 0o005), openToAll(filepath.Dir(p.Folder), 0o001))
	if err == nil {
		err = lackIfRefused(canBecome(user))
	}
	if err == nil {
		err = lackIfRefused(os.Chown(p.Folder, user, user))
	}
	if err == nil {
		err = handOver(p.Folder, user)
		if err != nil {
			return fmt.Errorf("%w: %v", ErrNotHandedOver, err)
		}
		return setUser(user)
	}
	if !isLack(err) {
		return err
	}
	if p.HadOwnUser || isHandedOver(p.Folder) {
		return fmt.Errorf("%w: %v", ErrWouldBeRoot, err)
	}
	// What root may not take it cannot have given away.
	back := lackIfRefused(handOver(p.Folder, 0))
	if back != nil && !isLack(back) {
		return back
	}
	return err
}

// isHandedOver reports whether a folder is some separate user's.
func isHandedOver(folder string) bool {
	var stat unix.Stat_t
	return unix.Stat(folder, &stat) == nil && isSeparateUser(uint64(stat.Uid))
}

func isSeparateUser(user uint64) bool { return user >= firstUser && user < firstUser+userCount }

// lookInto calls look with the right to see a process's files and mappings in /proc. A root that may
// not trace, as in most containers, has that right only while it opens files as the process's user.
func lookInto(pid int, look func()) {
	var stat unix.Stat_t
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	if errors.Is(err, fs.ErrPermission) && unix.Stat(fmt.Sprint("/proc/", pid), &stat) == nil && isSeparateUser(uint64(stat.Uid)) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		// These calls change this thread alone, and report no failure.
		group, _ := unix.SetfsgidRetGid(int(stat.Gid))
		defer unix.Setfsgid(group)
		user, _ := unix.SetfsuidRetUid(int(stat.Uid))
		defer unix.Setfsuid(user)
	}
	look()
}

// mayKeepUsers checks for the capabilities that it takes to make a separate user's process, to end it, and to look after its folder.
func mayKeepUsers() error {
	const needed = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_KILL | 1<<unix.CAP_SETGID | 1<<unix.CAP_SETUID
	var held [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &held[0])
	if err == nil && held[0].Effective&needed != needed {
		return lack{errors.New("root lacks one of the capabilities CHOWN, DAC_OVERRIDE, KILL, SETGID and SETUID")}
	}
	return lackIfRefused(err)
}

// canBecome tries the change on a thread that then ends, since there is no way back from it.
// The change cancels only that thread's signal at the parent's death.
func canBecome(user int) error {
	tried := make(chan error)
	go func() {
		runtime.LockOSThread()
		tried <- setUser(user)
	}()
	return <-tried
}

// openToAll checks that anyone can get to a path, and has the given permissions there.
func openToAll(path string, permissions fs.FileMode) error {
	for ; path != "/"; path, permissions = filepath.Dir(path), 0o001 {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if info.Mode()&permissions != permissions {
			return lack{fmt.Errorf("%s is closed to other users", path)}
		}
	}
	return nil
}

// handOver follows no link but the folder itself. A file that also has a name outside the folder is not its to give.
func handOver(folder string, user int) error {
	names := map[[2]uint64]uint64{}
	return osdisk.Dir(folder).Walk(context.Background(), func(entry *osdisk.Entry) error {
		if int(entry.Uid) == user && int(entry.Gid) == user {
			return nil
		}
		if !entry.IsDir() && entry.Nlink > 1 {
			file := [2]uint64{entry.Dev, entry.Ino}
			names[file]++
			if names[file] < uint64(entry.Nlink) {
				return nil
			}
		}
		return entry.Chown(user)
	})
}

// setUser changes this thread alone. The library's calls would change every
// thread, and the others are outside the new root.
func setUser(user int) error {
	id := uintptr(user)
	for _, call := range [][4]uintptr{{unix.SYS_SETGROUPS}, {unix.SYS_SETRESGID, id, id, id}, {unix.SYS_SETRESUID, id, id, id}} {
		if _, _, errno := unix.RawSyscall(call[0], call[1], call[2], call[3]); errno != 0 {
			return os.NewSyscallError("changing user", errno)
		}
	}
	return nil
}

// dropCapabilities matters to a launcher that is still root. It keeps them if
// they are its only way to the program or the folder.
func (p *Policy) dropCapabilities() error {
	header := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var held, none [2]unix.CapUserData
	if err := unix.Capget(header, &held[0]); err != nil {
		return lackIfRefused(err)
	}
	idle := [2]unix.CapUserData{{Permitted: held[0].Permitted}, {Permitted: held[1].Permitted}}
	if err := unix.Capset(header, &idle[0]); err != nil {
		return lackIfRefused(err)
	}
	_, programErr := os.Stat(p.Program)
	_, folderErr := os.Stat(p.Folder)
	if err := cmp.Or(programErr, folderErr); err != nil {
		return cmp.Or(unix.Capset(header, &held[0]), lackIfRefused(err))
	}
	return unix.Capset(header, &none[0])
}
