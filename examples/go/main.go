// This example files a deed under a lease, locks it for a minute, and reads the change feed.
//
//	LEDGERLINE_CONFIG=cell/client.toml go run ./examples/go
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

const registry = "/examples/registry"

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	config, err := client.LoadConfig(os.Getenv("LEDGERLINE_CONFIG"))
	if err != nil {
		return fmt.Errorf("set LEDGERLINE_CONFIG as `ledgerline up` printed it: %w", err)
	}
	c, err := client.Dial(ctx, config, client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()

	// A write in a session is retried through failures, and takes effect once.
	session, err := c.OpenSession(ctx, 10*time.Second)
	if err != nil {
		return err
	}
	defer session.Close(ctx)
	if _, err := session.MkdirAll(ctx, registry, 0o755); err != nil {
		return err
	}

	changes, err := c.Watch(ctx, registry, 0)
	if err != nil {
		return err
	}
	defer session.Unwatch(ctx, registry)
	if err := fileDeed(ctx, session); err != nil {
		return err
	}
	event, err := changes.Next(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("the feed says that %s made %s\n", event.Caller, event.Path)
	return nil
}

func fileDeed(ctx context.Context, session *client.Session) error {
	// The client renews the lease until it is released.
	lease, err := session.Acquire(ctx, registry, meta.Exclusive, 5*time.Second)
	if err != nil {
		return err
	}
	defer lease.Release(ctx)

	// With a fence, the write fails unless the lease is still held.
	deed := fmt.Sprintf("%s/deed-%d", registry, lease.ID)
	if _, err := session.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: deed, Mode: 0o644, Lease: lease.ID}); err != nil {
		return err
	}
	if _, err := session.Retain(ctx, deed, meta.Compliance, time.Now().Add(time.Minute)); err != nil {
		return err
	}
	if err := session.Unlink(ctx, deed); !errors.Is(err, meta.Retained) {
		return fmt.Errorf("removing a retained file gave %v", err)
	}
	fmt.Println(deed, "is filed, and cannot be removed for a minute")
	return nil
}
