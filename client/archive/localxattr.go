package archive

import (
	"errors"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

const aclXattr = "system.posix_acl_access"

// readXattrs returns those that are copied. If the file has an ACL, it also narrows its mode.
func readXattrs(file *os.File, attr *meta.Attr, isRoot bool) (xattrs []meta.Xattr, err error) {
	names, err := readSized(file, unix.Flistxattr, unix.Listxattr)
	if errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	for name := range strings.SplitSeq(names, "\x00") {
		if err != nil || name != aclXattr && !copiesXattr(name, isRoot) {
			continue
		}
		var value string
		value, err = readXattr(file, name)
		if name == aclXattr {
			attr.Mode = modeWithout([]byte(value), attr.Mode)
		} else {
			xattrs = append(xattrs, meta.Xattr{Name: name, Value: value})
		}
	}
	return xattrs, err
}

func readXattr(file *os.File, name string) (string, error) {
	return readSized(file,
		func(fd int, buffer []byte) (int, error) { return unix.Fgetxattr(fd, name, buffer) },
		func(path string, buffer []byte) (int, error) { return unix.Getxattr(path, name, buffer) })
}

// readSized is onInode for a call that says how much room it needs when it is given none.
func readSized(file *os.File, byDescriptor func(int, []byte) (int, error), byPath func(string, []byte) (int, error)) (string, error) {
	var size int
	read := func(buffer []byte) error {
		return onInode(file, "xattr", func(fd int) (err error) {
			size, err = byDescriptor(fd, buffer)
			return err
		}, func(path string) (err error) {
			size, err = byPath(path, buffer)
			return err
		})
	}
	err := read(nil)
	if err != nil || size == 0 {
		return "", err
	}
	buffer := make([]byte, size)
	err = read(buffer)
	return string(buffer[:max(size, 0)]), err
}

func writeXattr(file *os.File, name, value string) error {
	return onInode(file, "setxattr",
		func(fd int) error { return unix.Fsetxattr(fd, name, []byte(value), 0) },
		func(path string) error { return unix.Setxattr(path, name, []byte(value), 0) })
}

// dropInheritedACL is for a new inode. Those whom its folder's default ACL names would gain what its mode gives the group.
func dropInheritedACL(file *os.File) error {
	acl, _ := readXattr(file, aclXattr) // file systems say in many ways that they have none
	if acl == "" {
		return nil
	}
	return onInode(file, "removexattr",
		func(fd int) error { return unix.Fremovexattr(fd, aclXattr) },
		func(path string) error { return unix.Removexattr(path, aclXattr) })
}
