package audit_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"ledgerline/internal/core/record"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/audit"
	"ledgerline/meta"
)

func segmentPath(number int) string { return fmt.Sprintf("%s/%012d", firstChain, number) }

// entryKey is that of a file's record (spec/SPEC.md §2).
func (r *rig) entryKey(path string) []byte {
	directory := gatewaytest.Must(r.log.Client.Stat(r.Context(), path)).Parent
	return append(binary.BigEndian.AppendUint64([]byte{'e'}, directory), path[strings.LastIndexByte(path, '/')+1:]...)
}

// doctor gives each path the record of another, or none for the empty path, as only one who edits a backup could.
func (r *rig) doctor(from map[string]string) {
	records := r.cells[0].Copy()
	var changes record.Batch
	for path, source := range from {
		if source == "" {
			changes.Delete(r.entryKey(path))
			continue
		}
		key := r.entryKey(source)
		for c := range records.All() {
			if bytes.Equal(c.Key, key) {
				changes.Put(r.entryKey(path), c.Value)
			}
		}
	}
	r.cells[0].Recover(record.Merge(records, changes.Sorted()))
	r.connect()
}

func TestVerifyNamesEverySegmentThatWasTamperedWith(t *testing.T) {
	for name, c := range map[string]struct {
		tamper func(*rig)
		named  []int
	}{
		"removed":          {func(r *rig) { r.doctor(map[string]string{segmentPath(2): ""}) }, []int{2}},
		"the last removed": {func(r *rig) { r.doctor(map[string]string{segmentPath(4): ""}) }, []int{4}},
		"reordered": {func(r *rig) {
			r.doctor(map[string]string{segmentPath(2): segmentPath(3), segmentPath(3): segmentPath(2)})
		}, []int{2, 3}},
		"its blob removed": {func(r *rig) { r.must(os.Remove(r.blobOf(segmentPath(3)))) }, []int{3}},
		"its blob altered": {func(r *rig) {
			r.must(os.Chmod(r.blobOf(segmentPath(4)), 0o600))
			r.must(os.WriteFile(r.blobOf(segmentPath(4)), []byte("other"), 0o600))
		}, []int{4}},
		"rewritten": {func(r *rig) {
			plain := gatewaytest.Must(zstd.DecodeTo(nil, gatewaytest.Must(os.ReadFile(r.blobOf(segmentPath(2))))))
			r.write("forged", 0o400, string(zstd.EncodeTo(nil, bytes.ReplaceAll(plain, []byte("\x03ada"), []byte("\x03bob")))))
			r.doctor(map[string]string{segmentPath(2): "/forged"})
		}, []int{2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.start()
			stop := r.archiver()
			for _, op := range []meta.Op{meta.OpCreate, meta.OpSetAttr, meta.OpSetAttr} {
				r.awaitArchived()
				r.do(r.ada, meta.Request{Op: op, Path: "f", Set: meta.SetMode})
			}
			r.awaitArchived()
			stop()
			r.expectIntact()
			if err := r.operator.Unlink(r.Context(), segmentPath(2)); !errors.Is(err, meta.Retained) {
				t.Fatalf("an operator who removes a segment gets %v", err)
			}
			c.tamper(r)
			findings := r.findings()
			for number := 1; number <= 4; number++ {
				isNamed := slices.ContainsFunc(findings, func(f string) bool { return strings.HasPrefix(f, segmentPath(number)) })
				if isNamed != slices.Contains(c.named, number) {
					t.Errorf("segment %d: verify finds %q, and should name %v", number, findings, c.named)
				}
			}
			if history := r.history(audit.Query{Path: "f"}); !strings.Contains(strings.TrimPrefix(history, beginning), "gap: ") {
				t.Errorf("the history shows no gap:\n%s", history)
			}
		})
	}
}

func TestVerifyLooksForAHeadThatWasKeptElsewhere(t *testing.T) {
	r := newRig(t, 1)
	r.start()
	head := gatewaytest.Must(r.log.Verify(r.Context(), nil, func(f audit.Finding) { t.Error(f) }))[0].Head
	r.archiver()
	r.do(r.ada, meta.Request{Op: meta.OpCreate, Path: "f"})
	r.awaitArchived()
	if own, other := r.findings(head), r.findings(strings.Repeat("ab", 32)); len(own) != 0 || len(other) != 1 {
		t.Errorf("with its own head verify finds %q, and with another %q", own, other)
	}
}
