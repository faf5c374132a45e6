package mount

import (
	"time"

	"golang.org/x/sys/unix"
)

// This file is about a program that has the server to itself. The kernel asks two questions for each step of a path, and waking
// a thread costs several times as much as answering one from the cache. So the thread that has read a question answers it, and
// stays awake for the next. That changes when requests are read, and never what they are told. journal/mount-speed.md has the figures.

const (
	// A thread that has sent longStreak requests in a row is taken to be the only caller.
	longStreak = 16
	// reliefTime is how long a question may keep other requests unread, which Go may round up to a millisecond. It may itself be waiting for one of them.
	reliefTime = 500 * time.Microsecond
	// lookoutTime is how long the reader stays awake after such an answer.
	lookoutTime = 50 * time.Microsecond
)

// streak counts the latest requests that one thread has sent in a row.
type streak struct {
	thread uint32
	length int
}

// count passes over the number 0, which the kernel's own requests have, and all from outside the mount's PID namespace.
func (s *streak) count(request []byte) {
	thread := threadOf(request)
	if thread == 0 {
		return
	}
	if thread != s.thread {
		*s = streak{thread: thread}
	}
	s.length = min(s.length+1, longStreak)
}

func (s *streak) isLong() bool { return s.length == longStreak }

// isQuestion reports whether a request is of a kind that is usually answered from memory.
func isQuestion(request []byte) bool {
	switch opcodeOf(request) {
	case opLookup, opForget, opGetAttr, opReadlink, opGetXattr, opListXattr, opOpenDir, opReadDir, opReleaseDir:
		return true
	}
	return false
}

// answerInPlace reports whether it was done before another goroutine took over the reading.
func (s *server) answerInPlace(request []byte) (stillReads bool) {
	relief := time.AfterFunc(reliefTime, s.Serve)
	s.answer(request)
	return relief.Stop()
}

// awaitNext returns once there is something to read, or after lookoutTime.
func (s *server) awaitNext() {
	raw, _ := s.device.SyscallConn()   // it fails only for a nil file
	_ = raw.Control(func(fd uintptr) { // the read reports any failure
		device := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		for began := time.Now(); time.Since(began) < lookoutTime; {
			ready, _ := unix.Poll(device, 0)
			if ready != 0 {
				return
			}
		}
	})
}
