//go:build !linux

package bolt

func adviseHugePages([]byte) {}

func adviseUnneeded(uintptr, int64) {}

func adviseRandomReads(int) {}

func adviseNeeded(int, int64, int) {}

func readIfCached(int, []byte, int64) bool { return false }
