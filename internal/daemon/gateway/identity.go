package gateway

import (
	"context"
	"crypto/x509"
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"ledgerline/api"
	"ledgerline/internal/core/intake"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// identity is who is at the other end of a connection.
type identity struct {
	credentials.TLSInfo
	gateway *gateway
	admin   bool
	conn    *intake.Conn
	account *account
	socket  *socket
	reserve reserve
	// connected ends with the connection.
	connected  context.Context
	disconnect context.CancelFunc
	// barred is set once the certificate is revoked or has expired.
	barred atomic.Bool
	// serial and nameKey are what an entry would revoke it by. They belong to the open connections' lock.
	serial, nameKey string
	// left is set once it is no longer among the open connections.
	left atomic.Bool
	// shown is the client's receipt, until that is known to be honoured (receipts.go).
	shown       atomic.Pointer[api.Receipt]
	isForgotten atomic.Bool
	staged      staged

	// These belong to the actor.
	wasServed bool
	// standing is that of shown, as of the view judgedBy.
	standing standing
	judgedBy *wire.View
}

func newIdentity(g *gateway, caller meta.Caller, secured credentials.TLSInfo, a *account) *identity {
	who := &identity{TLSInfo: secured, gateway: g, admin: caller.Admin, account: a}
	who.connected, who.disconnect = context.WithCancel(context.Background())
	who.conn = g.Connect(caller, a.Account, who)
	return who
}

// identityOf works for every stream, because only the acceptor lets connections in.
func identityOf(ctx context.Context) *identity {
	p, _ := peer.FromContext(ctx)
	return p.AuthInfo.(*identity)
}

// hasCompany reports whether it is a user, and another name is at work in the cell.
func (who *identity) hasCompany() bool {
	return !who.admin && who.gateway.HasCompany(who.account.Account)
}

func (who *identity) certificate() *x509.Certificate { return who.State.PeerCertificates[0] }

// IsBarred implements voter.Caller. Requests can outlast their connection, which is then swept no more.
func (who *identity) IsBarred() bool {
	return who.barred.Load() || who.left.Load() && who.gateway.openConns.bars(who.certificate())
}

// MayBeServed implements intake.Client. It refuses a request until the gateway knows who is barred.
// The voter would hold it, and send it on at the very moment that the gateway found out.
func (who *identity) MayBeServed(r voter.Request) bool {
	g := who.gateway
	view, history, _ := g.View()
	if !g.knowsWhoIsBarred() || who.barred.Load() || g.missesCells() || g.receipts.mayHaveForgotten(who, view, history) || g.mayMeetLostForward(who, r) {
		return false
	}
	who.wasServed = true
	return true
}

// HasLeft implements intake.Client.
func (who *identity) HasLeft() bool { return who.connected.Err() != nil }

// ChargeRefusal implements intake.Client.
func (who *identity) ChargeRefusal() { who.spendIdle(1) }

func needAdmin(ctx context.Context, to string) error {
	if who := identityOf(ctx); !who.admin || who.barred.Load() {
		return api.StatusError(fmt.Errorf("%w: only an administrator can %s", meta.NotPermitted, to))
	}
	return nil
}
