// Package objects keeps S3's buckets and objects in the cell's tree. journal/s3-model.md is its contract.
//
// A bucket is a top-level directory, and a key is a path beneath it. The package keeps nothing that matters: each answer
// comes from the cell, and each change is one guarded write, which is decided again if another has come between.
package objects

import (
	"context"
	"errors"
	"sync"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

const (
	patience   = 10 * time.Second
	sessionTTL = time.Minute
	// maxTries bounds how often a request is decided again, because others keep changing its key.
	maxTries = 50
	// atOnce is how many keys of a batch, or files of an upload, are removed at the same time.
	atOnce = 32
)

// User is the holder of one access key, with a connection of her own. Any number of goroutines may use it.
type User struct {
	client *client.Client
	store  *blob.Store
	// longestTerm is the cell's, which no request reads. The cell refuses a longer retention in any case, but only when the object is named.
	longestTerm time.Duration
	// hasRules has the index of each cell that is known to follow rules 9 or later.
	hasRules sync.Map

	mu      sync.Mutex
	session *client.Session
	// buckets has the settings that were last read, by name. Each holds for one version of its directory.
	buckets map[string]*Bucket
}

// Dial connects as the user of a configuration. The store's address is empty unless this machine has its own.
func Dial(ctx context.Context, config *client.Config, storeAddress string, longestTerm time.Duration) (*User, error) {
	c, err := client.Dial(ctx, config, client.Options{Patience: patience})
	if err != nil {
		return nil, err
	}
	u := &User{client: c, longestTerm: longestTerm, buckets: map[string]*Bucket{}}
	err = u.checkRules(ctx, meta.Root)
	if err == nil {
		u.store, err = blob.Open(ctx, c, storeAddress)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return u, nil
}

// checkRules refuses an inode's cell before rules 9, since that may have gateways which take no piece hashes from a front end.
func (u *User) checkRules(ctx context.Context, inode uint64) error {
	_, isKnown := u.hasRules.Load(meta.CellOf(inode))
	if isKnown {
		return nil
	}
	cell, err := u.client.Admin(u.client.CellOf(inode))
	if err != nil {
		return err
	}
	_, err = cell.Do(ctx, &meta.Request{Op: meta.OpAudit}) // a read that older rules lack
	if errors.Is(err, client.ErrOlderRules) {
		return errOlderRules
	}
	if err == nil {
		u.hasRules.Store(meta.CellOf(inode), true)
	}
	return err
}

// Close fails the requests that are under way.
func (u *User) Close() { u.client.Close() }

// IsAdmin reports whether her certificate is an administrator's.
func (u *User) IsAdmin() bool { return u.client.IsAdmin() }

// UID is the number by which answers name her.
func (u *User) UID() uint32 { return u.client.User().UID }

// StoreAddress is where her contents go.
func (u *User) StoreAddress() string { return u.store.Address() }

// Ping succeeds if the store can be reached, and the cell votes on a read such as every request makes.
func (u *User) Ping(ctx context.Context) error {
	_, err := u.read(ctx, &meta.Request{Op: meta.OpStat, Flags: meta.NoLocator})
	if err != nil {
		return err
	}
	return u.store.Reachable(ctx)
}

// read and the writes follow no symlink, which could lead into another bucket.
func (u *User) read(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	request.Flags |= meta.NoSymlinks
	return u.client.Do(ctx, request)
}

func (u *User) write(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	session, err := u.liveSession(ctx)
	if err != nil {
		return nil, err
	}
	request.Flags |= meta.NoSymlinks
	return session.Do(ctx, request)
}

// writeTogether sends some writes without waiting between them. They nearly always run in order, but each must be safe if they do not.
func (u *User) writeTogether(ctx context.Context, requests ...*meta.Request) []client.Outcome {
	session, err := u.liveSession(ctx)
	if err != nil {
		outcomes := make([]client.Outcome, len(requests))
		for i := range outcomes {
			outcomes[i].Err = err
		}
		return outcomes
	}
	for _, request := range requests {
		request.Flags |= meta.NoSymlinks
	}
	return session.Bulk().DoTogether(ctx, requests...)
}

// writeInOrder is writeTogether for a write that makes a name, and others that need it. It returns the latest attributes.
func (u *User) writeInOrder(ctx context.Context, requests ...*meta.Request) (*meta.Attr, error) {
	latest := new(meta.Attr)
	for i, outcome := range u.writeTogether(ctx, requests...) {
		if i > 0 && is(outcome.Err, meta.NotFound) {
			outcome.Reply, outcome.Err = u.write(ctx, requests[i])
		}
		if outcome.Err != nil {
			return nil, outcome.Err
		}
		if outcome.Reply.Attr.Version > latest.Version {
			latest = &outcome.Reply.Attr
		}
	}
	return latest, nil
}

func (u *User) liveSession(ctx context.Context) (*client.Session, error) {
	u.mu.Lock()
	session := u.session
	u.mu.Unlock()
	if session != nil {
		select {
		case <-session.Lost():
		default:
			return session, nil
		}
	}
	opened, err := u.client.OpenSession(ctx, sessionTTL)
	if err != nil {
		return nil, err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.session == session {
		u.session = opened
	} else {
		go opened.Close(ctx)
	}
	return u.session, nil
}
