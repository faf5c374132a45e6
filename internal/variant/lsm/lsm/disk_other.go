//go:build !linux

package lsm

import "os"

func writeBack(*os.File) error { return nil }
