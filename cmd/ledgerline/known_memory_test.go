//go:build known

package main

import (
	"fmt"
	"io"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestARecursiveHoldKeepsLittleOfEachDirectory(t *testing.T) {
	const directories, mostBytes = 5000, 100
	cell, c, s := startWithSession(t)
	listInOrder(t)
	must(s.Mkdir(t.Context(), "/a", 0o755))
	for i := range directories {
		mkdir := meta.Request{Op: meta.OpMkdir, Path: fmt.Sprintf("/a/%02d/%02d", i/100, i%100), Mode: 0o755}
		if i%100 == 0 {
			must(s.Mkdir(t.Context(), fmt.Sprintf("/a/%02d", i/100), 0o755))
		}
		cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: mkdir})
	}
	first, last := must(c.Stat(t.Context(), "/a/00/00")).Inode, must(c.Stat(t.Context(), "/a/49/99")).Inode
	live := map[uint64]int{}
	cell.BeforeEach(func(call *meta.Call) {
		if call.Op == meta.OpList && (call.At == first || call.At == last) {
			live[call.At] = liveBytes()
		}
	})
	// This form changes nothing, so the cell's own memory stays as it is.
	must(0, runLine(t, io.Discard, "retain -r --repeat /a"))
	cell.Decide(nil)
	if each := (live[last] - live[first]) / directories; each > mostBytes {
		t.Errorf("it kept %d bytes of each directory", each)
	}
}
