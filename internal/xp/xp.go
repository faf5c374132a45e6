// Package xp turns each switch in $XP on or off at random every second, alike in every process.
package xp

import (
	"os"
	"strconv"
	"time"
)

var mask, _ = strconv.ParseUint(os.Getenv("XP"), 10, 64)

// On reports whether a switch is on.
func On(k int) bool {
	x := uint64(time.Now().Add(20*time.Millisecond).Unix()) * 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return (x^x>>31)&mask>>k&1 == 1
}

// Pick chooses by a switch.
func Pick[T any](k int, off, on T) T {
	if On(k) {
		return on
	}
	return off
}

// Each calls f just before each second.
func Each(f func()) {
	for {
		time.Sleep(time.Until(time.Now().Add(1100 * time.Millisecond).Truncate(time.Second).Add(-19 * time.Millisecond)))
		f()
	}
}
