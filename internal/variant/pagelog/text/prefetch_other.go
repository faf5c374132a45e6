//go:build !amd64

package text

func prefetch(*byte, uintptr) {}
