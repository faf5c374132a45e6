package load

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
)

// dialsAtOnce bounds the TLS handshakes in progress.
const dialsAtOnce = 64

// Dial opens count connections to Ledgerline, dealt to the gateways in turn,
// and returns them with a function that closes them.
func Dial(ctx context.Context, config *client.Config, count int) ([]Conn, func(), error) {
	conns := make([]Conn, count)
	closeAll := func() {
		for _, conn := range conns {
			if conn != nil {
				conn.(clientConn).Close()
			}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(dialsAtOnce)
	for i := range conns {
		group.Go(func() error {
			c, err := client.Dial(ctx, config, client.Options{Gateway: i})
			if err == nil {
				conns[i] = clientConn{c}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		closeAll()
		return nil, nil, err
	}
	return conns, closeAll, nil
}

type clientConn struct{ *client.Client }

func (c clientConn) OpenSession(ctx context.Context, ttl time.Duration) (Session, error) {
	s, err := c.Client.OpenSession(ctx, ttl)
	if err != nil {
		return nil, err
	}
	return s, nil
}
