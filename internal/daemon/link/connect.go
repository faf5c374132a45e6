package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/pki"
)

const (
	firstRedial = 10 * time.Millisecond
	lastRedial  = 200 * time.Millisecond
	// dialTimeout is short because the kernel backs off for seconds after a lost
	// SYN, and a fresh attempt finds a healed network sooner.
	dialTimeout     = time.Second
	greetingTimeout = 3 * time.Second
)

func (m *Mesh) keepDialing(ctx context.Context, p *peer) {
	var complaint string
	for delay := firstRedial; ctx.Err() == nil; delay = min(2*delay, lastRedial) {
		c, err := m.dial(ctx, p)
		if err == nil {
			began := time.Now()
			m.serve(c)
			if complaint = ""; time.Since(began) > lastRedial {
				delay = firstRedial
			}
		} else if reason := rootCause(err).Error(); reason != complaint && ctx.Err() == nil {
			complaint = reason
			m.log.Info("cannot link", "peer", p.ID, "error", err)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// rootCause drops the port numbers that make every failure look like a new one.
func rootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

func (m *Mesh) dial(ctx context.Context, p *peer) (c *conn, err error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	raw, err := dialer.DialContext(ctx, "tcp", p.at().HostPort)
	if err != nil {
		return nil, err
	}
	greeting, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	defer context.AfterFunc(greeting, func() { raw.Close() })()
	config := m.configFor(func(found *peer) bool { return found == p })
	config.ServerName = m.self.ID + "." + p.at().Pass
	socket := newSocket(raw)
	secure := tls.Client(socket, config)
	spoken, err := greet(secure)
	if err == nil {
		c, err = m.establish(ctx, socket, secure, spoken, true)
	}
	if err != nil {
		raw.Close()
	}
	return c, err
}

// configFor accepts only the peers that are expected.
func (m *Mesh) configFor(expected func(*peer) bool) *tls.Config {
	config := m.credentials.NodeConfig(m.cell, func(n pki.Node) error {
		if p := m.peer(n.ID); p == nil || p.at().Kind != node.Kind(n.Kind) || !expected(p) {
			return fmt.Errorf("%s %s is not expected here", n.Kind, n.ID)
		}
		return nil
	})
	config.DynamicRecordSizingDisabled = true
	return config
}

// establish makes a secured socket its peer's connection, which lasts until ctx ends.
func (m *Mesh) establish(ctx context.Context, socket *socket, secure *tls.Conn, spoken protocol, placed bool) (*conn, error) {
	if err := socket.finishGreeting(); err != nil {
		return nil, err
	}
	chain := secure.ConnectionState().PeerCertificates
	identity, _, err := identify(chain[0])
	if err != nil {
		return nil, err
	}
	for _, issuer := range chain[1:] {
		identity.Certificate = slices.Concat(identity.Certificate, issuer.Raw)
	}
	identity.Unplaced = !placed
	identity.LastRules = lastRules[spoken.version]
	p := m.peer(identity.ID)
	c := newConn(ctx, m, identity, p.meters, socket, secure, spoken)
	if err := p.adopt(c); err != nil {
		c.close(err)
		return nil, err
	}
	return c, nil
}

// serve returns when the connection has closed.
func (m *Mesh) serve(c *conn) {
	m.log.Info("link up", "peer", c.peer.ID, "incarnation", c.peer.Incarnation, "protocol", c.protocol.version)
	m.wake()
	c.run()
	m.wake()
	m.log.Info("link down", "peer", c.peer.ID, "reason", context.Cause(c.ctx))
}
