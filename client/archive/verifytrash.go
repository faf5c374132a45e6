package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// This file has a repair reach the trash. Undelete refuses contents that are damaged, so they must be mended where they are.

var errTrashNotRepaired = errors.New("what the trash has of it is damaged or missing, and was not repaired")

// repair also tries the blobs of a file's former contents. One that came back from the trash has a new blob, which an earlier copy of the store lacks.
func (v *verifier) repair(ctx context.Context, e *walk.Entry) error {
	failure := v.Store.Repair(ctx, &e.Attr, v.Replica)
	if failure == nil || blob.IsSilence(failure) {
		return failure
	}
	past := newPastReader(ctx, v.bulk)
	name, err := past.resolve(ctx, e.Path(), 0)
	if err != nil {
		return failure
	}
	_ = past.each(ctx, pastOf(name), func(t trashed) error { // without the records the first failure stands
		if failure != nil && hasSameContents(&t.Attr, &e.Attr) && v.Store.RepairAs(ctx, &e.Attr, &t.Attr, v.Replica) == nil {
			failure = nil
		}
		return nil
	})
	return failure
}

// repairTrash only warns of what stays bad, since to remove a bad file is the way to give it up.
func (v *verifier) repairTrash(ctx context.Context) error {
	top, err := v.realTop(ctx)
	if err != nil {
		return v.excuseTrash(err)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce(checksAtOnce))
	var (
		mu    sync.Mutex
		found []Finding
	)
	// tell runs on the caller's goroutine, as Found must.
	tell := func() (err error) {
		mu.Lock()
		defer mu.Unlock()
		for _, f := range found {
			v.now.Repaired++
			err = cmp.Or(err, v.Found(f))
		}
		found = nil
		return err
	}
	err = ListTrash(ctx, v.bulk.Client(), top, time.Time{}, trashObserver{v}, func(e *walk.Entry, t *meta.Trashed) error {
		former := detached(&t.Attr)
		group.Go(func() error {
			isRepaired, err := v.repairRecord(ctx, e, former)
			mu.Lock()
			defer mu.Unlock()
			if isRepaired {
				found = append(found, Finding{Path: e.Path(), Condition: Repaired, Detail: "in the trash"})
			}
			return err
		})
		return cmp.Or(tell(), ctx.Err())
	})
	return cmp.Or(group.Wait(), tell(), v.excuseTrash(err))
}

// realTop is the path under which the trash has the top's records, whatever symlinks led to it.
func (v *verifier) realTop(ctx context.Context) (string, error) {
	if !v.top.IsDir() {
		return v.top.Name, nil
	}
	return v.bulk.Client().PathOf(ctx, v.top.Attr.Inode)
}

// excuseTrash lets a run end whose trash the caller cannot list.
func (v *verifier) excuseTrash(err error) error {
	if !errors.As(err, new(meta.Code)) || client.IsOutage(err) {
		return err
	}
	warn(v.o, fmt.Errorf("not all of the trash was checked: %w", err))
	return nil
}

func (v *verifier) repairRecord(ctx context.Context, e *walk.Entry, former *meta.Attr) (isRepaired bool, err error) {
	if !isBlob(former.Locator) || former.Digest == meta.HiddenDigest {
		return false, nil
	}
	defer v.takeTurn(former)()
	err = v.wait(ctx, leastCharge-int(min(former.Size, leastCharge)))
	if err == nil {
		err = v.Store.Check(ctx, former, func(bytes int) error { return v.wait(ctx, bytes) })
	}
	if !isIntact(err) && !blob.IsSilence(err) && ctx.Err() == nil {
		err = v.Store.Repair(ctx, former, v.Replica)
		isRepaired = err == nil
	}
	if blob.IsSilence(err) {
		return false, e.About(err)
	}
	if !isIntact(err) && ctx.Err() == nil {
		warn(v.o, e.About(fmt.Errorf("%w: %w", errTrashNotRepaired, err)))
	}
	return isRepaired, ctx.Err()
}

// trashObserver counts no record among the files of a run.
type trashObserver struct{ v *verifier }

func (trashObserver) Add(uint64)      {}
func (trashObserver) AddBytes(uint64) {}

func (o trashObserver) Fail(failure error) error { return o.v.excuseTrash(failure) }
