package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/pki"
)

// A machine that has been replaced under its own name has keys as good as its successor's. Only the
// address tells them apart. So a caller gets a link only if it is the resident: the one that last answered at its
// address. Until anybody has, the caller is believed. That keeps twins out of the way; a majority's safety rests on rejoin.Stints.

const (
	// knockProtocol spares the log of the node that is asked a warning of a failed link.
	knockProtocol = "ledgerline-knock"
	// knockTimeout leaves the caller's greeting the other half of its time.
	knockTimeout = greetingTimeout / 2
	// lateKnockTimeout is for a resident that is too far away for that. Its next call finds the answer.
	lateKnockTimeout = 10 * time.Second
)

// Knock returns the certificate that is shown at an address, or nil if the node or warden does not answer there.
func Knock(ctx context.Context, credentials *pki.Credentials, at Address) *x509.Certificate {
	config := credentials.KnockConfig(at.ID)
	config.NextProtos = []string{knockProtocol}
	config.ServerName = credentials.Certificate.Subject.CommonName + "." + at.Pass
	if at.Kind == node.Warden {
		config.ServerName = credentials.Trust.Pass()
	}
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", at.HostPort)
	if err != nil {
		return nil
	}
	secure := conn.(*tls.Conn)
	defer reset(secure.NetConn())
	return secure.ConnectionState().PeerCertificates[0]
}

// markOf tells twins apart. Under a warden of an earlier release, a node keeps its certificate, which does as
// well as a mark. That warden itself shows another each time, so nothing tells two of them apart.
func markOf(certificate *x509.Certificate, kind node.Kind) string {
	if kind == node.Warden {
		return cmp.Or(pki.MarkOf(certificate), unmarked)
	}
	return cmp.Or(pki.MarkOf(certificate), pki.Serial(certificate))
}

const unmarked = "unmarked"

// checkResidence refuses a caller in whose place another has answered, and reports whether it has answered there itself.
func (m *Mesh) checkResidence(ctx context.Context, certificate *x509.Certificate) (placed bool, err error) {
	n, err := pki.NodeOf(certificate)
	if err != nil {
		return false, err
	}
	p := m.peer(n.ID)
	at := p.at()
	mark := markOf(certificate, at.Kind)
	if at.HostPort == "" || p.lastResident() == mark {
		return true, nil
	}
	answer := make(chan bool, 1)
	m.running.Go(func() { answer <- m.findResident(ctx, p, at) })
	answered := false
	select {
	case answered = <-answer:
	case <-time.After(knockTimeout):
	}
	resident := p.lastResident()
	// A warden of release 0.4.0, which gave its nodes no mark, listens nowhere.
	if resident == mark || resident == "" || mark == unmarked && !answered {
		return resident == mark, nil
	}
	return false, fmt.Errorf("another %s has answered at %s, and this one does not: its machine has been replaced, or was given another's folder", n.ID, at.HostPort)
}

func (m *Mesh) findResident(ctx context.Context, p *peer, at Address) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, lateKnockTimeout)
	defer cancel()
	shown := Knock(ctx, m.credentials, at)
	p.mu.Lock()
	defer p.mu.Unlock()
	if shown != nil && p.address == at {
		p.resident = markOf(shown, at.Kind)
	}
	return shown != nil
}

func (p *peer) lastResident() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.resident
}
