//go:build !linux

package bolt

func adviseHugePages([]byte) {}
