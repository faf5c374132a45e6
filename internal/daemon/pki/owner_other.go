//go:build !unix

package pki

import "os"

func handOver(*os.File, string) error { return nil }
