package gateway

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"ledgerline/api"
	"ledgerline/internal/core/intake"
	"ledgerline/meta"
)

// smallMessageBytes is the most that a gRPC message may hold and never be refused.
const smallMessageBytes = 1 << 10

// rpc is a gRPC call's place in its caller's account. A call's context ends
// too early to tell when its memory is free: gRPC may still queue its reply, and its
// goroutines may still run. So each of those holds the place too.
type rpc struct {
	who     *identity
	holders atomic.Int64
	// wrote says that the latest request was a write. It belongs to the handler.
	wrote bool
}

type rpcKey struct{}

func rpcOf(ctx context.Context) *rpc { return ctx.Value(rpcKey{}).(*rpc) }

// opsByMethod has the operation of each method that is named after one.
var opsByMethod = func() map[string]meta.Op {
	ops := map[string]meta.Op{}
	for op := meta.Op(1); op <= meta.LastOp; op++ {
		ops["/"+api.Metadata_ServiceDesc.ServiceName+"/"+op.String()] = op
	}
	return ops
}()

// admitStream counts every gRPC call, before any of its bytes are held.
func admitStream(ctx context.Context, call *tap.Info) (context.Context, error) {
	who := identityOf(ctx)
	a := who.account
	if who.hasCompany() {
		// gRPC holds the connection's lock here, so the wait comes at its next read. The calls that follow wait in the client.
		who.socket.restUntil = who.payForCall()
	}
	r := &rpc{who: who}
	r.holders.Store(1)
	if a.streams.Add(1) > meta.Allowance(opsByMethod[call.FullMethodName], a.quota.streams) {
		r.release()
		return nil, api.StatusError(fmt.Errorf("%w: %s has too many calls open", intake.TooManyCalls, a.name))
	}
	context.AfterFunc(ctx, r.release)
	return context.WithValue(ctx, rpcKey{}, r), nil
}

func (r *rpc) hold() {
	if r.holders.Add(1) == 1 {
		r.who.account.streams.Add(1) // it was cancelled before its handler began
	}
}

func (r *rpc) release() {
	if r.holders.Add(-1) == 0 {
		r.who.account.streams.Add(-1)
	}
}

func serveUnary(ctx context.Context, in any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	r := rpcOf(ctx)
	r.hold()
	defer r.release()
	out, err := handle(ctx, in)
	if err != nil {
		return nil, err
	}
	return r.pack(out.(proto.Message))
}

func serveStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	r := rpcOf(stream.Context())
	r.hold()
	defer r.release()
	return handle(service, countedStream{stream, r})
}

// countedStream sends a message only as fast as the client reads. gRPC would queue 64 KiB of
// them however small, and a handler that went on would hold its next one uncounted.
type countedStream struct {
	grpc.ServerStream
	rpc *rpc
}

func (s countedStream) RecvMsg(message any) error {
	return receiveWith(s.ServerStream.RecvMsg, message)
}

func (s countedStream) SendMsg(message any) error {
	p, err := s.rpc.pack(message.(proto.Message))
	if err == nil {
		err = s.ServerStream.SendMsg(p)
	}
	if err != nil {
		return err
	}
	select {
	case <-p.left:
		return nil
	case <-s.Context().Done():
		return status.FromContextError(s.Context().Err()).Err()
	}
}

// parcel is a message for a client. From its encoding until gRPC frees its bytes,
// it counts among the caller's unread replies. It is the pool of those bytes, so as to hear of that.
type parcel struct {
	rpc     *rpc
	message proto.Message
	size    int
	// left is closed once it is out of the account.
	left chan struct{}
	// settle takes it out of the account. It may be called again.
	settle func()
}

// pack refuses a large message while its caller has too many unread. A
// pipeline's outbox has done that already, reply by reply.
func (r *rpc) pack(message proto.Message) (*parcel, error) {
	p := &parcel{rpc: r, message: message, size: proto.Size(message), left: make(chan struct{})}
	if _, isFrame := message.(*api.Frame); isFrame || p.size <= smallMessageBytes || !r.who.account.overdrawn() {
		return p, nil
	}
	var code error = intake.TooManyCalls
	if r.wrote {
		code = meta.OutcomeUnknown
	}
	return nil, api.StatusError(fmt.Errorf("%w: %s has too many replies unread", code, r.who.account.name))
}

func (p *parcel) encode() (mem.BufferSlice, error) {
	// gRPC returns no smaller buffer to its pool.
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, max(p.size, smallMessageBytes+1)), p.message)
	if p.message = nil; err != nil {
		return nil, err
	}
	r, bytes, left := p.rpc, int64(cap(encoded)), p.left
	r.hold()
	r.who.account.replyBytes.Add(bytes)
	settle := sync.OnceFunc(func() {
		r.who.account.replyBytes.Add(-bytes)
		r.release()
		close(left)
	})
	// gRPC drops a message without freeing it when its connection ends, or its stream is reset as it is queued.
	forget := context.AfterFunc(r.who.connected, settle)
	p.settle = func() {
		forget()
		settle()
	}
	runtime.AddCleanup(&encoded, func(settle func()) { settle() }, p.settle)
	return mem.BufferSlice{mem.NewBuffer(&encoded, p)}, nil
}

// Get implements mem.BufferPool.
func (*parcel) Get(length int) *[]byte { return new(make([]byte, length)) }

// Put implements mem.BufferPool.
func (p *parcel) Put(*[]byte) { p.settle() }

// parcelCodec is api.Codec for a server whose every message is a parcel.
type parcelCodec struct{ encoding.CodecV2 }

func (parcelCodec) Marshal(message any) (mem.BufferSlice, error) { return message.(*parcel).encode() }
