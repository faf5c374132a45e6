//go:build !linux

package store

func (diskFile) writeBack(int64, int) error { return nil }
