//go:build known

package test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// The slow holder can do two thirds of the rated price in these writes.
func TestALongFloodCostsASlowHolderNoSeat(t *testing.T) { floodSlowHolder(t, 350*time.Microsecond) }

// This one can do a quarter, and is seconds behind before the flood has been slowed.
func TestASuddenFloodCostsASlowHolderNoSeat(t *testing.T) { floodSlowHolder(t, time.Millisecond) }

// floodSlowHolder has twelve users write as fast as they may, while each write takes one holder so much longer.
func floodSlowHolder(t *testing.T, writeTime time.Duration) {
	const (
		rating    = 12_000
		floodTime = time.Minute
	)
	c := startCellOfUsers(t, "--rated-load", fmt.Sprint(rating))
	var users []*cellUser
	for i := range 12 {
		config := c.issue(fmt.Sprint("mallory", i), "--uid", "1000", "--gid", "1000")
		users = append(users, dialAs(t, config, i%3))
	}
	users[0].do(fileRequest("f", 1))
	status, err := c.Await(patientContext(t), cell.Status.Whole)
	setUp(t, err)
	slow := status.With("active")[0]
	_, err = c.Inject(patientContext(t), cell.On(fault.SlowWrites, slow.ID).By(writeTime).Lasting(untilHealed))
	setUp(t, err)

	ctx, stop := context.WithTimeout(context.Background(), floodTime)
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer stop()
	began := time.Now()
	for _, u := range users {
		flooding.Go(func() {
			sendPipelined(ctx, u.Go, 1<<30, 200, func(int) meta.Request {
				return meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetMtimeNow}
			})
		})
	}
	holdsWithin(floodTime, func() bool { return len(c.Account().Ejections) > 0 })
	for _, e := range c.Account().Ejections {
		if e.Node == slow.ID {
			t.Errorf("the slow holder lost its seat after %v, as %s: %s", time.Since(began).Round(time.Second), e.Reason, e.Detail)
		} else {
			t.Errorf("%s was ejected as %s: %s", e.Node, e.Reason, e.Detail)
		}
	}
}

// A deposit gives files short backlinks where a user can add names, or the user made them under the last release.
func TestNamesBesideShortBacklinksCannotFailAnAdministratorsCallsByNumber(t *testing.T) {
	const files, width = 100_000, 64
	c := startCellOfUsers(t, smallCell...)
	mallory := c.user("mallory", 1000)
	dir := mallory.mkdir("d", 0o700)
	setUp(t, sendPipelined(patientContext(t), mallory.Go, files, 2000, func(i int) meta.Request {
		return meta.Request{Op: meta.OpCreate, At: dir, Path: fmt.Sprintf("a%0200d", i)}
	}))
	var inodes []uint64
	for i := range width {
		inodes = append(inodes, c.admin.do(meta.Request{Op: meta.OpCreate, At: dir, Path: fmt.Sprint("az", i), Prefix: 1}).Attr.Inode)
	}
	var asking errgroup.Group
	for _, inode := range inodes {
		asking.Go(func() error {
			_, err := c.admin.try(meta.Request{Op: meta.OpStat, At: inode})
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		t.Errorf("an administrator's Stat by number gave %v", err)
	}
}
