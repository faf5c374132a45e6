package store

import (
	"cmp"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A disk may serve one request at a time, and the cell's logs are synced on it. So it is given writes and freed blocks in small pieces.
const (
	pieceBytes = 512 << 10

	freeStepBytes = 2 << 20
	freePause     = 50 * time.Millisecond
	// There is no pause while more than maxUnfreedBytes wait.
	maxUnfreedBytes = 1 << 30
)

// steadyFile sends each piece to the disk as it is written, so that a sync finds little left.
type steadyFile struct {
	*os.File
	imprint                 *imprint
	writtenBytes, sentBytes int64
}

func (f *steadyFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	err = cmp.Or(err, f.imprint.extend(f.File, data[:count]))
	f.writtenBytes += int64(count)
	from := f.sentBytes
	f.sentBytes = f.writtenBytes / pieceBytes * pieceBytes
	if err != nil || f.sentBytes == from {
		return count, err
	}
	return count, startWriting(f.File, from, f.sentBytes)
}

func (f *steadyFile) Wait() error {
	if f.sentBytes <= pieceBytes {
		return nil
	}
	return awaitWriting(f.File, f.sentBytes-pieceBytes)
}

// unfreed is the files of this process that have lost their names and still have blocks. One is shrunk at a time.
var unfreed struct {
	turn  sync.Mutex
	bytes atomic.Int64
}

// removeSlowly takes a file's name away at once, and its blocks in the background.
func removeSlowly(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return os.Remove(path)
	}
	err = os.Remove(path)
	if err != nil {
		_ = file.Close() // nothing was written
		return err
	}
	go shrink(file)
	return nil
}

// shrink closes the file in the end, which frees whatever a failure has left.
func shrink(file *os.File) {
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() <= freeStepBytes || hasName(info) {
		return
	}
	unfreed.bytes.Add(info.Size())
	defer unfreed.bytes.Add(-info.Size())
	unfreed.turn.Lock()
	defer unfreed.turn.Unlock()
	for size := info.Size() - freeStepBytes; size > 0 && err == nil; size -= freeStepBytes {
		err = file.Truncate(size)
		if err == nil {
			err = file.Sync()
		}
		if unfreed.bytes.Load()-info.Size() <= maxUnfreedBytes {
			time.Sleep(freePause)
		}
	}
}
