//go:build !linux

package client

import "math"

// writeAtOnce leaves everything to a sender that may wait.
func writeAtOnce(uintptr, []byte) int { return 0 }

func mostOpenFiles() uint64 { return math.MaxUint64 }
