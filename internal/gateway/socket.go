package gateway

import (
	"io"
	"net"
	"sync"
)

// recordBytes is the most that TLS puts in one record.
const recordBytes = 16 << 10

// socket lies under a client's TLS, which would otherwise make a system call for every record.
type socket struct {
	net.Conn
	// writing keeps writeThrough to one caller at a time.
	writing sync.Mutex

	mu sync.Mutex // TLS writes its alerts from any goroutine
	// held, if not nil, gathers what is written.
	held *[]byte
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return s.Conn.Write(p)
	}
	*s.held = append(*s.held, p...)
	return len(p), nil
}

// writeThrough writes to the TLS connection above the socket, with one system call.
func (s *socket) writeThrough(secure io.Writer, p []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if len(p) <= recordBytes {
		_, err := secure.Write(p)
		return err
	}
	records := spareFrames.Get().(*[]byte)
	s.mu.Lock()
	s.held = records
	s.mu.Unlock()
	_, err := secure.Write(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		_, err = s.Conn.Write(*records)
	}
	s.held, *records = nil, (*records)[:0]
	spareFrames.Put(records)
	return err
}
