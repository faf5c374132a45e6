package orders

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/warden"
)

// A later life of a cell refuses the links of the machines that it has replaced, and those could be a majority
// of the former life. So a warden asks the wardens of the machines that it misses what they know (journal/lives.md).

const (
	// askEvery is well below the second for which a leader waits for silent executors, so that a former life hears the news before it serves.
	askEvery = 300 * time.Millisecond
	// askAgainAfter spares a warden that has answered, and whose nodes are only down.
	askAgainAfter = time.Second
	// askTime is short, since a fresh attempt finds a healed network sooner than the kernel's next.
	askTime = time.Second
)

// wardensMark begins the server name of a warden's call.
const wardensMark = "lives."

// wardensPass gives the wardens a ration apart from that of `deploy`.
func wardensPass(o *Orders) string { return wardensMark + o.Deputy.Trust().Pass() }

// tellOfLives is all that a warden may learn from another.
func (s *server) tellOfLives() *Answer {
	answer := &Answer{Cells: map[string]warden.CellState{}}
	for cell, state := range s.warden.States() {
		if state.Life.GetAt() != 0 {
			answer.Cells[cell] = warden.CellState{Life: state.Life, Committed: state.Committed, RecoveredAt: state.RecoveredAt}
		}
	}
	return answer
}

// askMissing runs until ctx ends. A warden whose cells are whole asks nobody.
func (s *server) askMissing(ctx context.Context) {
	var asking sync.Map
	for ; ctx.Err() == nil; time.Sleep(askEvery) {
		for address, id := range s.warden.Missing() {
			_, isAsked := asking.LoadOrStore(address, true)
			if isAsked {
				continue
			}
			go func() {
				defer asking.Delete(address)
				answer, err := s.ask(ctx, address, id)
				if err == nil {
					s.warden.HearPeer(ctx, answer.Cells)
					time.Sleep(askAgainAfter)
				}
			}()
		}
	}
}

func (s *server) ask(ctx context.Context, address, id string) (*Answer, error) {
	o := s.orders.Load()
	cell := o.Layout.Cells[0].Name
	credentials, err := s.warden.Marking(o.Deputy).IssueNode(o.Machine.Identity(cell))
	if err != nil {
		return nil, err
	}
	config := credentials.NodeConfig(cell, func(peer pki.Node) error {
		if peer.Kind != string(node.Warden) || peer.ID != id {
			return fmt.Errorf("%s answers in the place of %s", peer.ID, id)
		}
		return nil
	})
	config.ServerName = wardensPass(o)
	dialing, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	conn, err := (&tls.Dialer{Config: config}).DialContext(dialing, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(callTime)) // the write meets the same error
	err = json.NewEncoder(conn).Encode(new(Request))
	if err != nil {
		return nil, err
	}
	answer := new(Answer)
	err = json.NewDecoder(conn).Decode(answer)
	return answer, err
}
