package mount

import (
	"os"
	"strconv"
	"strings"
	"syscall"

	"ledgerline/meta"
)

// protectedRegular returns the kernel's fs.protected_regular, or its strictest value if that cannot be read.
func protectedRegular() int {
	text, _ := os.ReadFile("/proc/sys/fs/protected_regular")
	level, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return 2
	}
	return level
}

// isProtectedRegular reports whether that level refuses O_CREAT for an owner's file in a directory.
// The kernel does not judge a file that it takes for new.
func isProtectedRegular(directory meta.Attr, owner, caller uint32, level int) bool {
	if directory.Mode&syscall.S_ISVTX == 0 || owner == caller || owner == directory.UID {
		return false
	}
	return level >= 1 && directory.Mode&syscall.S_IWOTH != 0 || level >= 2 && directory.Mode&syscall.S_IWGRP != 0
}
