//go:build !linux

package store

import "os"

// hasName cannot tell, so no file is shrunk.
func hasName(os.FileInfo) bool { return true }
