//go:build !amd64

package text

func prefetch(uintptr, uintptr) {}
