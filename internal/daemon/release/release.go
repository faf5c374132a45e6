// Package release says which versions a program has. Every node's program carries
// them in a stamp, which a warden reads from the file without running it: a
// running executor could say anything.
package release

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"ledgerline/meta"
)

// Name is this release's, for people. Nothing is decided by it.
const Name = "0.8.0"

// This release's nodes read, and its wardens write, these versions of
// process.Config and of the descriptors that come with it. Version 1 is that of the
// releases of rules 1 to 3. A warden starts its nodes before it knows the cell's rules,
// so only this keeps their programs out of this release's folders, and these out of theirs.
const (
	oldestConfig = 2
	newestConfig = 2
)

// Range is the versions from Oldest through Newest.
type Range[V ~uint16 | ~uint32] struct {
	Oldest V
	Newest V
}

// Has reports whether a version lies in the range.
func (r Range[V]) Has(version V) bool { return r.Oldest <= version && version <= r.Newest }

// Agree returns the newest version that both ranges have, if there is one.
func (r Range[V]) Agree(other Range[V]) (version V, ok bool) {
	version = min(r.Newest, other.Newest)
	return version, r.Has(version) && other.Has(version)
}

func (r Range[V]) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint(r.Newest)
	}
	return fmt.Sprintf("%d to %d", r.Oldest, r.Newest)
}

// ConfigVersion is a version of what a warden gives a node at its start.
type ConfigVersion uint32

// Stamp is what a program's file says of the program.
type Stamp struct {
	Name    string
	Rules   Range[meta.Rules]
	Configs Range[ConfigVersion]
}

// Describe returns what a program of that name prints for --version.
func (s Stamp) Describe(program string) string {
	return fmt.Sprintf("%s %s\nrules %v\n", program, s.Name, s.Rules)
}

// A stamp is the marker, one UTF-8 character for each of four numbers, the name and a
// zero byte. Wardens of all releases read it, so it may only grow after that byte.
const (
	marker        = "\x00ledgerline's stamp\x00"
	stampNumbers  = 4
	maxStampBytes = 128
)

// stamp is put together by the compiler, so it lies in the file in one piece. The
// marker is always sliced from it, so that it lies there only once.
var stamp = marker +
	string(rune(meta.OldestRules)) + string(rune(meta.NewestRules)) +
	string(rune(oldestConfig)) + string(rune(newestConfig)) +
	Name + "\x00"

// ErrNoStamp is the error for a file that is not a whole program of any release that has stamps.
var ErrNoStamp = errors.New("the program does not say which versions it has")

// Own returns this program's stamp.
func Own() Stamp {
	own, _ := parse(stamp) // the constant is well formed
	return own
}

// Read finds the stamp in a program's file.
func Read(program io.Reader) (Stamp, error) {
	const windowBytes = 256 << 10
	wanted := []byte(stamp[:len(marker)])
	reader := bufio.NewReaderSize(program, windowBytes)
	for {
		window, err := reader.Peek(windowBytes)
		if err != nil && err != io.EOF {
			return Stamp{}, err
		}
		last := err == io.EOF
		at := bytes.Index(window, wanted)
		if at >= 0 && (last || at+maxStampBytes <= len(window)) {
			return parse(string(window[at:min(at+maxStampBytes, len(window))]))
		}
		if last {
			return Stamp{}, ErrNoStamp
		}
		// Windows overlap, so that every stamp lies whole in one of them.
		reader.Discard(len(window) - maxStampBytes)
	}
}

func parse(text string) (Stamp, error) {
	body, _, whole := strings.Cut(text[len(marker):], "\x00")
	fields := []rune(body)
	if !whole || len(fields) < stampNumbers {
		return Stamp{}, ErrNoStamp
	}
	return Stamp{
		Rules:   Range[meta.Rules]{meta.Rules(fields[0]), meta.Rules(fields[1])},
		Configs: Range[ConfigVersion]{ConfigVersion(fields[2]), ConfigVersion(fields[3])},
		Name:    string(fields[stampNumbers:]),
	}, nil
}
