//go:build !linux

package tcp

func hasten(uintptr) {}
