package variant

// BlockBytes is the unit in which the disk is read. A read may begin and end anywhere, and copies only what it asks for.
const BlockBytes = 4096

// Reader reads files in batches, through the page cache. One call keeps many reads
// in flight, which costs far less processor time than a thread for each. Its methods, and a File's, may be called from any number of goroutines.
type Reader interface {
	// Open opens a file that exists, by its name relative to Options.Dir.
	Open(name string) (File, error)

	// Buffer returns new memory of so many blocks. The garbage
	// collector frees it. It may be sliced, and reused.
	Buffer(blocks int) []byte

	// Read makes every read of the batch, in any order, and returns when none is in flight. The
	// batch may have any length. After an error, its buffers and counts hold nothing of use.
	//
	// A read sees every write to the file that returned before Read was called, synced or not.
	// The bytes of a block that is written meanwhile are undefined.
	Read(batch []Read) error
}

// File is a file that a Reader has opened. It stays readable if it is renamed or removed, and may grow.
type File interface {
	// Close is called once, when no read of the file is in flight.
	Close() error
}

// Read is one read of a batch.
type Read struct {
	File   File
	Offset int64
	// Into is not empty, and overlaps no other read that is in flight.
	Into []byte
	// Filled is set to the number of bytes read, which is less than len(Into) only at the end of the file.
	Filled int
}
