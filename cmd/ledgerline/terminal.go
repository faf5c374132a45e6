package main

import (
	"fmt"
	"io"
	"os"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// terminal lets nothing that a command prints steer it. Its escapes mean the same in a string of JSON.
type terminal struct {
	file *os.File

	mu sync.Mutex
	// begun is the start of a character whose rest is yet to be written.
	begun []byte
}

// guarded returns a *terminal if w is one, and otherwise w, since a script wants exact bytes.
func guarded(w io.Writer) io.Writer {
	file, isFile := w.(*os.File)
	if isFile && term.IsTerminal(int(file.Fd())) {
		return &terminal{file: file}
	}
	return w
}

func isTerminal(w io.Writer) bool {
	_, is := guarded(w).(*terminal)
	return is
}

func (t *terminal) Write(text []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.begun = append(t.begun, text...)
	var shown []byte
	for utf8.FullRune(t.begun) {
		r, length := utf8.DecodeRune(t.begun)
		switch {
		case r == utf8.RuneError && length == 1:
			shown = fmt.Appendf(shown, `\x%02x`, t.begun[0])
		case r != '\n' && r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control):
			shown = fmt.Appendf(shown, `\u%04x`, r)
		default:
			shown = append(shown, t.begun[:length]...)
		}
		t.begun = t.begun[length:]
	}
	_, err := t.file.Write(shown)
	return len(text), err
}

// eraseLine is the one way in which a command steers a terminal.
func eraseLine(w io.Writer) {
	if t, is := w.(*terminal); is {
		w = t.file
	}
	fmt.Fprint(w, "\r\x1b[K")
}
