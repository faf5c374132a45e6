package warden

import (
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"
)

const (
	// A log is cut at logMegabytes, and one older piece is kept.
	logMegabytes = 8
	// logPatience is the longest that a writer waits for the log's disk.
	logPatience = 100 * time.Millisecond
	// mostWaitingBytes bounds the text that waits for a slow disk.
	mostWaitingBytes = 1 << 20
)

// textLog never fails a write, and holds none up for long. Go ends a node whose standard error is a broken
// pipe, and a full pipe stops it. So text that the disk does not take is dropped, and a later line says how much.
type textLog struct {
	file io.WriteCloser

	mu           sync.Mutex
	waiting      []byte
	droppedBytes int
	// flushing is nil unless a goroutine is writing to the file, and is closed when that ends.
	flushing chan struct{}
}

func (w *Warden) openLog(names ...string) io.WriteCloser {
	return &textLog{file: &lumberjack.Logger{Filename: w.path("logs", filepath.Join(names...)) + ".log", MaxSize: logMegabytes, MaxBackups: 1}}
}

// Write waits for a disk that is keeping up, so that a process's last words are there when it has ended.
func (l *textLog) Write(text []byte) (int, error) {
	flushed := l.add(text)
	if flushed != nil {
		endsInTime(flushed)
	}
	return len(text), nil
}

// add returns the flush that it has begun, or nil if an earlier one is still going on.
func (l *textLog) add(text []byte) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting)+len(text) <= mostWaitingBytes {
		l.waiting = append(l.waiting, text...)
	} else {
		l.droppedBytes += len(text)
	}
	if l.flushing != nil {
		return nil
	}
	l.flushing = make(chan struct{})
	go l.flush()
	return l.flushing
}

func (l *textLog) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) > 0 {
		text, dropped := l.waiting, l.droppedBytes
		l.waiting, l.droppedBytes = nil, 0
		l.mu.Unlock()
		var notice []byte
		if dropped > 0 {
			notice = fmt.Appendf(nil, "\n%d bytes are missing from this log, since its disk did not take them\n", dropped)
		}
		_, err := l.file.Write(append(notice, text...))
		l.mu.Lock()
		if err != nil {
			l.droppedBytes += dropped + len(text)
		}
	}
	close(l.flushing)
	l.flushing = nil
}

// Close leaves the file open if its disk hangs.
func (l *textLog) Close() error {
	l.mu.Lock()
	flushed := l.flushing
	l.mu.Unlock()
	if flushed != nil && !endsInTime(flushed) {
		return nil
	}
	return l.file.Close()
}

func endsInTime(flushed <-chan struct{}) bool {
	select {
	case <-flushed:
		return true
	case <-time.After(logPatience):
		return false
	}
}
