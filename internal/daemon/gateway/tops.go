package gateway

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/forward"
	"ledgerline/meta"
)

const (
	// topsProtocol is spoken on the clients' port. A gateway sends another cell's a line for each entry of its
	// root that is no forward, with its name and whether it has a voucher. An empty name ends the list.
	topsProtocol = "ledgerline-tops"
	topLine      = "%q %t\n"
)

// top is an entry in the root of another cell.
type top struct {
	cell    int
	name    string
	vouched bool
}

// serveTops answers another cell's gateway, which tries again if the list has no end.
func (g *gateway) serveTops(conn net.Conn) {
	defer conn.Close()
	deadline := time.Now().Add(rootIdleTime)
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	_ = conn.SetDeadline(deadline) // the writes meet the same error
	_, vouchers, err := g.readVouchers(ctx)
	if err != nil {
		return
	}
	lines := bufio.NewWriter(conn)
	err = g.listRoot(ctx, func(entries []meta.Entry) {
		for _, entry := range entries {
			if !forward.Is(&entry.Attr) {
				fmt.Fprintf(lines, topLine, entry.Name, slices.Contains(vouchers, g.voucherOf(entry)))
			}
		}
	})
	if err == nil {
		fmt.Fprintf(lines, topLine, "", false)
		_ = lines.Flush()
	}
}

func (g *gateway) cellName(cell int) string { return strings.Fields(g.cells()[cell])[0] }

func (g *gateway) fetchOtherTops(ctx context.Context) (all []top, _ error) {
	for cell := range g.cells() {
		if cell == g.cellIndex {
			continue
		}
		tops, err := g.fetchTops(ctx, cell)
		if err != nil {
			return nil, err
		}
		all = append(all, tops...)
	}
	return all, nil
}

// fetchTops asks each of a cell's gateways in turn.
func (g *gateway) fetchTops(ctx context.Context, cell int) (tops []top, err error) {
	listed := strings.Fields(g.cells()[cell])
	for _, address := range listed[1:] {
		var conn net.Conn
		conn, err = g.sisterDialer(listed[0], topsProtocol).DialContext(ctx, "tcp", address)
		if err != nil {
			continue
		}
		tops, err = readTops(conn, cell)
		if err == nil {
			return tops, nil
		}
	}
	return nil, fmt.Errorf("no gateway of %s lists its root", listed[0])
}

func readTops(conn net.Conn, cell int) (tops []top, err error) {
	defer conn.Close()
	for lines := bufio.NewReader(conn); ; {
		_ = conn.SetDeadline(time.Now().Add(settingsPatience)) // the read meets the same error
		t := top{cell: cell}
		_, err = fmt.Fscanf(lines, topLine, &t.name, &t.vouched)
		if err != nil || t.name == "" {
			return tops, err
		}
		tops = append(tops, t)
	}
}
