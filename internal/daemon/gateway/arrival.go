package gateway

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"ledgerline/api"
	"ledgerline/meta"
)

// If gRPC itself finds fault with a message it ends the call at once, with no code of the
// specification's and without the replies that a pipeline is owed. So the gateway does the refusing.

const (
	// maxMessageBytes leaves room for the envelope of a full frame.
	maxMessageBytes = api.MaxFrameBytes + 16
	// maxArrivalBytes is the most that gRPC takes. It shows no message before it holds
	// all of it, and each of a caller's streams can make it hold one.
	maxArrivalBytes = 2 * maxMessageBytes
)

// arrival is a client's message, or why it is none.
type arrival struct {
	message any
	fault   error
}

func (c parcelCodec) Unmarshal(data mem.BufferSlice, into any) error {
	a, isArrival := into.(*arrival)
	if !isArrival {
		return c.CodecV2.Unmarshal(data, into)
	}
	if data.Len() > maxMessageBytes {
		a.fault = fmt.Errorf("%w: a message holds at most %d bytes", meta.Invalid, api.MaxFrameBytes)
	} else {
		a.fault = c.CodecV2.Unmarshal(data, a.message)
	}
	return nil
}

// receiveWith fills a message by one of gRPC's functions for that.
func receiveWith(receive func(any) error, message any) error {
	a := arrival{message: message}
	err := receive(&a)
	if err == nil && a.fault != nil {
		return api.StatusError(a.fault)
	}
	return err
}

// checkingRegistrar has a service's unary methods use receiveWith. No interceptor comes before their decoding.
type checkingRegistrar struct{ server *grpc.Server }

func (r checkingRegistrar) RegisterService(described *grpc.ServiceDesc, service any) {
	checked := *described
	checked.Methods = slices.Clone(described.Methods)
	for i, method := range described.Methods {
		checked.Methods[i].Handler = func(service any, ctx context.Context, receive func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(service, ctx, func(message any) error { return receiveWith(receive, message) }, intercept)
		}
	}
	r.server.RegisterService(&checked, service)
}
