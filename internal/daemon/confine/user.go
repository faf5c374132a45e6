package confine

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Separate users need no account. Their numbers lie above the ranges of
// accounts and of containers, and below those that some tools take as negative.
const (
	firstUser = 0x7000_0000
	userCount = 0x0ff0_0000
)

// user follows from the folder, so that a copy put back there has the right owner.
func (p *Policy) user() int {
	sum := fnv.New64a()
	sum.Write([]byte(p.Folder))
	return firstUser + int(sum.Sum64()%userCount)
}

// becomeOwnUser hands the folder over at every start, because anyone may have
// restored it meanwhile. If the user could not work there, the launcher's keeps it.
func (p *Policy) becomeOwnUser() error {
	if os.Geteuid() != 0 {
		return errors.New("only root can change its user")
	}
	user := p.user()
	err := errors.Join(openToAll(p.Program, 0o005), openToAll(filepath.Dir(p.Folder), 0o001))
	if err == nil {
		err = handOver(p.Folder, user)
	}
	if err == nil {
		err = setUser(user)
	}
	if err != nil {
		return errors.Join(err, handOver(p.Folder, 0))
	}
	return nil
}

// openToAll checks that anyone can get to a path, and has the given permissions there.
func openToAll(path string, permissions fs.FileMode) error {
	for ; path != "/"; path, permissions = filepath.Dir(path), 0o001 {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if info.Mode()&permissions != permissions {
			return fmt.Errorf("%s is closed to other users", path)
		}
	}
	return nil
}

// handOver follows no link but the folder itself.
func handOver(folder string, user int) error {
	root, err := os.OpenRoot(folder)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return root.Lchown(name, user, user)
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
		return err
	}
	idle := [2]unix.CapUserData{{Permitted: held[0].Permitted}, {Permitted: held[1].Permitted}}
	if err := unix.Capset(header, &idle[0]); err != nil {
		return err
	}
	_, programErr := os.Stat(p.Program)
	_, folderErr := os.Stat(p.Folder)
	if err := errors.Join(programErr, folderErr); err != nil {
		return errors.Join(err, unix.Capset(header, &held[0]))
	}
	return unix.Capset(header, &none[0])
}
