package mount

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
)

// stragglers knows the calls that may have taken ".." before the kernel was shown a move, and have not been checked since.
//
// Between ".." and its next request a thread runs, or waits for a lock of the kernel's. It sleeps only once the request
// is queued, and the kernel numbers requests in order. So when the kernel's tree has been mended, a straggler is
// either busy, or its request has a lower number than one that is sent afterwards, which is called the barrier.
type stragglers struct {
	mu sync.Mutex
	// barriers has the latest for each directory to which ".." has led wrongly.
	barriers map[uint64]uint64
	// busy has the threads that were so before some barrier, and have had no request checked since.
	busy map[uint32]bool
	// checked has the number of each thread's latest request.
	checked notes[uint32, uint64]
}

func newStragglers() *stragglers { return &stragglers{barriers: map[uint64]uint64{}} }

// expect takes the result of surveyThreads, and a barrier that was sent after it.
func (s *stragglers) expect(directories []uint64, threads map[uint32]bool, barrier uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, directory := range directories {
		s.barriers[directory] = barrier
	}
	busy := map[uint32]bool{}
	for thread, isBusy := range threads {
		if isBusy || s.busy[thread] {
			busy[thread] = true
		}
	}
	s.busy = busy
}

// includes reports whether a request may be a straggler's. It must then be refused, since the thread's next one is trusted.
func (s *stragglers) includes(thread uint32, directory, request uint64) bool {
	s.mu.Lock()
	barrier, wasBusy := s.barriers[directory], s.busy[thread]
	delete(s.busy, thread)
	s.mu.Unlock()
	previous, _ := s.checked.take(thread)
	s.checked.put(thread, max(request, barrier))
	if request < barrier {
		return true
	}
	// Callers outside the mount's PID namespace all have the number 0, so no refusal would ever clear one.
	return thread != 0 && previous < barrier && (wasBusy || threadState(fmt.Sprint("/proc/", thread)) == 0)
}

func (s *stragglers) forget(directory uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.barriers, directory)
}

// surveyThreads says of each thread that /proc shows whether it is busy.
func surveyThreads() map[uint32]bool {
	threads := map[uint32]bool{}
	paths, _ := filepath.Glob("/proc/[0-9]*/task/*") // it fails only for a bad pattern
	for _, path := range paths {
		thread, err := strconv.ParseUint(filepath.Base(path), 10, 32)
		if err == nil {
			state := threadState(path)
			threads[uint32(thread)] = state == 'R' || state == 'D' || state == 0
		}
	}
	return threads
}

// threadState returns the letter that a thread's directory in /proc gives for its state, or 0.
func threadState(path string) byte {
	stat, _ := os.ReadFile(path + "/stat")
	fields := bytes.TrimSpace(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) == 0 {
		return 0
	}
	return fields[0]
}
