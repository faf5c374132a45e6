package attack

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// patience outlasts the retry records with which an earlier attack may have filled the cell.
	patience = 3 * time.Minute
	// buildersPerTrial is how many requests all the users have outstanding while they prepare.
	buildersPerTrial = 256
)

// user builds what an attack needs, in a directory of its own. After its first
// error its methods do nothing, so that an attack can be written as a list of steps.
type user struct {
	ctx    context.Context
	trial  *Trial
	name   string
	config *client.Config
	client *client.Client
	home   uint64
	err    error
}

// persist repeats what fails only because the cell is busy or full.
func persist(ctx context.Context, attempt func() error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := attempt()
		var code meta.Code
		passing := errors.As(err, &code) && (code.Refused() || code == meta.NoSpace || code == meta.OutcomeUnknown)
		if !passing || ctx.Err() != nil || time.Since(began) > patience {
			return err
		}
	}
}

func (u *user) request(through *client.Client, request meta.Request) (*meta.Reply, error) {
	var reply *meta.Reply
	var doubted bool
	err := persist(u.ctx, func() (err error) {
		if request.Session != 0 {
			request.ID++ // or a refusal would be answered from its retry record
		}
		reply, err = through.Do(u.ctx, &request)
		doubted = doubted || errors.Is(err, meta.OutcomeUnknown)
		if doubted && (errors.Is(err, meta.Exists) || errors.Is(err, meta.NotFound)) {
			reply, err = u.leftBy(request)
		}
		return err
	})
	if err != nil {
		return new(meta.Reply), fmt.Errorf("%s of %s: %w", request.Op, u.name, err)
	}
	return reply, nil
}

// leftBy stands in for the reply to a write that took effect at an earlier attempt.
func (u *user) leftBy(request meta.Request) (*meta.Reply, error) {
	if request.Op == meta.OpUnlink {
		return new(meta.Reply), nil
	}
	return u.client.Do(u.ctx, &meta.Request{Op: meta.OpStat, At: request.At, Path: request.Path})
}

func (u *user) doThrough(through *client.Client, request meta.Request) *meta.Reply {
	reply := new(meta.Reply)
	if u.err == nil {
		reply, u.err = u.request(through, request)
	}
	return reply
}

func (u *user) do(request meta.Request) *meta.Reply { return u.doThrough(u.client, request) }

// each makes many requests side by side, and returns the inodes in their replies.
func (u *user) each(count int, request func(i int) meta.Request) []uint64 {
	inodes := make([]uint64, count)
	if u.err != nil {
		return inodes
	}
	group, ctx := errgroup.WithContext(u.ctx)
	group.SetLimit(max(buildersPerTrial/u.trial.Names, 4))
	for i := 0; i < count && ctx.Err() == nil; i++ {
		group.Go(func() error {
			reply, err := u.request(u.client, request(i))
			inodes[i] = reply.Attr.Inode
			return err
		})
	}
	u.err = group.Wait()
	return inodes
}

// share returns this user's part of something large that the attackers build.
func (u *user) share(size int) int { return max(int(u.trial.Scale*float64(size))/u.trial.Names, 2) }

func create(at uint64, path string) meta.Request {
	return meta.Request{Op: meta.OpCreate, At: at, Path: path, Mode: 0o644}
}

func (u *user) create(at uint64, path string) uint64 { return u.do(create(at, path)).Attr.Inode }

func (u *user) mkdir(at uint64, path string) uint64 {
	return u.do(meta.Request{Op: meta.OpMkdir, At: at, Path: path, Mode: 0o755}).Attr.Inode
}

func (u *user) symlink(path, target string) {
	u.do(meta.Request{Op: meta.OpSymlink, At: u.home, Path: path, Value: target})
}

func (u *user) watch(directory uint64) uint64 {
	return u.do(meta.Request{Op: meta.OpWatch, At: directory}).Cursor
}

// nest makes a chain of directories of one name in the user's own, and returns them from the highest down.
func (u *user) nest(levels int, name string) (chain []uint64) {
	at := u.home
	for range levels {
		at = u.mkdir(at, name)
		chain = append(chain, at)
	}
	return chain
}

// openSession returns a session that needs no keepalive.
func (u *user) openSession() uint64 {
	return u.do(meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis}).Session
}
