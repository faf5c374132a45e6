package deploy

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/warden"
	"ledgerline/meta"
)

const (
	// greetingTime is what a machine that is off adds to each survey, and callTime allows for a busy disk.
	greetingTime = 1500 * time.Millisecond
	callTime     = 10 * time.Second
	// maxAnswerBytes is far more than the views of the most cells take.
	maxAnswerBytes = 256 << 20
)

// Survey is what a cluster's wardens say of themselves, and pass on from the monitors. It needs no gateway.
type Survey struct {
	authority *pki.Authority
	// layout is the one whose machines were asked. Each has an answer or a failure, by its name.
	layout   *cluster.Layout
	answers  map[string]*orders.Answer
	failures map[string]error
	// edits are those of the folder that asks.
	edits warden.Edits
	// isBeingSent says that the run which asks has written that layout itself.
	isBeingSent bool
}

// Survey asks the warden of every machine in a layout.
func (f Folder) Survey(ctx context.Context, layout *cluster.Layout) (*Survey, error) {
	authority, err := f.authority()
	if err != nil {
		return nil, err
	}
	s := &Survey{authority: authority, layout: layout, answers: map[string]*orders.Answer{}, failures: map[string]error{}, edits: orders.EditsIn(string(f))}
	requests := map[string]*orders.Request{}
	for _, m := range layout.Machines {
		requests[m.Name] = new(orders.Request)
	}
	s.ask(ctx, requests)
	for _, c := range layout.Cells {
		err = checkRules(c.Name, meta.Rules(s.view(c.Name).GetRules()))
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

// ask sends some machines a request each, all at once, and notes the answers and the failures.
func (s *Survey) ask(ctx context.Context, requests map[string]*orders.Request) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	for name, request := range requests {
		calls.Go(func() {
			answer, err := s.call(ctx, name, request)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				s.failures[name] = fmt.Errorf("the warden of %s: %w", name, err)
				return
			}
			s.answers[name] = answer
		})
	}
	calls.Wait()
}

// errNewerKeys goes by a warden's certificate, since that gives no answer to a caller whose key it has retired.
var errNewerKeys = errors.New("it has newer keys")

// otherMachine is the name of one whose warden answers in the place of the one that was called.
type otherMachine string

func (o otherMachine) Error() string {
	return "it runs on another machine's folder, that of " + string(o)
}

func (s *Survey) call(ctx context.Context, machine string, request *orders.Request) (*orders.Answer, error) {
	conn, err := s.dial(ctx, machine)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	shown := conn.ConnectionState().PeerCertificates
	if len(shown) < 2 {
		return nil, errors.New("it runs on no machine's folder")
	}
	if shown[1].Subject.CommonName != machine {
		return nil, otherMachine(shown[1].Subject.CommonName)
	}
	if s.authority.Predates(shown[1]) {
		return nil, errNewerKeys
	}
	answer := new(orders.Answer)
	err = json.NewEncoder(conn).Encode(request)
	if err == nil {
		err = json.NewDecoder(io.LimitReader(conn, maxAnswerBytes)).Decode(answer)
	}
	if err == nil && answer.Error != "" {
		err = errors.New(answer.Error)
	}
	return answer, err
}

func (s *Survey) dial(ctx context.Context, machine string) (*tls.Conn, error) {
	m, _ := s.layout.Machine(machine)
	cell := s.layout.Cells[0].Name
	credentials, err := s.authority.IssueNode(pki.Node{Cell: cell, ID: orders.DeployerKind, Kind: orders.DeployerKind})
	if err != nil {
		return nil, err
	}
	config := credentials.NodeConfig(cell, func(peer pki.Node) error {
		if peer.Kind != m.Identity(cell).Kind {
			return fmt.Errorf("%s answers in its place", peer.ID)
		}
		return nil
	})
	config.ServerName = s.authority.Trust().Pass()
	ctx, cancel := context.WithTimeout(ctx, greetingTime)
	defer cancel()
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", s.layout.WardenAddress(m))
	if err != nil {
		return nil, err
	}
	return conn.(*tls.Conn), nil
}

// Answers reports whether a machine's warden has.
func (s *Survey) Answers(machine string) bool { return s.answers[machine] != nil }

// IsEmpty reports whether no warden has answered.
func (s *Survey) IsEmpty() bool { return len(s.answers) == 0 }

// committed returns the latest layout that any warden knows a cell to have, or nil. Those from before a recovery do not count.
func (s *Survey) committed(cell string) (latest *wire.CellLayout) {
	key := pki.AuthorityKey(s.authority.Trust().Ever())
	var recoveredAt uint64
	for _, answer := range s.answers {
		if at := answer.Cells[cell].RecoveredAt; at != nil {
			recoveredAt = max(recoveredAt, *at)
		}
	}
	for _, answer := range s.answers {
		state := answer.Cells[cell]
		l := state.Committed
		isLater := l.GetSerial() > latest.GetSerial() && (state.RecoveredAt == nil || *state.RecoveredAt == recoveredAt)
		if isLater && l.GetCell() == cell && !slices.Contains(l.Nodes, nil) && key.Verify(l.Signed(), l.Signature) {
			latest = l
		}
	}
	return latest
}

func (s *Survey) hasCommitted(l *cluster.Layout, c *cluster.Cell) bool {
	committed := s.committed(c.Name)
	return committed != nil && bytes.Equal(l.Of(c).Hash(), committed.Hash())
}

// view returns nil unless a warden hears the cell's leader.
func (s *Survey) view(cell string) (latest *wire.View) {
	for _, answer := range s.answers {
		view := answer.Cells[cell].View
		if view != nil && view.Supersedes(latest) {
			latest = view
		}
	}
	return latest
}

// Health returns that of a cell's nodes, or nil if it has no leader.
func (s *Survey) Health(c *cluster.Cell) Health {
	view := s.view(c.Name)
	if view == nil {
		return nil
	}
	health := Health{}
	for _, m := range view.Members {
		n := c.Node(m.GetId())
		switch {
		case n == nil:
		case !layout.IsPresent(m, n.Moves):
			if s.Answers(n.Machine) {
				health[m.Id] = Starting
			}
		case m.Ready():
			health[m.Id] = Ready
		default:
			health[m.Id] = CatchingUp
		}
	}
	return health
}

// isSilent reports whether a majority of a cell's monitors have not heard a machine's warden for a time.
func (s *Survey) isSilent(c *cluster.Cell, machine string, atLeast time.Duration) bool {
	silences := map[string][]*wire.Silence{}
	for _, answer := range s.answers {
		if answer.Cells[c.Name].View != nil {
			maps.Copy(silences, answer.Cells[c.Name].Silences)
		}
	}
	monitors := c.Describe().Monitors
	agreeing := 0
	for _, monitor := range monitors {
		if slices.ContainsFunc(silences[monitor], func(silence *wire.Silence) bool {
			return silence.GetMachine() == machine && silence.Millis >= uint64(atLeast.Milliseconds())
		}) {
			agreeing++
		}
	}
	return agreeing > len(monitors)/2
}

// isFit reports whether a machine could run more of a cell's nodes: its warden hears the leader and has the rules, and its disk has room.
func (s *Survey) isFit(cell, machine string) bool {
	if !s.Answers(machine) || s.CheckRelease(cell, machine) != nil {
		return false
	}
	view := s.answers[machine].Cells[cell].View
	return view != nil && !slices.ContainsFunc(view.Members, func(m *wire.Member) bool {
		return m.GetProcess().GetMachine() == machine && m.Process.ShortOfSpace
	})
}
