package text

// prefetch reads and writes nothing, so any address is safe.
//
//go:noescape
func prefetch(start *byte, bytes uintptr)
