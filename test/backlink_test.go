package test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

// A gateway finds such a file by listing all the names that share its prefix, and a name has only 32 searches under way.
// A collection asks about its blobs in just this way, 64 at a time, and ends at the first refusal.
func TestShortBacklinksCannotFailAnAdministratorsCallsByNumber(t *testing.T) {
	const files, width = 100_000, 64
	c := startAlone(t)
	config, _ := c.issue("mallory", "1h")
	mallory, admin := c.dial(config), c.dial(c.config)
	create := func(request meta.Request) uint64 {
		reply, err := mallory.Do(c.patiently(), &request)
		c.must(err)
		return reply.Attr.Inode
	}
	dir := create(meta.Request{Op: meta.OpMkdir, Path: "d", Mode: 0o700})
	c.sendMany(mallory, files, func(i int) meta.Request {
		return meta.Request{Op: meta.OpCreate, At: dir, Path: fmt.Sprintf("a%0200d", i)}
	})
	var inodes []uint64
	for i := range width {
		inodes = append(inodes, create(meta.Request{Op: meta.OpCreate, At: dir, Path: fmt.Sprint("az", i), Prefix: 1}))
	}
	var asking errgroup.Group
	for _, inode := range inodes {
		asking.Go(func() error {
			_, err := admin.Do(t.Context(), &meta.Request{Op: meta.OpStat, At: inode})
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		t.Errorf("an administrator's Stat by number gave %v", err)
	}
}
