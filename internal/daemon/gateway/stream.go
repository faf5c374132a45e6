package gateway

import (
	"context"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"ledgerline/api"
)

// Pipeline implements api.MetadataServer, with a goroutine for each direction.
func (s metadataService) Pipeline(stream api.Metadata_PipelineServer) error {
	if err := stream.SetHeader(metadata.MD{api.CellsHeader: s.cells()}); err != nil {
		return err
	}
	filled := make(chan struct{}, 1)
	p := newPipeline(s.gateway, identityOf(stream.Context()), func() { signal(filled) })
	defer p.outbox.close()
	defer context.AfterFunc(s.taking, func() { p.outbox.finish(status.Error(codes.Unavailable, errLeaving.Error())) })()
	place := rpcOf(stream.Context())
	place.hold()
	go func() {
		defer place.release()
		p.outbox.finish(p.readStream(stream))
	}()
	var frame api.Frame
	for {
		select {
		case <-filled:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
		finished, err := p.outbox.drain(func(items []byte) error {
			frame.Items, frame.CutOff = items, s.sendsClientsAway()
			defer frame.Reset()
			return stream.Send(&frame)
		})
		if finished {
			return err
		}
	}
}

// readStream takes frames until the client has no more, or sends a bad one.
func (p *pipeline) readStream(stream api.Metadata_PipelineServer) error {
	var frame api.Frame
	for p.awaitTurn(stream.Context()) {
		if err := stream.RecvMsg(&frame); err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		if err := p.accept(frame.Items); err != nil {
			return api.StatusError(err)
		}
		frame.Reset()
	}
	return stream.Context().Err()
}
