package node

import "encoding/binary"

// Draw returns a random number from env.
func Draw(env Env) uint64 {
	var b [8]byte
	env.Random(b[:])
	return binary.BigEndian.Uint64(b[:])
}
