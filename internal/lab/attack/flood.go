package attack

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// transport is a way to a gateway.
type transport int

const (
	bare transport = iota
	// stream is gRPC's Pipeline. In typed and status each request is a gRPC call, and the shot is ignored.
	stream
	typed
	status
	// handshakes sends one request on each new connection.
	handshakes
)

const (
	usualDepth = 4096
	frameItems = 256
	// dialsAtOnce are begun in a millisecond. That is as fast as gateways accept them, and leaves this process time for the bystander.
	dialsAtOnce = 16
	// maxConnections keeps many names within the descriptors of one process.
	maxConnections = 6000
)

// answers counts replies by their code.
type answers [256]atomic.Uint64

func (a *answers) byName() map[string]uint64 {
	counts := map[string]uint64{}
	for code := range a {
		if a[code].Load() > 0 {
			counts[meta.Code(code).Error()] = a[code].Load()
		}
	}
	return counts
}

// flood is one user's part in an attack. It goes to every gateway, retries nothing and heeds no refusal.
type flood struct {
	Attack
	user    *user
	tls     *tls.Config
	shot    shot
	streams []*source
	// fired numbers the shots of all the streams.
	fired atomic.Uint64
}

// source is one connection's part in a flood. Session and handle are 0 unless the attack is inSession.
type source struct {
	address         string
	session, handle uint64
}

func newFlood(u *user, a Attack) *flood {
	f := &flood{Attack: a, user: u}
	identity, err := pki.ReadCredentials(u.config.Authority, u.config.Certificate, u.config.Key)
	if err != nil {
		u.err = err
		return nil
	}
	cell := u.config.Cells[0]
	f.tls = identity.ClientConfig(cell.Name)
	u.create(u.home, "f")
	f.shot = a.prepare(u)
	wanted := int(u.trial.Scale * float64(a.connections*len(cell.Gateways)))
	for i := range max(min(wanted, maxConnections/u.trial.Names), len(cell.Gateways)) {
		s := &source{address: cell.Gateways[i%len(cell.Gateways)]}
		if a.inSession {
			s.session = u.openSession()
			s.handle = u.do(meta.Request{Op: meta.OpOpen, Session: s.session, At: u.home, Path: "f", Access: meta.Read | meta.Write}).Handle
		}
		f.streams = append(f.streams, s)
	}
	return f
}

func (f *flood) run(ctx context.Context, counts *answers) {
	var running sync.WaitGroup
	for i, s := range f.streams {
		if i%dialsAtOnce == dialsAtOnce-1 {
			time.Sleep(time.Millisecond)
		}
		running.Go(func() {
			for ctx.Err() == nil {
				f.connect(ctx, s, counts)
			}
		})
	}
	running.Wait()
}

// connect lasts as long as one connection does. An attacker does not care why that ended.
func (f *flood) connect(ctx context.Context, s *source, counts *answers) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	if f.transport == bare || f.transport == handshakes {
		f.overBare(ctx, s, counts)
		return
	}
	conn, err := grpc.NewClient("passthrough:///"+s.address, grpc.WithTransportCredentials(credentials.NewTLS(f.tls)))
	if err != nil {
		return
	}
	defer conn.Close()
	switch f.transport {
	case stream:
		f.overStream(ctx, conn, s, counts)
	case typed:
		f.call(ctx, counts, func() error {
			_, err := api.NewMetadataClient(conn).Stat(ctx, &api.PathRequest{At: f.user.home, Path: "f"})
			return err
		})
	case status:
		f.call(ctx, counts, func() error {
			_, err := api.NewCellClient(conn).Status(ctx, new(emptypb.Empty))
			return err
		})
	}
}

func (f *flood) call(ctx context.Context, counts *answers, call func() error) {
	var callers sync.WaitGroup
	for range max(f.depth/f.user.trial.Names, 1) {
		callers.Go(func() {
			for err := call(); ctx.Err() == nil; err = call() {
				code := meta.OK
				if err != nil && !errors.As(api.CodeError(err), &code) {
					code = meta.OutcomeUnknown
				}
				counts[code].Add(1)
			}
		})
	}
	callers.Wait()
}

func (f *flood) overBare(ctx context.Context, s *source, counts *answers) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", s.address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() {
		_ = raw.(*net.TCPConn).SetLinger(0) // or closed connections would use up this machine's ports
		_ = raw.Close()
	})
	config := f.tls.Clone()
	config.NextProtos = []string{api.BareProtocol, api.Receipt{}.String(), api.OpensMark}
	conn := tls.Client(raw, config)
	frames := api.BareReader{From: conn, MaxBodyBytes: api.MaxReplyFrameBytes}
	send := func(items []byte) error {
		_, err := conn.Write(api.AppendBare(nil, api.KindItems, items))
		return err
	}
	f.pump(ctx, s, counts, send, func() ([]byte, error) {
		kind, body, err := frames.Next()
		if kind != api.KindItems && kind != api.KindCutOff {
			body = nil
		}
		return body, err
	})
}

func (f *flood) overStream(ctx context.Context, conn *grpc.ClientConn, s *source, counts *answers) {
	pipeline, err := api.NewMetadataClient(conn).Pipeline(ctx)
	if err != nil {
		return
	}
	send := func(items []byte) error { return pipeline.Send(&api.Frame{Items: items}) }
	f.pump(ctx, s, counts, send, func() ([]byte, error) {
		frame, err := pipeline.Recv()
		return frame.GetItems(), err
	})
}

// pump keeps the attack's depth of requests unanswered.
func (f *flood) pump(ctx context.Context, s *source, counts *answers, send func(items []byte) error, receive func() ([]byte, error)) {
	var unanswered atomic.Int64
	answered := make(chan struct{}, 1)
	go func() {
		for ctx.Err() == nil {
			room := f.depth - int(unanswered.Load())
			if room <= 0 {
				select {
				case <-answered:
				case <-ctx.Done():
				}
				continue
			}
			items, count := f.frame(s, min(room, max(f.burst, frameItems)))
			unanswered.Add(int64(count))
			err := send(items)
			if err != nil {
				return
			}
			time.Sleep(f.pause)
		}
	}()
	for items, err := receive(); err == nil; items, err = receive() {
		for len(items) > 0 {
			_, reply, rest, ok := api.CutItem(items)
			if !ok || len(reply) == 0 {
				return
			}
			counts[reply[0]].Add(1)
			if f.transport == handshakes {
				return
			}
			unanswered.Add(-1)
			items = rest
		}
		select {
		case answered <- struct{}{}:
		default:
		}
	}
}

// frame packs up to so many shots, or a burst if the attack comes in those.
func (f *flood) frame(s *source, most int) (items []byte, count int) {
	if f.burst > 0 {
		most = min(most, f.burst)
	}
	var encoded []byte
	for ; count < most && len(items) < api.MaxFrameBytes-meta.MaxRequestBytes-32; count++ {
		i := f.fired.Add(1)
		request := f.shot(s, i)
		if f.inSession && request.Session == 0 {
			// Using one slot again and again spares the name's retry records.
			request.Session = s.session
			request.ID = i * meta.RetrySlots
		}
		encoded = request.Append(encoded[:0])
		items = api.AppendItem(items, i, encoded)
	}
	return items, count
}
