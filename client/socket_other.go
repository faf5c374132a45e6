//go:build !linux

package client

// writeAtOnce leaves everything to a sender that may wait.
func writeAtOnce(uintptr, []byte) int { return 0 }
