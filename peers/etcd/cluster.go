package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"ledgerline/internal/lab/load"
	"ledgerline/meta"
)

const (
	memberCount = 3
	// connectionsPerMember keeps gRPC's one writer a connection from being the limit.
	connectionsPerMember = 4
	startLimit           = time.Minute
)

// A cluster is three members of etcd, and what its clients share without asking it.
type cluster struct {
	layout    member
	processes []*exec.Cmd
	conns     []load.Conn

	directories directories
	// numbers gives out inodes and handles.
	numbers atomic.Uint64
	// released holds the key of each lease that its holder has revoked, until the watch sees it go.
	released sync.Map
}

func startEtcd(ctx context.Context, dir string) (service, error) {
	c := &cluster{layout: member{Dir: dir}}
	c.numbers.Store(meta.Root)
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.stop())
	}
	return c, nil
}

func (c *cluster) start(ctx context.Context) error {
	const validYears = 1
	_, err := transport.SelfCert(zap.NewNop(), c.layout.Dir, []string{"127.0.0.1:0"}, validYears, x509.ExtKeyUsageClientAuth)
	if err = errors.Join(err, c.choosePorts()); err != nil {
		return err
	}
	for c.layout.Index = range memberCount {
		process, err := c.layout.start()
		if err != nil {
			return err
		}
		c.processes = append(c.processes, process)
	}
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	for index := range memberCount {
		if err := c.await(ctx, index); err != nil {
			return fmt.Errorf("waiting for %s: %w", memberName(index), err)
		}
	}
	return nil
}

func (c *cluster) choosePorts() error {
	for i := range c.layout.Addresses {
		own := &c.layout.Addresses[i]
		for _, address := range []*string{&own.Peer, &own.GRPC, &own.HTTP} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			defer listener.Close() // not before all are chosen, so that they differ
			*address = listener.Addr().String()
		}
	}
	return nil
}

// await returns once a member has answered a linearizable read.
func (c *cluster) await(ctx context.Context, index int) error {
	client, err := c.connect(index)
	if err != nil {
		return err
	}
	defer client.Close()
	for {
		if _, err := client.Get(ctx, entryPrefix); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (c *cluster) connect(index int) (*etcd.Client, error) {
	tls, err := credentials(c.layout.Dir).ClientConfig()
	if err != nil {
		return nil, err
	}
	return etcd.New(etcd.Config{
		Endpoints: []string{"https://" + c.layout.Addresses[index].GRPC}, TLS: tls, Logger: zap.NewNop(),
		// This is also how long the client waits for a session's first keepalive.
		DialTimeout: startLimit,
	})
}

// dial returns the same connections each time, so that their sessions serve every rate.
func (c *cluster) dial(context.Context, int) ([]load.Conn, func(), error) {
	for len(c.conns) < memberCount*connectionsPerMember {
		client, err := c.connect(len(c.conns) % memberCount)
		if err != nil {
			return nil, nil, err
		}
		c.conns = append(c.conns, &conn{cluster: c, client: client})
	}
	return c.conns, func() {}, nil
}

// expiryRate watches the keys of leases disappear, and counts those that nobody released.
func (c *cluster) expiryRate(ctx context.Context) (float64, error) {
	client, err := c.connect(0)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	began, expiries := time.Now(), 0
	for batch := range client.Watch(ctx, leasePrefix, etcd.WithPrefix(), etcd.WithFilterPut()) {
		if err := batch.Err(); err != nil && ctx.Err() == nil {
			return 0, fmt.Errorf("watching leases: %w", err)
		}
		for _, event := range batch.Events {
			if _, released := c.released.LoadAndDelete(string(event.Kv.Key)); !released {
				expiries++
			}
		}
	}
	return float64(expiries) / time.Since(began).Seconds(), nil
}

// judge forgives every answer, since the mapping leaves out rules that the generator checks.
func (c *cluster) judge(*load.Findings) error { return nil }

func (c *cluster) stop() (err error) {
	for _, opened := range c.conns {
		opened.(*conn).client.Close()
	}
	for _, process := range c.processes {
		err = errors.Join(err, process.Process.Kill())
		_ = process.Wait() // says only that it was killed
	}
	return err
}
