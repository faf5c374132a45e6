package gateway

import (
	"crypto/subtle"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/credentials"

	"ledgerline/api"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// acceptor shakes hands with clients, and keeps their accounts.
type acceptor struct {
	credentials.TransportCredentials
	gateway *gateway

	mu              sync.Mutex
	accounts        map[string]*account
	addressThrottle *addressThrottle

	handshakes handshakes
	// pass is what the cluster's own clients give as the server's name.
	pass string
	// sisters is for the gateways of other cells.
	sisters *tls.Config
}

// hear returns once a caller who has said hello may cost the gateway any cryptography.
func (d *acceptor) hear(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	h, address := hello.Conn.(*socket).handshake, hello.Conn.RemoteAddr()
	h.end() // the handshake limiter bounds it meanwhile
	if slices.Contains(hello.SupportedProtos, api.SpareMark) && !d.gateway.capacity.hasRoomToSpare() {
		return nil, errNoRoomToSpare
	}
	h.hasPass = subtle.ConstantTimeCompare([]byte(hello.ServerName), []byte(d.pass)) == 1
	err := d.gateway.handshakeLimiter.await(hostOf(address), h.hasPass, maxHandshakeBytes-h.bytesLeft)
	if err != nil {
		return nil, err
	}
	h.answer()
	h.receipt = receiptIn(hello.SupportedProtos)
	h.opensFiles = slices.Contains(hello.SupportedProtos, api.OpensMark)
	err = d.addressThrottle.await(address)
	if len(hello.SupportedProtos) == 1 && slices.Contains(d.sisters.NextProtos, hello.SupportedProtos[0]) {
		return d.sisters, err
	}
	return nil, err
}

// ServerHandshake implements credentials.TransportCredentials.
func (d *acceptor) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if !d.gateway.capacity.beginHandshake() {
		return nil, nil, errFull
	}
	defer d.gateway.capacity.endHandshake()
	under, err := newSocket(raw)
	if err != nil {
		return nil, nil, err
	}
	under.handshake = d.handshakes.begin(raw)
	conn, info, err := d.TransportCredentials.ServerHandshake(under)
	under.handshake.end()
	receipt, opensFiles := under.handshake.receipt, under.handshake.opensFiles
	under.handshake = nil
	if err != nil {
		return nil, nil, err
	}
	secured := info.(credentials.TLSInfo)
	switch secured.State.NegotiatedProtocol {
	case listProtocol:
		sister, _ := pki.NodeOf(secured.State.PeerCertificates[0]) // the handshake has read it
		go d.gateway.serveList(conn, sister.Cell)
		return nil, nil, credentials.ErrConnDispatched
	case settingsProtocol:
		go d.gateway.serveSettings(conn)
		return nil, nil, credentials.ErrConnDispatched
	case topsProtocol:
		go d.gateway.serveTops(conn)
		return nil, nil, credentials.ErrConnDispatched
	case rootProtocol:
		go d.gateway.serveRoot(conn)
		return nil, nil, credentials.ErrConnDispatched
	case api.BareProtocol:
		if receipt == nil {
			_, _ = conn.Write(api.AppendBare(nil, api.KindFailure, []byte(errNoReceipt.Error()))) // it is hung up on either way
			return nil, nil, errNoReceipt
		}
	}
	caller, err := pki.CallerOf(secured.State.PeerCertificates[0])
	if err != nil {
		return nil, nil, err
	}
	isOldUser := secured.State.NegotiatedProtocol == api.BareProtocol && !opensFiles && !caller.Admin
	if isOldUser && d.gateway.recordsOpens() {
		_, _ = conn.Write(api.AppendBare(nil, api.KindFailure, []byte(errOpensNothing.Error())))
		return nil, nil, errOpensNothing
	}
	a, entered := d.enter(caller)
	if !caller.Admin && d.gateway.HasCompany(a.Account) && !a.handshakes.Allow() {
		d.addressThrottle.slow(raw.RemoteAddr())
	}
	if !entered {
		return nil, nil, fmt.Errorf("%s has too many connections", caller.Name)
	}
	who := newIdentity(d.gateway, caller, secured, a)
	who.show(receipt)
	if err := d.gateway.openConns.admit(who, under); err != nil {
		d.leave(a)
		return nil, nil, err
	}
	if d.gateway.capacity.establish() {
		go d.gateway.askForSpares()
	}
	conn = &countedConn{conn, sync.OnceFunc(func() {
		d.gateway.capacity.end()
		d.leave(a)
		d.gateway.openConns.forget(who)
		who.disconnect()
	})}
	if isOldUser {
		d.gateway.hangUpOnceOpensAreRecorded(who, under)
	}
	if secured.State.NegotiatedProtocol == api.BareProtocol {
		d.gateway.serveBare(conn, under, who)
		return nil, nil, credentials.ErrConnDispatched
	}
	under.account = a
	who.socket = under
	return &framedConn{Conn: conn, account: a}, who, nil
}

func (d *acceptor) enter(caller meta.Caller) (_ *account, entered bool) {
	name, allowed := "user "+caller.Name, userQuota
	if caller.Admin {
		name, allowed = "administrator "+caller.Name, adminQuota
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	a := d.accounts[name]
	if a == nil {
		if a = newAccount(name, allowed); !caller.Admin {
			a.effort = newUserEffort()
			a.reading = newUserEffort()
			a.handshakes = rate.NewLimiter(userHandshakesPerSecond, userHandshakeBurst)
		}
		d.accounts[name] = a
	}
	if a.connections.Load() >= a.quota.connections {
		return a, false
	}
	a.connections.Add(1)
	return a, true
}

func (d *acceptor) leave(a *account) {
	d.mu.Lock()
	defer d.mu.Unlock()
	a.connections.Add(-1)
}

// framedConn charges a unit for each of gRPC's reads, which are two for a frame. By its bytes alone, a tiny frame would be nearly free.
type framedConn struct {
	net.Conn
	account *account
	reads   int
}

func (c *framedConn) Read(p []byte) (int, error) {
	const chargeEvery = 64
	c.reads++
	if c.reads%chargeEvery == 0 {
		c.account.payForReading(chargeEvery * unitBytes)
	}
	return c.Conn.Read(p)
}

type countedConn struct {
	net.Conn
	leave func()
}

func (c *countedConn) Close() error {
	c.leave()
	return c.Conn.Close()
}
