package blob

import (
	"bytes"
	"context"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// WarnOriginalImpatiently is the step of Assign that leaves a trace, for an outage that outlasts it.
func WarnOriginalImpatiently(ctx context.Context, c *client.Client, where, original string) error {
	next, err := reach(ctx, c, "", where)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	in := &inspection{client: c, next: next, clusters: map[string]bool{original: true}}
	return in.warnOriginals(ctx, []*cell{{}})
}

// SendInPartsOf lasts until the test ends.
func SendInPartsOf(t *testing.T, bytes int64) {
	before := minPartBytes
	t.Cleanup(func() { minPartBytes = before })
	minPartBytes = bytes
}

// StageInSmallSegments lasts until the test ends, and returns how many parts each has.
func StageInSmallSegments(t *testing.T) int {
	t.Cleanup(func() { segmentParts = maxParts })
	segmentParts = 2 * copiedParts
	return segmentParts
}

// Stored returns a blob as the store has it.
func (s *Store) Stored(ctx context.Context, name string) []byte {
	stored := gatewaytest.Must(s.get(ctx, name))
	defer stored.Close()
	return gatewaytest.Must(io.ReadAll(stored))
}

// Overwrite changes a blob behind the cell's back, or with nil removes it.
func (s *Store) Overwrite(ctx context.Context, name string, data []byte) {
	gatewaytest.Must(0, s.remove(ctx, name))
	if data != nil {
		gatewaytest.Must(0, s.put(ctx, name, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))))
	}
}

// TakeEveryStoreForLarge lasts until the test ends.
func TakeEveryStoreForLarge(t *testing.T) {
	before := smallStore
	t.Cleanup(func() { smallStore = before })
	smallStore = 0
}

// CountNames counts the names in the store that contain a text.
func (s *Store) CountNames(ctx context.Context, text string) (count int) {
	for name, err := range s.list(ctx, s.cluster) {
		if strings.Contains(gatewaytest.Must(name, err), text) {
			count++
		}
	}
	return count
}

// AwaitEveryCell keeps an opening from giving up on a slow cell, until the test ends.
func AwaitEveryCell(t *testing.T) {
	before := otherCellsPatience
	t.Cleanup(func() { otherCellsPatience = before })
	otherCellsPatience = time.Hour
}

// fullFolder has room for so many names.
type fullFolder struct {
	backend
	store *Store
	names int
}

func (f fullFolder) put(ctx context.Context, locator string, data *io.SectionReader) error {
	if f.store.CountNames(ctx, "") >= f.names {
		return syscall.ENOSPC
	}
	return f.backend.put(ctx, locator, data)
}

// RunOutOfInodes leaves the store no room for more names than it has.
func (s *Store) RunOutOfInodes(ctx context.Context) {
	s.backend = fullFolder{s.backend, s, s.CountNames(ctx, "")}
}

// ForgetCredentials lasts until the test ends.
var ForgetCredentials = forgetCredentials

// HoldInMemory bounds the garbage of a collection and the names of a nameSet, until the test ends.
func HoldInMemory(t *testing.T, blobs int) {
	garbage, names := maxGarbage, namesInMemory
	t.Cleanup(func() { maxGarbage, namesInMemory = garbage, names })
	maxGarbage, namesInMemory = blobs, blobs
}
