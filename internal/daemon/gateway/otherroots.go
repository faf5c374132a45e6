package gateway

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/forward"
	"ledgerline/internal/core/intake"
	"ledgerline/meta"
)

const (
	// rootProtocol is spoken on the clients' port. Another cell's gateway sends top-level
	// names, and gets the voted reply to a Stat of each. Both are quoted, one to a line.
	rootProtocol = "ledgerline-root"
	// rootPatience is how long it waits before it tries another gateway, and rootIdleTime how long it may be silent.
	rootPatience = time.Second
	rootIdleTime = time.Minute
	// lacksNoForward follows the code NotFound, from a cell that has none to mend. Older gateways neither send nor read it.
	lacksNoForward = "!"
)

var errMayBeLost = errors.New("the cell in which a name's way ends may have lost its forward")

// askOwn submits a request as the gateway itself, and waits for the answer. It is not for the actor.
func (g *gateway) askOwn(ctx context.Context, r meta.Request) (string, error) {
	call := intake.OwnCall(&r, nil)
	err := intake.Check(call.Call, new(meta.Call))
	if err != nil {
		return "", err
	}
	return await(ctx, g, func(answer func(string)) {
		call.To = recipient(func(reply []byte) { answer(string(reply)) })
		g.Submit(call)
	})
}

// doOwn is askOwn with the answer decoded, and any code but OK as the error.
func (g *gateway) doOwn(ctx context.Context, r meta.Request) (*meta.Reply, error) {
	for {
		reply, err := decodeAnswer(g.askOwn(ctx, r))
		switch {
		case err == meta.NeedsHeavy && r.Flags&meta.Heavy == 0:
			r.Flags |= meta.Heavy
		case err == meta.Cached:
			err = pause(ctx, intake.LongestRestTicks.Duration())
			if err != nil {
				return nil, err
			}
		default:
			return reply, err
		}
	}
}

func decodeAnswer(answer string, err error) (*meta.Reply, error) {
	if err != nil {
		return nil, err
	}
	if code := intake.CodeOf([]byte(answer)); code != meta.OK {
		return nil, code
	}
	reply := new(meta.Reply)
	return reply, reply.Decode(answer)
}

// serveRoot answers another cell's gateway.
func (g *gateway) serveRoot(conn net.Conn) {
	defer conn.Close()
	for lines := bufio.NewReader(conn); conn.SetDeadline(time.Now().Add(rootIdleTime)) == nil; {
		var name string
		_, err := fmt.Fscanf(lines, "%q\n", &name)
		if err != nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), rootIdleTime)
		wasMended := !g.mayLackForwards()
		answer, err := g.askOwn(ctx, meta.Request{Op: meta.OpStat, Path: name})
		cancel()
		if err != nil {
			return
		}
		if intake.CodeOf([]byte(answer)) == meta.NotFound && wasMended && !g.mayLackForwards() {
			answer += lacksNoForward
		}
		_, _ = fmt.Fprintf(conn, "%q\n", answer) // the next read meets the same error
	}
}

// otherRoots reads names in the roots of other cells, over one connection to each.
type otherRoots struct {
	gateway *gateway
	byCell  map[int]*otherRoot
	// mayBeLost says that the latest walk ended in a cell that lacks the name, and may have lost its forward.
	mayBeLost bool
}

// otherRoot tries each of a cell's gateways once, so that a cell which is down costs only the first name its wait.
type otherRoot struct {
	cell    string
	untried []string
	conn    net.Conn
	lines   *bufio.Reader
}

func (o *otherRoots) look(ctx context.Context, cell int, name string) (*meta.Attr, error) {
	if cell >= len(o.gateway.cells()) {
		return nil, meta.NotFound // any user can make a forward to nowhere
	}
	root := o.byCell[cell]
	if root == nil {
		listed := strings.Fields(o.gateway.cells()[cell])
		root = &otherRoot{cell: listed[0], untried: listed[1:]}
		o.byCell[cell] = root
	}
	for root.conn != nil || root.connect(ctx, o.gateway.sisterDialer(root.cell, rootProtocol)) {
		answer, err := root.ask(name)
		reply, err := decodeAnswer(answer, err)
		if err == nil {
			return &reply.Attr, nil
		} else if err == meta.NotFound {
			o.mayBeLost = answer[1:] != lacksNoForward
			return nil, err
		}
		root.hangUp()
	}
	return nil, fmt.Errorf("no gateway of %s answers", root.cell)
}

// nowhere is the home of a name whose forwards were forged, and lead in a circle or to no cell.
const nowhere = -1

// follow returns a name's home, and whether its way passes this cell, which has the given entry or nil.
func (o *otherRoots) follow(ctx context.Context, name string, own *meta.Attr) (home int, passed bool, err error) {
	g := o.gateway
	o.mayBeLost = false
	home, err = forward.Follow(name, 0, len(g.cells()), func(cell int) (entry *meta.Attr, err error) {
		if cell == g.cellIndex {
			entry, passed = own, true
		} else {
			entry, err = o.look(ctx, cell, name)
		}
		if entry == nil {
			return nil, cmp.Or[error](err, meta.NotFound)
		}
		seen := *entry
		seen.Inode = meta.InCell(cell, entry.Inode) // as a forward names the one that it makes obsolete
		return &seen, nil
	})
	switch {
	case errors.Is(err, meta.Loop) || home >= len(g.cells()):
		return nowhere, passed, nil
	case err == meta.NotFound:
		return home, passed, nil
	}
	return home, passed, err
}

// isStray judges an entry of this cell's root that is no forward.
func (o *otherRoots) isStray(ctx context.Context, entry meta.Entry) (bool, error) {
	home, _, err := o.follow(ctx, entry.Name, &entry.Attr)
	if err == nil && o.mayBeLost {
		err = errMayBeLost
	}
	return err == nil && home != o.gateway.cellIndex, err
}

func (o *otherRoots) close() {
	for _, root := range o.byCell {
		root.hangUp()
	}
}

func (r *otherRoot) connect(ctx context.Context, dialer *tls.Dialer) bool {
	for len(r.untried) > 0 {
		i := rand.N(len(r.untried))
		address := r.untried[i]
		r.untried = slices.Delete(r.untried, i, i+1)
		ctx, cancel := context.WithTimeout(ctx, r.patience())
		conn, err := dialer.DialContext(ctx, "tcp", address)
		cancel()
		if err == nil {
			r.conn, r.lines = conn, bufio.NewReader(conn)
			return true
		}
	}
	return false
}

func (r *otherRoot) ask(name string) (answer string, err error) {
	_ = r.conn.SetDeadline(time.Now().Add(r.patience())) // the write meets the same error
	_, err = fmt.Fprintf(r.conn, "%q\n", name)
	if err == nil {
		_, err = fmt.Fscanf(r.lines, "%q\n", &answer)
	}
	return answer, err
}

// patience is longer for the last gateway, since no other could do better.
func (r *otherRoot) patience() time.Duration {
	if len(r.untried) == 0 {
		return listPatience
	}
	return rootPatience
}

func (r *otherRoot) hangUp() {
	if r.conn != nil {
		_ = r.conn.Close()
		r.conn = nil
	}
}

// sisterDialer connects to the gateways of another cell.
func (g *gateway) sisterDialer(cell, protocol string) *tls.Dialer {
	dialer := &tls.Dialer{NetDialer: &net.Dialer{Timeout: listPatience}, Config: g.credentials.ClientConfig(cell)}
	dialer.Config.NextProtos = []string{protocol}
	return dialer
}
