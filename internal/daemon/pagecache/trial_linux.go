package pagecache

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"ledgerline/internal/variant"
)

// way chooses among the trials of journal/reading-in-batches.md.
var way = os.Getenv("READER_WAY")

const (
	depth     = 64
	slotBytes = 4 * variant.BlockBytes
	dontCache = 0x80 // RWF_DONTCACHE, since Linux 6.14
	whole     = 1 << 16
	// One batch in so many goes through the cache, to measure the share of hits and to let hot blocks in.
	sampleEvery = 16
)

// control and event are the kernel's iocb and io_event.
type control struct {
	data           uint64
	_              [3]uint32
	descriptor     uint32
	buffer, length uint64
	offset         int64
	_              [2]uint64
}

type event struct {
	data, _   uint64
	result, _ int64
}

type queue struct {
	context  uintptr
	slots    []byte
	controls [depth]control
	pointers [depth]*control
	events   [depth]event
}

var queues = sync.OnceValue(func() chan *queue {
	free := make(chan *queue, 16)
	for range cap(free) {
		q := new(queue)
		_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, depth, uintptr(unsafe.Pointer(&q.context)), 0)
		if errno != 0 {
			break
		}
		var err error
		q.slots, err = unix.Mmap(-1, 0, depth*slotBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			break
		}
		free <- q
	}
	return free
})

func (f *file) openDirect() {
	if way == "direct" || way == "switch" || way == "probe" {
		f.direct, _ = os.OpenFile(f.Name(), os.O_RDONLY|unix.O_DIRECT, 0)
	}
}

func (f *file) cached(read *variant.Read) bool {
	var counts unix.Cachestat_t
	start, length := aligned(read)
	err := unix.Cachestat(uint(f.descriptor), &unix.CachestatRange{Off: uint64(start), Len: uint64(length)}, &counts, 0)
	return err != nil || int64(counts.Cache)*variant.BlockBytes >= length || counts.Dirty > 0
}

func aligned(read *variant.Read) (start, length int64) {
	const mask = variant.BlockBytes - 1
	start = read.Offset &^ mask
	return start, (read.Offset+int64(len(read.Into))+mask)&^mask - start
}

// start fills or starts each read. Whatever it leaves unfilled is then read through the cache.
func (r *Reader) start(batch []variant.Read) {
	changes := way == "switch" && r.missShare.Load() > whole*6/10 || way == "probe" && r.missShare.Load() > whole/10
	if way == "direct" || changes && rand.IntN(sampleEvery) != 0 {
		select {
		case q := <-queues():
			for ; len(batch) > 0; batch = batch[min(depth, len(batch)):] {
				q.read(batch[:min(depth, len(batch))])
			}
			queues() <- q
			return
		default:
		}
	}
	share := r.missShare.Load()
	for i := range batch {
		read := &batch[i]
		f := read.File.(*file)
		switch {
		case way == "last" && i == len(batch)-1:
			read.Filled, _ = f.ReadAt(read.Into, read.Offset)
		case way == "noadvice" || way == "last":
			read.Filled = f.try(read, unix.RWF_NOWAIT)
		case way == "dontcache":
			read.Filled = f.try(read, unix.RWF_NOWAIT|dontCache)
		case way == "adviceonly":
			_ = unix.Fadvise(f.descriptor, read.Offset, int64(len(read.Into)), unix.FADV_WILLNEED)
		default:
			read.Filled = f.readOrStart(read.Into, read.Offset)
		}
		share -= share >> 10
		if read.Filled < len(read.Into) {
			share += whole >> 10
		}
	}
	if way == "switch" || way == "probe" {
		r.missShare.Store(share)
	}
	for i := len(batch) - 1; way == "dontcache" && i >= 0; i-- {
		if read := &batch[i]; read.Filled < len(read.Into) {
			read.Filled = read.File.(*file).try(read, dontCache)
		}
	}
}

func (f *file) try(read *variant.Read, flags int) int {
	filled, _ := unix.Preadv2(f.descriptor, [][]byte{read.Into}, read.Offset, flags)
	return max(filled, 0)
}

func (q *queue) read(batch []variant.Read) {
	count := 0
	for i := range batch {
		read := &batch[i]
		f := read.File.(*file)
		start, length := aligned(read)
		if f.direct == nil || length > slotBytes || way == "probe" && f.cached(read) {
			read.Filled = f.readOrStart(read.Into, read.Offset)
			continue
		}
		q.controls[count] = control{data: uint64(i), descriptor: uint32(f.direct.Fd()), offset: start, length: uint64(length),
			buffer: uint64(uintptr(unsafe.Pointer(&q.slots[i*slotBytes])))}
		q.pointers[count] = &q.controls[count]
		count++
	}
	if count == 0 {
		return
	}
	flying, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(count), uintptr(unsafe.Pointer(&q.pointers)))
	if errno != 0 {
		return
	}
	for flying > 0 {
		ended, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, flying, flying, uintptr(unsafe.Pointer(&q.events)), 0, 0)
		if errno == unix.EINTR {
			continue
		}
		if errno != 0 {
			panic(fmt.Sprint("pagecache: reads in flight cannot be waited for: ", errno))
		}
		flying -= ended
		for _, e := range q.events[:ended] {
			read := &batch[e.data]
			if skip := read.Offset % variant.BlockBytes; e.result > max(skip, 0) {
				read.Filled = copy(read.Into, q.slots[e.data*slotBytes:][skip:e.result])
			}
		}
	}
	runtime.KeepAlive(batch)
}
