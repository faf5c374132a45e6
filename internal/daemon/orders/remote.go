package orders

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/warden"
	"ledgerline/meta"
)

// A warden answers `deploy` over mutual TLS: one Request and one Answer on each connection, in JSON. lives.go has what it tells other wardens.

// DeployerKind is the kind in the caller's certificate. No deputy may vouch for it, so the caller has the authority's key.
const DeployerKind = "deployer"

const (
	callTime = 10 * time.Second
	// These bound what strangers can cost the warden. A caller that shows the cluster's pass has a ration apart.
	maxCallers          = 256
	handshakesPerSecond = 50
)

// Request may be empty, to ask only for the Answer.
type Request struct {
	Delivery  *Delivery
	Proposals []*wire.CellLayout
}

// Answer is a warden's state once it has carried out a Request.
type Answer struct {
	Error string
	// Layout is the text of the one in its folder, or empty if the folder cannot be read.
	Layout string
	// InUse is that of the one that it goes by, if that is another, as when it has refused the folder.
	InUse  string
	Series pki.Series
	// Edits are its folder's, and Settings those that it goes by. A warden of 0.7.0 has neither.
	Edits    *warden.Edits
	Settings warden.SettingsNote
	Cells    map[string]warden.CellState
	// NewestRules are those of the warden's release. One of 0.7.0 does not say.
	NewestRules meta.Rules
}

// server answers for one warden.
type server struct {
	warden *warden.Warden
	// orders are the last that the warden was given.
	orders atomic.Pointer[Orders]
	// folder is held while a call reads or writes the machine's folder.
	folder                      sync.Mutex
	friends, wardens, strangers *rate.Limiter
}

func newServer(w *warden.Warden, o *Orders) *server {
	s := &server{warden: w, friends: rate.NewLimiter(handshakesPerSecond, handshakesPerSecond), strangers: rate.NewLimiter(1, 1)}
	s.wardens = rate.NewLimiter(handshakesPerSecond, handshakesPerSecond)
	s.orders.Store(o)
	return s
}

func (s *server) address() string {
	o := s.orders.Load()
	return o.Layout.WardenAddress(o.Machine)
}

// run listens where the latest orders say, until ctx ends. The nodes do not need the port, so one that is taken is only waited for.
func (s *server) run(ctx context.Context, warnings io.Writer) {
	warned := ""
	for ; ctx.Err() == nil; time.Sleep(watchEvery) {
		address := s.address()
		if address == "" {
			continue
		}
		listener, err := net.Listen("tcp", cluster.Binding(address))
		if err == nil {
			s.accept(ctx, listener.(*net.TCPListener), address)
		} else if warned != address {
			warned = address
			fmt.Fprintln(warnings, "warning: `deploy` cannot reach this warden yet:", err)
		}
	}
}

func (s *server) accept(ctx context.Context, listener *net.TCPListener, address string) {
	defer listener.Close()
	// A new caller pushes out the oldest, so that idle sockets cannot lock `deploy` out.
	var callers [maxCallers]net.Conn
	for slot := 0; ctx.Err() == nil && s.address() == address; {
		_ = listener.SetDeadline(time.Now().Add(watchEvery)) // Accept meets the same error
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(watchEvery / 50)
			continue
		}
		if callers[slot] != nil {
			callers[slot].Close()
		}
		callers[slot] = conn
		slot = (slot + 1) % maxCallers
		go s.serve(conn)
	}
}

func (s *server) serve(conn net.Conn) {
	secure := tls.Server(conn, &tls.Config{GetConfigForClient: s.configFor})
	defer secure.Close()
	_ = conn.SetDeadline(time.Now().Add(callTime)) // the read meets the same error
	var request Request
	err := json.NewDecoder(secure).Decode(&request)
	if err != nil {
		return
	}
	answer := s.tellOfLives()
	caller, _ := pki.NodeOf(secure.ConnectionState().PeerCertificates[0]) // the handshake has checked it
	if caller.Kind == DeployerKind {
		answer = s.answer(&request)
	}
	_ = json.NewEncoder(secure).Encode(answer) // the caller asks again
}

func (s *server) configFor(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	o := s.orders.Load()
	ration := s.strangers
	switch hello.ServerName {
	case o.Deputy.Trust().Pass():
		ration = s.friends
	case wardensPass(o):
		ration = s.wardens
	}
	if !ration.Allow() {
		return nil, errors.New("too many handshakes")
	}
	cell := o.Layout.Cells[0].Name
	credentials, err := s.warden.Marking(o.Deputy).IssueNode(o.Machine.Identity(cell))
	if err != nil {
		return nil, err
	}
	return credentials.NodeConfig(cell, func(peer pki.Node) error {
		asksOfLives := peer.Kind == string(node.Warden) && strings.HasPrefix(hello.ServerName, wardensMark)
		if peer.Kind != DeployerKind && !asksOfLives {
			return errors.New("only `deploy` may call a warden")
		}
		return nil
	}), nil
}

func (s *server) answer(request *Request) *Answer {
	for _, proposal := range request.Proposals {
		s.warden.Propose(proposal)
	}
	s.folder.Lock()
	defer s.folder.Unlock()
	answer := &Answer{NewestRules: meta.NewestRules}
	present := s.orders.Load()
	if request.Delivery != nil {
		err := request.Delivery.accept(present, s.warden)
		if err != nil {
			answer.Error = err.Error()
		}
	}
	written, err := present.Reread()
	if err == nil {
		answer.Layout = string(written.Layout.Text())
		answer.Series = written.series()
		answer.Edits = &written.Edits
	}
	answer.Settings = s.warden.Settings()
	if inUse := string(present.Layout.Text()); inUse != answer.Layout {
		answer.InUse = inUse
	}
	answer.Cells = s.warden.States()
	return answer
}
