package audit

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

var eventsFlag = flag.Uint64("events", 1_000_000, "how long a log BenchmarkHistory searches; it needs about 40 bytes of disk for each")

// benchPath has five directories, whose numbers are 2 to 6, and its file is inode 7.
var benchPath = []string{"archive", "deeds", "county", "1962", "march", "deed.txt"}

// appendEvent encodes a creation, or else a change.
func appendEvent(p []byte, isNew bool, number, inode, directory uint64, path string) []byte {
	kind, op := meta.EventChanged, meta.OpSetAttr
	if isNew {
		kind, op = meta.EventCreated, meta.OpCreate
	}
	p = binary.AppendUvarint(append(p, byte(kind), byte(op), 0, 0), number)
	p = binary.AppendUvarint(append(p, "\x09depositor\x05\x00\x00\x00"...), inode)
	p = binary.AppendUvarint(binary.AppendUvarint(append(p, 0), directory), uint64(len(path)))
	p = append(append(p, path...), 1, 0x24, 5, 5, 100, 0, 0, 0, sha256.Size)
	return append(append(p, make([]byte, sha256.Size)...), 0)
}

// benchSegment makes files with new names. Each of the first six segments of a stride also makes a part of benchPath, and four more change its file.
func benchSegment(number *uint64, turn, stride int) *segment {
	s := new(segment)
	for size := 0; size < segmentBytes; size += meta.AuditPageBytes {
		p := binary.AppendVarint(make([]byte, sha256.Size), time.Now().UnixNano())
		if part := turn / stride; size == 0 && turn%stride == 0 && part < 10 {
			last := min(part, len(benchPath)-1)
			p = appendEvent(p, part == last, *number, uint64(2+last), uint64(1+last), "…/"+benchPath[last])
		}
		for ; len(p) < meta.AuditPageBytes; *number++ {
			directory := 100 + rand.Uint64N(200)
			p = appendEvent(p, true, *number, *number, directory, fmt.Sprintf("collection/accession-of-2027/series-of-records/subseries/box/folder-%d/scanned-page-%016d.tiff", directory, *number))
		}
		s.pages = append(s.pages, page.Page(p))
	}
	return s
}

func BenchmarkHistory(b *testing.B) {
	ctx, cell, contents := b.Context(), gatewaytest.Start(b, 1), b.TempDir()
	c := gatewaytest.Must(client.Dial(ctx, gatewaytest.Must(client.LoadConfig(cell.Config(gatewaytest.Admin))), client.Options{}))
	defer c.Close()
	gatewaytest.Must(0, os.Chmod(contents, 0o700))
	gatewaytest.Must(0, blob.Assign(ctx, c, contents, blob.RequireContents))
	session := gatewaytest.Must(c.OpenSession(ctx, time.Hour))
	gatewaytest.Must(Start(ctx, c, session, Settings{Mode: meta.AuditOff, Limit: DefaultLimit, Keep: time.Hour}))
	log := &Log{c, gatewaytest.Must(blob.Open(ctx, c, ""))}
	chain := log.chain(session.Bulk(), gatewaytest.Name)
	last := link{}
	const perSegment = 100_000 // roughly
	for turn, number := 0, uint64(1000); number < *eventsFlag; turn++ {
		last = gatewaytest.Must(chain.append(ctx, last, benchSegment(&number, turn, max(int(*eventsFlag/perSegment/11), 1))))
		for gatewaytest.Must(chain.mendIndex(ctx)) {
		}
		if turn%64 == 63 {
			gatewaytest.Must(0, c.EmptyTrash(ctx))
			gatewaytest.Must(log.Store.Collect(ctx, c, false))
		}
	}
	for b.Loop() {
		b.ReportMetric(float64(countEvents(ctx, &Log{c, gatewaytest.Must(blob.OpenReadOnly(ctx, c, ""))})), "events")
	}
	b.ReportMetric(float64(last.Number), "segments")
}

func countEvents(ctx context.Context, log *Log) (count int) {
	gatewaytest.Must(0, log.History(ctx, Query{Path: "/archive/deeds/county/1962/march/deed.txt"}, func(r *Record) error {
		if r.Op != OpGap {
			count++
		}
		return nil
	}))
	return count
}
