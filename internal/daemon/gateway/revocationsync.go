package gateway

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/api"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// A command revokes in the cells that it knows of, and the first cell is always among them. So the gateways
// of every other cell follow the first one's list, and put into their own log whatever that lacks.
const (
	// listProtocol is spoken on the clients' port. The first cell's gateway sends each entry as
	// a line, and an empty line whenever that was all.
	listProtocol = "ledgerline-revocations"
	listEvery    = 250 * time.Millisecond
	// listPatience is how long either end waits for the other.
	listPatience = 3 * time.Second
	// commitsAtOnce bounds the orders that a gateway has with the leader while it copies.
	commitsAtOnce = 256
)

var errNotInherited = errors.New("this cell was added, and serves nobody until it is known to have copied the revocations of the first and its settings, for which it must reach that cell's gateways")

// knowsWhoIsBarred is for the actor.
func (g *gateway) knowsWhoIsBarred() bool {
	view, history, _ := g.View()
	return view != nil && history != nil && !g.awaitsList.Load()
}

// serveList hangs up unless it hears a leader, so that the follower tries another gateway.
func (g *gateway) serveList(conn net.Conn, cell string) {
	defer conn.Close()
	for sent := 0; ; time.Sleep(listEvery) {
		ctx, cancel := context.WithTimeout(context.Background(), listPatience)
		heard, err := g.picture(ctx)
		cancel()
		if err != nil || !heard.fresh || heard.history == nil || !g.allAnnounce(cell, heard.view) {
			return
		}
		var text strings.Builder
		for _, entry := range g.openConns.revocations()[sent:] {
			text.WriteString(entry + "\n")
			sent++
		}
		_ = conn.SetWriteDeadline(time.Now().Add(listPatience)) // the write meets the same error
		_, err = io.WriteString(conn, text.String()+"\n")
		if err != nil {
			return
		}
	}
}

// allAnnounce reports whether every gateway that is served tells its clients of a cell. Until
// then a command may not hear of that cell, so it must not take its copy of the list for whole, and serve.
func (g *gateway) allAnnounce(cell string, view *wire.View) bool {
	place := slices.IndexFunc(g.cells(), func(line string) bool { return strings.Fields(line)[0] == cell })
	return place >= 0 && (place < int(view.Cells) || view.Cells == 0) // an old leader does not count them
}

// followFirstCell returns when ctx ends, or at once in the first cell itself.
func (g *gateway) followFirstCell(ctx context.Context, setting *Setting) {
	if len(g.cells()) < 2 {
		return
	}
	first := strings.Fields(g.cells()[0])
	if first[0] == setting.Cell {
		return
	}
	dialer := g.sisterDialer(first[0], listProtocol)
	for turn := 0; ; turn++ {
		addresses := strings.Fields(g.cells()[0])[1:]
		address := addresses[turn%len(addresses)]
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			g.followList(ctx, conn, func() error { return g.inheritSettings(ctx, first[0], address) })
		}
		select {
		case <-time.After(listEvery):
		case <-ctx.Done():
			return
		}
	}
}

func (g *gateway) followList(ctx context.Context, conn net.Conn, inheritSettings func() error) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var missing []string
	for lines := bufio.NewScanner(conn); conn.SetReadDeadline(time.Now().Add(listPatience)) == nil && lines.Scan(); {
		if lines.Text() != "" {
			missing = append(missing, lines.Text())
			continue
		}
		err := g.commit(ctx, missing...)
		if err != nil {
			continue
		}
		missing = nil
		switch {
		case !g.hasYetToInherit(ctx):
		case g.hasSettings:
			_ = g.commit(ctx, revocation.Inherited) // it is tried again after the next empty line
		default:
			g.hasSettings = inheritSettings() == nil
			return // what the connection has brought meanwhile is old
		}
	}
}

// hasYetToInherit tells a new cell from one whose gateway has just started, and has not heard its log.
func (g *gateway) hasYetToInherit(ctx context.Context) bool {
	if !g.awaitsList.Load() {
		return false
	}
	heard, err := g.picture(ctx)
	return err == nil && heard.fresh && heard.history != nil && g.awaitsList.Load()
}

// commit returns nil once the cell's log has the entries.
func (g *gateway) commit(ctx context.Context, entries ...string) error {
	for batch := range slices.Chunk(entries, commitsAtOnce) {
		ctx, cancel := context.WithTimeout(ctx, listPatience)
		var orders errgroup.Group
		for _, entry := range batch {
			if !g.openConns.isRevoked(entry) {
				orders.Go(func() error { return g.revoke(ctx, new(wire.Command), entry) })
			}
		}
		err := orders.Wait()
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// revoke returns only once an entry is committed, which this gateway learns as the others do.
func (g *gateway) revoke(ctx context.Context, order *wire.Command, entry string) error {
	order.Kind = wire.Command_REVOKE
	order.Serial = entry
	err := g.give(ctx, order)
	for err == nil && !g.openConns.isRevoked(entry) {
		select {
		case <-time.After(node.Tick):
		case <-ctx.Done():
			err = api.StatusError(meta.OutcomeUnknown)
		}
	}
	return err
}
