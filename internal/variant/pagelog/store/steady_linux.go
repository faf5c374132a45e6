package store

import (
	"os"
	"syscall"
)

func hasName(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 0 }
