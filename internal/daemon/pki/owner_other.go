//go:build !unix

package pki

import "os"

func handOver(*os.File, string) error { return nil }

func keepOwner(*os.File, string) error { return nil }

func (*Credentials) areNewToFoldersOwner(string) bool { return false }
