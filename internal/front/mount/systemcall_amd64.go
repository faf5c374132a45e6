package mount

import "golang.org/x/sys/unix"

// Newer architectures lack these calls.
const sysAccess, sysRename = unix.SYS_ACCESS, unix.SYS_RENAME
