//go:build !linux

package bolt

func adviseHugePages([]byte) {}

func adviseRandomReads(int) {}

func readIfCached(int, []byte, int64) bool { return false }
