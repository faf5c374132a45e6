package text

// prefetch reads and writes nothing, so any address is safe.
func prefetch(start, bytes uintptr)
