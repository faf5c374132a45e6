//go:build !linux

package store

import "os"

func startWriting(*os.File, int64, int64) error { return nil }

func awaitWriting(*os.File, int64) error { return nil }

// hasName cannot tell, so no file is shrunk.
func hasName(os.FileInfo) bool { return true }
