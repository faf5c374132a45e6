// Package audittest has the audit log's oracle: replayed over its inventory, the log must give the tree.
package audittest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/tools/audit"
	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// Churn makes random writes beneath some directories until stop is closed. Its names are few, so they collide, and many writes fail.
func Churn(ctx context.Context, s *client.Session, seed uint64, tops []string, stop <-chan struct{}) (succeeded int) {
	random := rand.New(rand.NewPCG(seed, 22))
	for {
		select {
		case <-stop:
			return succeeded
		default:
		}
		top := tops[random.IntN(len(tops))]
		somewhere := func() string {
			p := top
			for range 1 + random.IntN(3) {
				p = path.Join(p, string(rune('a'+random.IntN(4))))
			}
			return p
		}
		ops := []meta.Op{meta.OpCreate, meta.OpMkdir, meta.OpMkdir, meta.OpSymlink, meta.OpLink, meta.OpUnlink, meta.OpUnlink, meta.OpRmdir, meta.OpRename, meta.OpRename, meta.OpSetAttr, meta.OpSetXattr}
		r := &meta.Request{
			Op: ops[random.IntN(len(ops))], Path: somewhere(), ToPath: somewhere(), Mode: 0o700 | random.Uint32N(0o100), Name: "user.a",
			Set: []meta.Set{meta.SetMode, meta.SetContent, meta.SetMtime}[random.IntN(3)], Mtime: random.Int64(),
			Size: random.Uint64N(100), Digest: meta.Digest{1, byte(random.Uint32())}, Value: "nowhere",
		}
		if r.Op == meta.OpRename && random.IntN(3) == 0 {
			r.Flags = meta.Exchange
		}
		_, err := s.Do(ctx, r)
		if err == nil {
			succeeded++
		}
	}
}

// inode is what the log and the tree must agree on.
type inode struct {
	number, version uint64
	image           page.Image
	target          string
}

// Compare waits for an inventory, and fails unless the replayed log gives the tree outside audit.Top. Nobody else may be writing.
func Compare(ctx context.Context, log *audit.Log) (entries int, err error) {
	replayed, err := replay(ctx, log)
	for errors.Is(err, audit.ErrNoInventory) && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
		replayed, err = replay(ctx, log)
	}
	if err != nil {
		return 0, err
	}
	top, err := walk.Top(ctx, log.Client, "/")
	if err != nil {
		return 0, err
	}
	w := walk.Walker{Bulk: log.Client.Bulk(), Prepare: func(_ context.Context, p *walk.Page) error {
		for _, e := range p.Entries {
			e.Skip = e.Path() == audit.Top
		}
		return nil
	}}
	w.Visit = func(e *walk.Entry) error {
		got, want := replayed[e.Path()], inodeOf(&e.Attr)
		delete(replayed, e.Path())
		entries++
		if got != want && !e.Skip {
			return fmt.Errorf("%s is %+v, and the log gives %+v", e.Path(), want, got)
		}
		return nil
	}
	err = w.Walk(ctx, top)
	if err == nil && len(replayed) > 0 {
		err = fmt.Errorf("the log gives paths that the tree lacks: %.500q", slices.Sorted(maps.Keys(replayed)))
	}
	return entries, err
}

func inodeOf(a *meta.Attr) inode {
	i := inode{number: a.Inode, image: page.Image{Type: a.Type, Mode: a.Mode, UID: a.UID, GID: a.GID, Digest: a.Digest}}
	if a.Type != meta.TypeDirectory {
		i.version, i.image.Size, i.image.Mtime, i.target = a.Version, a.Size, a.Mtime, a.Text
	}
	return i
}

func replay(ctx context.Context, log *audit.Log) (map[string]inode, error) {
	inodes, directories := map[uint64]inode{}, map[uint64]map[string]uint64{}
	err := log.Replay(ctx, func(e *page.Event) {
		if e.Kind == meta.EventOpened || e.Kind > meta.EventClosed || e.Inode == meta.Root {
			return
		}
		i := inodes[e.Inode]
		if e.Image.Type != 0 {
			i.image = page.Image{Type: e.Image.Type, Mode: e.Image.Mode, UID: e.Image.UID, GID: e.Image.GID, Size: e.Image.Size, Mtime: e.Image.Mtime, Digest: e.Image.Digest}
		}
		if e.Op == meta.OpSymlink || e.Kind == page.Listed {
			i.target = e.Text
		}
		i.number, i.version = e.Inode, e.Number
		if i.image.Type == meta.TypeDirectory {
			i.version = 0
		}
		inodes[e.Inode] = i
		if directories[e.Directory] == nil {
			directories[e.Directory] = map[string]uint64{}
		}
		entries, name := directories[e.Directory], path.Base(e.Path)
		switch {
		case e.Directory == meta.Root && meta.IsForwardTarget(i.target):
		case e.Kind == page.Listed || e.Kind == meta.EventCreated || e.Kind == meta.EventMovedTo:
			entries[name] = e.Inode
		case (e.Kind == meta.EventRemoved || e.Kind == meta.EventMovedFrom) && entries[name] == e.Inode:
			delete(entries, name)
		}
	})
	paths := map[string]inode{}
	var descend func(directory uint64, above string)
	descend = func(directory uint64, above string) {
		for name, number := range directories[directory] {
			paths[above+"/"+name] = inodes[number]
			if above+"/"+name != audit.Top && len(above) < meta.MaxPath {
				descend(number, above+"/"+name)
			}
		}
	}
	descend(meta.Root, "")
	return paths, err
}
