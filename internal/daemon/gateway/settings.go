package gateway

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/api"
	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

const (
	// settingsProtocol is spoken on the clients' port. The first cell's gateway sends its clusterSettings as JSON, and hangs up.
	settingsProtocol = "ledgerline-settings"
	// settingsPatience bounds one reading of them, and one writing.
	settingsPatience = 10 * time.Second

	// These are tables of spec/SPEC.md §2.
	globalsTable = 'g'
	sharesTable  = 'u'
)

// clusterSettings are what an operator sets for all cells at once. A cell that is added takes them from the first before it serves.
type clusterSettings struct {
	// TrashSpanMillis is 0 if it was never set.
	TrashSpanMillis    uint64
	LongestTermSeconds uint64
	// Shares has the names with more than one.
	Shares map[string]uint32
	// AuditLimit is 0 if the audit log was never started.
	AuditMode  meta.AuditMode
	AuditLimit uint64
}

// writesOver returns the writes that give these settings to a cell that has the former ones.
func (s *clusterSettings) writesOver(former *clusterSettings) (writes []meta.Request) {
	if s.TrashSpanMillis != former.TrashSpanMillis {
		writes = append(writes, meta.Request{Op: meta.OpSetGauge, Mode: meta.GaugeSpan, Size: s.TrashSpanMillis})
	}
	if s.LongestTermSeconds != former.LongestTermSeconds {
		writes = append(writes, meta.Request{Op: meta.OpSetLongestTerm, Period: s.LongestTermSeconds})
	}
	if s.AuditMode != former.AuditMode || s.AuditLimit != former.AuditLimit {
		writes = append(writes, meta.Request{Op: meta.OpSetAudit, Mode: uint32(s.AuditMode), Size: s.AuditLimit})
	}
	for name, shares := range s.Shares {
		if shares != former.Shares[name] {
			writes = append(writes, meta.Request{Op: meta.OpSetShares, Name: name, Limit: shares})
		}
	}
	for name := range former.Shares {
		if s.Shares[name] == 0 {
			writes = append(writes, meta.Request{Op: meta.OpSetShares, Name: name, Limit: 1})
		}
	}
	return writes
}

// inheritSettings copies the settings of the first cell, which has a gateway at an address. Another gateway may have
// done so already, and an operator may have changed one since. So it ends only with a reading that shows nothing new.
func (g *gateway) inheritSettings(ctx context.Context, cell, address string) error {
	written := &clusterSettings{LongestTermSeconds: meta.LongestTermSeconds}
	for {
		wanted, err := g.fetchSettings(ctx, cell, address)
		if err != nil {
			return err
		}
		writes := wanted.writesOver(written)
		err = g.writeSettings(ctx, writes)
		if err != nil || len(writes) == 0 {
			return err
		}
		written = wanted
	}
}

func (g *gateway) fetchSettings(ctx context.Context, cell, address string) (*clusterSettings, error) {
	conn, err := g.sisterDialer(cell, settingsProtocol).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(settingsPatience)) // the read meets the same error
	settings := new(clusterSettings)
	return settings, json.NewDecoder(conn).Decode(settings)
}

func (g *gateway) writeSettings(ctx context.Context, writes []meta.Request) error {
	ctx, cancel := context.WithTimeout(ctx, settingsPatience)
	defer cancel()
	var writing errgroup.Group
	writing.SetLimit(commitsAtOnce)
	for _, write := range writes {
		writing.Go(func() error {
			_, err := g.doOwn(ctx, write)
			return err
		})
	}
	return writing.Wait()
}

// serveSettings answers an added cell's gateway, which tries again if it gets nothing.
func (g *gateway) serveSettings(conn net.Conn) {
	defer conn.Close()
	deadline := time.Now().Add(settingsPatience)
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	settings, err := g.readSettings(ctx)
	if err != nil {
		return
	}
	_ = conn.SetDeadline(deadline)
	_ = json.NewEncoder(conn).Encode(settings)
}

// readSettings takes the longest term and the shares as a backup does, since no request reads them.
func (g *gateway) readSettings(ctx context.Context) (*clusterSettings, error) {
	s := &clusterSettings{Shares: map[string]uint32{}}
	var copying errgroup.Group
	copying.Go(func() error {
		return g.copyTable(ctx, globalsTable, func(globals record.Change) {
			_, baseBytes := binary.Uvarint(globals.Value)
			s.LongestTermSeconds, _ = binary.Uvarint(globals.Value[max(baseBytes, 0):])
		})
	})
	copying.Go(func() error {
		return g.copyTable(ctx, sharesTable, func(shares record.Change) {
			count, _ := binary.Uvarint(shares.Value)
			s.Shares[string(shares.Key[1:])] = uint32(count)
		})
	})
	copying.Go(func() error {
		reply, err := g.doOwn(ctx, meta.Request{Op: meta.OpAudit})
		if err == nil {
			s.AuditMode, s.AuditLimit = reply.Audit.Mode, reply.Audit.Limit
		}
		if err == meta.Invalid { // before rules 9
			return nil
		}
		return err
	})
	usage, err := g.doOwn(ctx, meta.Request{Op: meta.OpUsage, Flags: meta.WithDetails})
	err = errors.Join(err, copying.Wait())
	if err == nil && usage.Gauges != nil {
		s.TrashSpanMillis = usage.Gauges.Span
	}
	return s, err
}

func (g *gateway) copyTable(ctx context.Context, table byte, visit func(record.Change)) error {
	rest := &api.CopyRangeRequest{Start: []byte{table}, End: []byte{table + 1}, EveryVariant: true}
	for len(rest.Start) > 0 {
		reply, err := cellService{gateway: g}.copyRange(ctx, rest)
		if err != nil {
			return err
		}
		for change := range record.Batch(reply.Records).All() {
			visit(change)
		}
		rest.Start = reply.Next
	}
	return nil
}
