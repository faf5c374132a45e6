package main

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"

	"ledgerline/meta"
)

// A lease is a key that lives as long as a lease of etcd. Its fencing token is
// the revision that made the key.
type lease struct {
	meta.Lease
	id  etcd.LeaseID
	key string
}

// open takes a handle, a lease or both, in one transaction.
func (s *session) open(ctx context.Context, r *meta.Request) (*meta.Reply, error) {
	at, err := s.directories.locate(r.At, r.Path)
	if err != nil {
		return nil, err
	}
	reply, l := new(meta.Reply), lease{Lease: meta.Lease{Mode: r.LeaseMode}}
	conditions, steps := []etcd.Cmp{present(at.key())}, []etcd.Op{etcd.OpGet(at.key())}
	if r.Op == meta.OpOpen {
		reply.Handle = s.numbers.Add(1)
		steps = append(steps, etcd.OpPut(handleKey(reply.Handle), "", etcd.WithLease(s.id)))
	}
	if l.Mode != 0 {
		granted, err := s.client.Grant(ctx, (int64(r.TTL)+999)/1000)
		if err != nil {
			return nil, err
		}
		l.id, l.key = granted.ID, at.leaseKeys()+string(rune(l.Mode))+bigEndian(uint64(granted.ID))
		conditions = append(conditions, absent(rivalKeys(at, l.Mode)).WithPrefix())
		steps = append(steps, etcd.OpPut(l.key, "", etcd.WithLease(l.id)))
	}
	result, err := s.client.Txn(ctx).If(conditions...).Then(steps...).Else(steps[0]).Commit()
	if err != nil {
		return nil, err
	}
	e, err := decodeEntry(result.Responses[0].GetResponseRange().Kvs)
	if err != nil {
		return nil, err
	}
	if !result.Succeeded {
		return nil, meta.Conflict
	}
	if l.Mode != 0 {
		l.ID, l.Inode = uint64(result.Header.Revision), e.Inode
		s.leases.Store(l.ID, l)
	}
	reply.Attr, reply.Lease = e.Attr, l.Lease
	return reply, nil
}

// rivalKeys is the start of the keys of the leases that conflict with one of a mode.
func rivalKeys(at place, mode meta.LeaseMode) string {
	if mode == meta.Shared {
		return at.leaseKeys() + string(rune(meta.Exclusive))
	}
	return at.leaseKeys()
}

func (s *session) renew(ctx context.Context, token uint64) (*meta.Reply, error) {
	l, found := s.leases.Load(token)
	if !found {
		return nil, meta.LeaseLost
	}
	_, err := s.client.KeepAliveOnce(ctx, l.(lease).id)
	return &meta.Reply{Lease: l.(lease).Lease}, err
}

func (s *session) release(ctx context.Context, token uint64) error {
	l, found := s.leases.LoadAndDelete(token)
	if !found {
		return meta.LeaseLost
	}
	s.released.Store(l.(lease).key, nil)
	_, err := s.client.Revoke(ctx, l.(lease).id)
	return err
}

func (s *session) close(ctx context.Context, r *meta.Request) error {
	if _, err := s.client.Delete(ctx, handleKey(r.Handle)); err != nil || r.Lease == 0 {
		return err
	}
	if err := s.release(ctx, r.Lease); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		return err
	}
	return nil // the lease had expired
}
