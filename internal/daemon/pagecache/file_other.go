//go:build !linux

package pagecache

// Only on Linux are reads started ahead. Elsewhere they are made one at a time.

func (*file) forbidReadAhead() {}

func (*file) readOrStart([]byte, int64) int { return 0 }
