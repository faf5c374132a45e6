package variant

import "io"

// Writer takes a store's bytes to a device that it shares with the logs of a cell, for whose syncs clients wait.
// All the stores on a device take turns, a small piece at a time, and rest while it is slow. So a call may take long,
// and nothing that a machine needs may be locked meanwhile. Its methods may be called from any number of goroutines.
type Writer interface {
	// WriteAt returns once the device has taken all the data, which stays in the page cache.
	// Only a sync makes it durable, but that then has little left to do.
	WriteAt(f Writable, data []byte, offset int64) error

	// InTurn runs other short work for the device, such as a sync, or the freeing of a megabyte.
	// The work must not call the Writer.
	InTurn(work func() error) error

	// Press says how near the store is to keeping its host waiting, from 0 to 1, until the next call.
	// It is 1 while Apply, Load or Flush is blocked. The nearer, the less its writes rest.
	Press(share float64)
}

// Writable is the little of an *os.File that a Writer needs.
type Writable interface {
	io.WriterAt
	Fd() uintptr
}
