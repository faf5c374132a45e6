package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ledgerline/internal/lab/naming"
	"ledgerline/internal/lab/report"
	"ledgerline/meta"
)

// Alone measures one client that sends one request at a time: it creates count
// files in a new top-level directory, looking each up and removing it again.
func Alone(ctx context.Context, conn Conn, dir string, count int) (reads, writes report.Percentiles, err error) {
	s, err := conn.OpenSession(ctx, sessionTTL)
	if err != nil {
		return reads, writes, err
	}
	var readWaits, writeWaits report.Waits
	answers := make(chan error)
	do := func(op meta.Op, path string, waits *report.Waits) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return
		}
		sent := time.Now()
		s.Go(&meta.Request{Op: op, Path: path, Mode: naming.DirMode}, func(_ *meta.Reply, err error) {
			waits.Add(time.Since(sent))
			answers <- err
		})
		if err = <-answers; err != nil {
			err = fmt.Errorf("%s %s: %w", op, path, err)
		}
	}
	do(meta.OpMkdir, dir, &writeWaits)
	for i := 0; i < count && err == nil; i++ {
		path := fmt.Sprintf("%s/%x", dir, naming.Hash(uint64(i)))
		do(meta.OpCreate, path, &writeWaits)
		do(meta.OpStat, path, &readWaits)
		do(meta.OpUnlink, path, &writeWaits)
	}
	do(meta.OpRmdir, dir, &writeWaits)
	return readWaits.Percentiles(), writeWaits.Percentiles(), errors.Join(err, s.Close(ctx))
}
