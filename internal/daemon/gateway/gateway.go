// Package gateway serves the public API around a voter. It learns who a client
// is from its certificate, checks every request, and bounds what each caller
// can make it hold.
//
// Other goroutines than the actor's decode, check and encode: gRPC's, and the
// lanes that serve bare pipelines. The actor only submits checked calls and
// copies replies into outboxes, once a frame and once a burst.
//
// A connection comes in at acceptor.go. Its requests are frames (pipeline.go) or typed
// calls (unary.go), and both reach the voter through core/intake.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	"ledgerline/api"
	"ledgerline/internal/core/intake"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
)

const (
	// The windows are fixed, because gRPC's own estimate costs a ping for each
	// burst and lets a client grow them to 16 MiB. Each of a caller's streams can hold
	// a full window that nobody reads. gRPC widens it for a message that is being read.
	streamWindowBytes     = 64 << 10
	connectionWindowBytes = 2 << 20
	maxHeaderBytes        = 8 << 10
	handshakeTime         = 10 * time.Second
	// quietTime is how long a connection may be silent before it is probed, and
	// probeTime how long it then has to answer.
	quietTime = time.Minute
	probeTime = 20 * time.Second
	// leastPingTime is how often a client may probe in its turn. gRPC's default cuts off whoever does so within five minutes.
	leastPingTime = 500 * time.Millisecond

	// cutOffTicks without a view is longer than an election takes.
	cutOffTicks = node.Second
)

// gateway is the actor. Other goroutines use only post, cutOff, givenNotice, taking, server, awaitsList, unmendedLeap, losslessLeap, lacksRoomForForward, receipts, capacity, openConns, lanes, watchers, handshakeLimiter, directory and the constant id, cellIndex, credentials and vouchJobs.
type gateway struct {
	*intake.Intake
	auditMode auditMode
	id        string
	directory atomic.Pointer[[]string]
	post      func(func())
	now       func() time.Duration
	fail      func(error)
	health    *health.Server
	server    *grpc.Server
	cutOff    atomic.Bool
	// givenNotice says that it will soon end, and taking lasts until it refuses all requests (leave.go).
	givenNotice atomic.Bool
	taking      context.Context
	stopTaking  context.CancelFunc
	// cellIndex is its own cell's among cells.
	cellIndex   int
	credentials *pki.Credentials
	vouchJobs   chan vouchJob
	// awaitsList says that the cell was added, and is not known to have copied the first one's revocations and settings.
	awaitsList atomic.Bool
	// unmendedLeap is as in wire.View. While it is not 0, ownNames are the root's.
	unmendedLeap atomic.Int64
	ownNames     map[string]bool
	// losslessLeap is as in wire.View.
	losslessLeap atomic.Int64
	// lacksRoomForForward says that the root's quota stopped the last try at the mending.
	lacksRoomForForward atomic.Bool
	// undecided are the names that the root keeps for an administrator to decide. Any goroutine may use it.
	undecided atomic.Pointer[[]string]
	// hidden are the top-level entries to which their names do not lead. Any goroutine may use it.
	hidden atomic.Pointer[[]top]
	// hasSettings says that this gateway has copied the settings. It belongs to followFirstCell.
	hasSettings      bool
	receipts         receipts
	capacity         capacity
	openConns        *openConns
	lanes            *lanes
	handshakeLimiter *handshakeLimiter

	ticksSinceView node.Ticks
	serving        bool
	answering      answering
	// stirred are the pipelines that have been given something since the last flush.
	stirred  []*pipeline
	watchers watchers
	holders  cacheHolders
	copier
}

// Setting is where a gateway stands in its cluster.
type Setting struct {
	Credentials *pki.Credentials
	Cell        string
	// Cells are the values of api.CellsHeader.
	Cells []string
	// Directories, unless nil, yields their later values.
	Directories <-chan []string
	// Added says that the cell is younger than the cluster, which may have revoked certificates before.
	Added bool
	// Loop, unless nil, lets the lanes run the actor themselves.
	Loop Loop
	// MostConnections, unless 0, stands in for what the limit on open files allows.
	MostConnections int
}

func (s *Setting) cellIndex() int {
	isOwn := func(cell string) bool { return strings.HasPrefix(cell+" ", s.Cell+" ") }
	return max(slices.IndexFunc(s.Cells, isOwn), 0) // a cluster of one cell need not list it
}

// New returns a gateway's actor, and serves clients until the listener is closed.
// post must run a function as one of the actor's events.
func New(env node.Env, post func(func()), listener net.Listener, setting *Setting) (node.Actor, error) {
	lanes, err := openLanes(setting.Loop, post)
	if err != nil {
		return nil, err
	}
	g := &gateway{Intake: intake.New(env, setting.cellIndex()), id: env.Self().ID, post: post, now: env.Now, fail: env.Fail, health: health.NewServer(), openConns: newOpenConns(), lanes: lanes}
	g.capacity.most = cmp.Or(setting.MostConnections, mostConnections())
	g.taking, g.stopTaking = context.WithCancel(context.Background())
	g.directory.Store(&setting.Cells)
	g.cellIndex = setting.cellIndex()
	g.credentials = setting.Credentials
	g.vouchJobs = make(chan vouchJob, maxVouchJobs)
	g.copier = copier{send: env.Send}
	g.Cells = uint32(len(g.cells()))
	g.showHealth()
	g.handshakeLimiter = newHandshakeLimiter(runtime.GOMAXPROCS(0))
	g.awaitsList.Store(setting.Added)
	config := g.openConns.guard(setting.Credentials.GatewayConfig())
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{api.BareProtocol}, true // gRPC adds its own
	d := &acceptor{
		gateway: g, accounts: map[string]*account{}, addressThrottle: newAddressThrottle(), handshakes: handshakes{turn: make(chan struct{}, 1)},
		pass: setting.Credentials.Trust.Pass(), sisters: g.openConns.guard(setting.Credentials.SisterConfig()),
	}
	d.sisters.NextProtos = []string{listProtocol, rootProtocol, settingsProtocol, topsProtocol}
	config.GetConfigForClient = d.hear
	d.TransportCredentials = credentials.NewTLS(config)
	server := grpc.NewServer(
		grpc.Creds(d),
		grpc.InTapHandle(admitStream), grpc.UnaryInterceptor(serveUnary), grpc.StreamInterceptor(serveStream),
		grpc.ForceServerCodecV2(parcelCodec{api.Codec}),
		grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(0), // TLS has a buffer already
		grpc.MaxRecvMsgSize(maxArrivalBytes), grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(handshakeTime), grpc.KeepaliveParams(keepalive.ServerParameters{Time: quietTime, Timeout: probeTime}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: leastPingTime, PermitWithoutStream: true}),
	)
	api.RegisterMetadataServer(checkingRegistrar{server}, metadataService{gateway: g})
	api.RegisterCellServer(checkingRegistrar{server}, cellService{gateway: g})
	grpc_health_v1.RegisterHealthServer(server, g.health)
	reflection.Register(server)
	g.server = server
	serving, stop := context.WithCancel(context.Background())
	go g.followDirectory(serving, setting.Directories)
	go g.followFirstCell(serving, setting)
	go g.revokePostdated(serving)
	go g.keepVouching(serving)
	go g.keepMending(serving, setting.Cell)
	go g.keepCurrent(serving, setting.Cell, g.hasDecided, g.findUndecided)
	go g.keepCurrent(serving, setting.Cell, g.hasRevealed, g.findHidden)
	go func() {
		err := server.Serve(listener)
		stop()
		if g.taking.Err() != nil {
			return // Leave ends the connections
		}
		server.Stop()
		g.lanes.close()
		if !errors.Is(err, net.ErrClosed) {
			post(func() { env.Fail(fmt.Errorf("serving clients: %w", err)) })
		}
	}()
	return g, nil
}

// Receive implements node.Actor.
func (g *gateway) Receive(from *node.Peer, m *wire.Message) {
	former, _, _ := g.View()
	g.Intake.Receive(from, m)
	g.copier.hear(from, m)
	if n := m.GetNotice(); n != nil {
		g.watchers.hear(from, n, g.now())
	}
	if n := m.GetRecalls(); n != nil {
		g.holders.hear(from, n, g.Ticks())
	}
	if view, history, _ := g.View(); view != nil && view == m.GetView() {
		if err := node.CheckRules(wire.RulesOf(view)); view.Rules != 0 && err != nil {
			g.fail(err) // it has no folder that would have told it
		}
		if view.Term != former.GetTerm() {
			g.holders.recalls.Forget()
		}
		g.ticksSinceView = 0
		g.openConns.expire(time.Unix(0, view.WallTime))
		g.receipts.renew(view, history, g.openConns)
		g.noteLeap(view)
	}
	if refusal := m.GetRefusal(); refusal != nil && refusal.Reason != wire.Refusal_NOT_LEADER {
		g.answering.unheardFor = 0 // no other gateway would fare better
	}
	if history := m.GetHistory(); history != nil {
		g.openConns.revoke(history.Revoked)
		if g.openConns.isRevoked(revocation.Inherited) {
			g.awaitsList.Store(false)
		}
	}
}

// Tick implements node.Actor.
func (g *gateway) Tick() {
	g.Intake.Tick()
	g.answering.tick(g.Traffic(), g.now())
	g.settleInquiries()
	g.watchers.tick(g.now())
	g.holders.tick(g.Ticks())
	g.ticksSinceView++
	g.Queueing = g.capacity.tick()
	cellVotes := g.CellVotes()
	unheard := g.tickUnheard(cellVotes) || g.missesCells()
	g.cutOff.Store(g.ticksSinceView > cutOffTicks || unheard)
	if serving := cellVotes && !unheard && !g.awaitsList.Load(); serving != g.serving {
		g.serving = serving
		g.showHealth()
	}
}

// missesCells reports whether the cell may hold forwards that this gateway's clients could not follow. The leader refuses it then.
func (g *gateway) missesCells() bool {
	view, _, _ := g.View()
	return int(view.GetCells()) > max(len(g.cells()), 1)
}

func (g *gateway) showHealth() {
	state := grpc_health_v1.HealthCheckResponse_NOT_SERVING
	if g.serving {
		state = grpc_health_v1.HealthCheckResponse_SERVING
	}
	g.health.SetServingStatus("", state)
	g.health.SetServingStatus(api.Metadata_ServiceDesc.ServiceName, state)
}

// Flush implements node.Actor. Waking each pipeline only now puts all the
// replies of a burst in one frame.
func (g *gateway) Flush() {
	g.Intake.Flush()
	g.sendStirred()
}

// await runs event in the actor, and waits for the one answer that it or a later event gives.
func await[T any](ctx context.Context, g *gateway, event func(answer func(T))) (T, error) {
	answers := make(chan T, 1)
	g.post(func() { event(func(answer T) { answers <- answer }) })
	select {
	case answer := <-answers:
		return answer, nil
	case <-ctx.Done():
		var none T
		return none, status.FromContextError(ctx.Err()).Err()
	}
}
