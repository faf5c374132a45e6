package blob_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/blob"
	jobs "ledgerline/client/archive"
	"ledgerline/meta"
)

// bustle is an archive with writers, restores, backups and collections, all at once.
type bustle struct {
	*archive
	removed, restored atomic.Int64
}

func anyPath() string { return fmt.Sprint("d/f", rand.N(8)) }

// unlessRaced passes over what another writer's step can cause.
func unlessRaced(err error) error {
	if errors.Is(err, meta.NotFound) || errors.Is(err, meta.Exists) || errors.Is(err, meta.VersionMismatch) {
		return nil
	}
	return err
}

func (b *bustle) change(ctx context.Context) error {
	request := meta.Request{Op: []meta.Op{meta.OpCreate, meta.OpCreate, meta.OpUnlink, meta.OpRename, meta.OpLink}[rand.N(5)], Path: anyPath(), ToPath: anyPath()}
	_, err := b.session.Do(ctx, &request)
	if unlessRaced(err) != nil {
		return err
	}
	opened, err := b.session.Do(ctx, &meta.Request{Op: meta.OpOpen, Path: anyPath(), Access: meta.Write})
	if err != nil {
		return unlessRaced(err)
	}
	text := fmt.Sprint(rand.Uint64())
	content, err := b.Put(ctx, &opened.Attr, strings.NewReader(text), int64(len(text)))
	if err == nil {
		_, err = b.session.Do(ctx, &meta.Request{
			Op: meta.OpSetAttr, Handle: opened.Handle, IfVersion: opened.Attr.Version, Set: meta.SetContent, Size: content.Size, Digest: content.Digest, Value: content.Locator,
		})
	}
	_, closeErr := b.session.Do(ctx, &meta.Request{Op: meta.OpClose, Handle: opened.Handle})
	return errors.Join(unlessRaced(err), closeErr)
}

func (b *bustle) Add(uint64)      {}
func (b *bustle) AddBytes(uint64) {}

// Fail allows for a record that expires while it is being restored.
func (b *bustle) Fail(failure error) error {
	if errors.Is(failure, fs.ErrNotExist) {
		return nil
	}
	return unlessRaced(failure)
}

func (b *bustle) restore(ctx context.Context) error {
	how := &jobs.Restoration{Session: b.session, OpenStore: func() (*blob.Store, error) { return b.Store, nil }}
	totals, err := jobs.Undelete(ctx, how, []string{"d", anyPath()}[rand.N(2)], "", b)
	b.restored.Add(int64(totals.Copied))
	return unlessRaced(err)
}

func (b *bustle) collect(ctx context.Context) error {
	b.cell.Skip(rand.N(time.Second))
	got, err := b.CollectWith(ctx, b.client, blob.CollectOptions{Sweep: rand.N(4) == 0})
	if got.FromTrash {
		b.removed.Add(int64(got.Unreferenced))
	}
	return err
}

func (b *bustle) live(ctx context.Context) (files []meta.Attr, err error) {
	reply, err := b.client.Do(ctx, &meta.Request{Op: meta.OpList, Path: "d"})
	if err != nil {
		return nil, err
	}
	for _, file := range reply.Page.All() {
		files = append(files, *file)
	}
	return files, nil
}

func (b *bustle) read(ctx context.Context, files ...meta.Attr) error {
	for _, file := range files {
		fetched, err := b.Fetch(ctx, &file)
		if err != nil {
			return err
		}
		fetched.Close()
	}
	return nil
}

// backUp marks the files as an export does, and reads them back once they may have died, expired and been collected.
func (b *bustle) backUp(ctx context.Context) error {
	mark, err := b.BeginMark(ctx, "backup")
	if err != nil {
		return err
	}
	files, err := b.live(ctx)
	err = errors.Join(err, b.FinishMark(ctx, mark, "digest", func(visit func(string)) error {
		for _, file := range files {
			visit(file.Locator)
		}
		return nil
	}))
	for range 16 { // they skip about two periods
		err = errors.Join(err, b.collect(ctx))
	}
	return errors.Join(err, b.read(ctx, files...), b.ReleaseMark(ctx, mark.ID))
}

// audit reads every live file and every record's contents. One may be gone only if its record can have expired by then.
func (b *bustle) audit(ctx context.Context) error {
	before := must(b.client.Gauges(ctx, 0))
	demand := func(file meta.Attr, until uint64) error {
		err := b.read(ctx, file)
		if err != nil && must(b.client.Gauges(ctx, 0)).LeaseTime < until {
			return err
		}
		return nil
	}
	files, err := b.live(ctx)
	for _, file := range files {
		err = errors.Join(err, demand(file, before.LeaseTime+before.Span))
	}
	return errors.Join(err, b.client.Bulk().EachTrashed(ctx, func(t *meta.Trashed) error { return demand(t.Attr, t.Deadline) }))
}

func TestCollectionsBesideWritersRestoresAndBackupsLoseNothing(t *testing.T) {
	const enough = 300
	ctx := t.Context()
	b := &bustle{archive: newLargeArchive(t, t.TempDir())}
	must(0, b.client.SetTrashPeriod(ctx, 4*time.Second))
	must(b.session.Mkdir(ctx, "d", 0o755))
	group, failed := errgroup.WithContext(ctx)
	for _, step := range []func(context.Context) error{b.change, b.change, b.change, b.restore, b.collect, b.backUp, b.audit} {
		group.Go(func() (err error) {
			for err == nil && failed.Err() == nil && (b.removed.Load() < enough || b.restored.Load() < enough/4) {
				err = step(ctx)
			}
			return err
		})
	}
	must(0, group.Wait())
	must(b.Collect(ctx, b.client, false))
	must(b.CollectWith(ctx, b.client, blob.CollectOptions{Sweep: true}))
	must(0, b.read(ctx, must(b.live(ctx))...))
}
