//go:build known

package test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/drill"
	"ledgerline/meta"
)

// startQuietCell starts a whole cell, and takes the rig's load off it.
func startQuietCell(t *testing.T, s setup) *rig {
	s.load = drill.Load{Files: 50, Sessions: 2, OpsPerS: 20}
	r := start(t, s)
	r.awaitWhole()
	r.abandon()
	return r
}

// tryOnce sends one request, and waits no longer than a client would.
func tryOnce(c *client.Client, request meta.Request) (*meta.Reply, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 6*time.Second)
	defer cancel()
	return c.Do(ctx, &request)
}

// createsWithin creates files until one is confirmed or the time is up. It returns that file's
// name, or else the last error.
func createsWithin(c *client.Client, limit time.Duration) (path string, err error) {
	for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		path = fmt.Sprint("o-", time.Now().UnixNano())
		if _, err = tryOnce(c, meta.Request{Op: meta.OpCreate, Path: path}); err == nil {
			return path, nil
		}
	}
	return "", err
}

// demandService ends the test unless a write is confirmed in time.
func demandService(r *rig, c *client.Client, when string) (path string) {
	r.Helper()
	path, err := createsWithin(c, 40*time.Second)
	if err != nil {
		r.Fatalf("setting up: no write was confirmed %s: %v\n%v", when, err, r.Status())
	}
	return path
}

func gatewayOfMachine(status cell.Status, machine string) cell.Node {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(n cell.Node) bool { return n.Kind == "gateway" && n.Machine == machine })]
}
