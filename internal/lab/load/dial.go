package load

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/meta"
)

// dialsAtOnce bounds the TLS handshakes in progress.
const dialsAtOnce = 64

// One session in unansweredOneIn sends that field, as programs without the library do.
const unansweredOneIn = 16

// Dial opens count connections to Ledgerline, dealt to the gateways in turn,
// and returns them with a function that closes them. Among several cells each finds the given
// volumes, so that a load measures no handshakes. The first does so alone, and shows the others the way.
func Dial(ctx context.Context, config *client.Config, count int, volumes ...string) ([]Conn, func(), error) {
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
	scouted := make(chan struct{})
	for i := range conns {
		group.Go(func() error {
			if i == 0 {
				defer close(scouted)
			} else if len(volumes) > 0 {
				<-scouted
			}
			c, err := client.Dial(ctx, config, client.Options{Gateway: i})
			if err != nil {
				return err
			}
			conns[i] = clientConn{c}
			findVolumes(ctx, c, volumes)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		closeAll()
		return nil, nil, err
	}
	return conns, closeAll, nil
}

// findVolumes stops at an error, which the load will meet and count.
func findVolumes(ctx context.Context, c *client.Client, volumes []string) {
	if len(c.Cells()) == 1 {
		return
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, volume := range volumes {
		group.Go(func() error {
			_, err := c.Stat(ctx, volume)
			return err
		})
	}
	_ = group.Wait()
}

type clientConn struct{ *client.Client }

func (c clientConn) OpenSession(ctx context.Context, ttl time.Duration) (Session, error) {
	s, err := c.Client.OpenSession(ctx, ttl)
	if err != nil {
		return nil, err
	}
	if rand.N(unansweredOneIn) == 0 {
		s.SendUnanswered()
	}
	return wholeSession{s}, nil
}

// wholeSession counts as lost once any cell has ended it, since the load does not keep its leases by cell.
type wholeSession struct{ *client.Session }

func (s wholeSession) Lost() <-chan struct{} { return s.LostAnywhere() }

// MakingVolumesIn changes connections from Dial so that a fill through them puts
// all of its volumes in the named cell.
func MakingVolumesIn(ctx context.Context, cell string, conns []Conn) ([]Conn, error) {
	maker, err := conns[0].(clientConn).Client.OpenSession(ctx, time.Minute)
	if err != nil {
		return nil, err
	}
	pinned := make([]Conn, len(conns))
	for i, conn := range conns {
		pinned[i] = pinnedConn{conn, func(r *meta.Request) (*meta.Attr, error) {
			return maker.MakeVolume(ctx, r.Path, r.Mode, cell)
		}}
	}
	return pinned, nil
}

// pinnedConn makes top-level directories in a way of its own.
type pinnedConn struct {
	Conn
	makeVolume func(*meta.Request) (*meta.Attr, error)
}

func (c pinnedConn) Go(request *meta.Request, done func(*meta.Reply, error)) {
	if request.Op != meta.OpMkdir || request.At != 0 {
		c.Conn.Go(request, done)
		return
	}
	go func() {
		if attr, err := c.makeVolume(request); err != nil {
			done(nil, err)
		} else {
			done(&meta.Reply{Attr: *attr}, nil)
		}
	}()
}
