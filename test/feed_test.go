package test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

// The drill uses only the Go client's bare pipeline, and never the feed. Here the
// writer has plain gRPC, and does its own retrying.
func TestTheFeedShowsEachRetriedGRPCWriteOnce(t *testing.T) {
	r := start(t, setup{})
	r.do(meta.Request{Op: meta.OpMkdir, Path: "watched", Mode: 0o755})
	watcher, err := r.client.Watch(r.patiently(), "watched", 0)
	r.must(err)
	writer := r.plainWriter()

	work, ctx := errgroup.WithContext(t.Context())
	writing, stop := context.WithCancel(ctx)
	defer stop()
	inodes := make(chan uint64, 16)
	work.Go(func() error {
		defer close(inodes)
		return writer.write(ctx, writing.Done(), inodes)
	})
	work.Go(func() error { return followFeed(ctx, watcher, inodes) })

	if *soak {
		r.play(time.Now(), r.RandomFaults(3*time.Minute))
	}
	for _, f := range []cell.Fault{
		cell.Of(cell.Lie, workload.Active),
		cell.Of(cell.Kill, workload.MonitorLeader).Lasting(time.Second),
		cell.On(cell.Kill, "g1").Lasting(time.Second),
		cell.Of(cell.Kill, cell.EveryMachine).Lasting(time.Second),
	} {
		r.awaitWhole()
		r.awaitEffect(r.inject(f))
		r.serve()
	}
	stop()
	r.must(work.Wait())
	t.Logf("%d files in %d attempts", writer.files, writer.attempts)
	if size := r.do(meta.Request{Op: meta.OpStat, Path: "watched"}).Attr.Size; size != writer.files || size == 0 {
		t.Errorf("%d files were made, and %d are there", writer.files, size)
	}
}

// plainWriter makes files that are named by their request IDs, one at a time.
type plainWriter struct {
	gateways        []api.MetadataClient
	session         uint64
	files, attempts uint64
}

func (r *rig) plainWriter() *plainWriter {
	w := new(plainWriter)
	for _, address := range r.config.Cells[0].Gateways {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(r.identity())))
		r.must(err)
		r.Cleanup(func() { conn.Close() })
		w.gateways = append(w.gateways, api.NewMetadataClient(conn))
	}
	w.session = r.do(meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis}).Session
	return w
}

// write sends on the inode of each file that it makes, until it is told to stop.
func (w *plainWriter) write(ctx context.Context, stop <-chan struct{}, inodes chan<- uint64) error {
	for {
		select {
		case <-stop:
			return nil
		case <-time.After(10 * time.Millisecond):
		}
		inode, err := w.create(ctx, w.files+1)
		if err != nil {
			return err
		}
		w.files++
		select {
		case inodes <- inode:
		case <-ctx.Done():
		}
	}
}

// create asks one gateway after another until two have answered, alike.
func (w *plainWriter) create(ctx context.Context, id uint64) (inode uint64, err error) {
	request := &api.CreateRequest{Path: fmt.Sprint("watched/", id), Session: w.session, RequestId: id}
	for end := time.Now().Add(patience); ctx.Err() == nil && time.Now().Before(end); {
		w.attempts++
		attempt, cancel := context.WithTimeout(ctx, lateness)
		attr, err := w.gateways[w.attempts%uint64(len(w.gateways))].Create(attempt, request)
		cancel()
		switch code := api.CodeError(err); {
		case err == nil && inode == 0:
			inode = attr.Inode
		case err == nil && attr.Inode == inode:
			return inode, nil
		case err == nil:
			return 0, fmt.Errorf("request %d made inodes %d and %d", id, inode, attr.Inode)
		case code != nil && !isUnvoted(code):
			return 0, fmt.Errorf("request %d: %w", id, err)
		default:
			time.Sleep(10 * time.Millisecond)
		}
	}
	return 0, fmt.Errorf("request %d was not answered twice", id)
}

func isUnvoted(err error) bool {
	return errors.Is(err, meta.NoMajority) || errors.Is(err, meta.OutcomeUnknown) || errors.Is(err, meta.Overloaded)
}

// followFeed demands one event for each inode, in order.
func followFeed(ctx context.Context, watcher *client.Watcher, inodes <-chan uint64) error {
	files := 0
	for inode := range inodes {
		files++
		waiting, cancel := context.WithTimeout(ctx, patience)
		event, err := watcher.Next(waiting)
		for isUnvoted(err) && waiting.Err() == nil {
			event, err = watcher.Next(waiting)
		}
		cancel()
		if err != nil || event.Inode != inode || event.Path != strconv.Itoa(files) {
			return fmt.Errorf("file %d has inode %d, but the feed gave %+v, %v", files, inode, event, err)
		}
	}
	return nil
}
