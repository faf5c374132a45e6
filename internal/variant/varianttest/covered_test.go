package varianttest

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgerline/meta"
)

// The promise of §21 is tested here as a client would see it, from replies and decisions alone: no reply that a cache lease
// covers changes, until its holder gives it up or its timer is decided. It is checked after every write, decision and purge.
func TestNoReplyThatACacheLeaseCoversChanges(t *testing.T) {
	operations := max(*operationsFlag/len(profiles), 6000)
	if raceDetector {
		operations /= 6
	}
	for seed, p := range profiles {
		if p.keepsRetries {
			continue // It fills quotas, at length, and does nothing else.
		}
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			p.weights = maps.Clone(p.weights)
			maps.Copy(p.weights, map[meta.Op]int{meta.OpCache: 15, meta.OpRenewCache: 30, meta.OpReleaseCache: 5})
			r := newRig(t)
			g := newGenerator(r, rand.New(rand.NewPCG(uint64(*firstSeedFlag+seed), 21)), &p)
			c := &coverChecker{rig: r, deadlines: g.deadlines, held: map[uint64]*heldLease{}}
			r.observe = c.observe
			for done := 0; done < operations; {
				done += len(g.step().calls())
			}
			t.Logf("%d replies were compared, and %d writes had to wait", c.compared, c.blocked)
			if c.compared == 0 || c.blocked == 0 {
				t.Error("that proves nothing")
			}
		})
	}
}

type coverChecker struct {
	*rig
	deadlines         deadlines // as of the last round
	held              map[uint64]*heldLease
	compared, blocked int
}

type heldLease struct {
	name      string
	directory uint64
	covered   map[string]string
}

// observe is given no call at the beginning of a round, after its decisions and its purge.
func (c *coverChecker) observe(call *meta.Call, encoded []byte) {
	if call == nil {
		c.followDecisions()
	} else {
		c.followWrite(call, c.decode(encoded))
	}
	now := map[uint64]map[string]string{}
	for number, h := range c.held {
		if now[h.directory] == nil {
			now[h.directory] = c.covered(h.directory)
		}
		for what, was := range h.covered {
			c.compared++
			is, isCovered := now[h.directory][what]
			if is != was && (isCovered || !strings.HasPrefix(what, untilOf)) {
				c.t.Fatalf("in %v, lease %d covers %q, which was\n%q\nand is\n%q\n%s", c.begun, number, what, was, is, c.begun.describe(len(c.begun.round.Writes)))
			}
		}
		h.covered = now[h.directory]
	}
}

func (c *coverChecker) followDecisions() {
	for _, timer := range c.begun.round.Decisions {
		if c.deadlines[timer.ID] == timer.Deadline {
			delete(c.held, timer.ID)
		}
	}
}

func (c *coverChecker) followWrite(call *meta.Call, reply meta.Reply) {
	if reply.Code == meta.Cached {
		c.blocked++
	}
	if reply.Code != meta.OK {
		return
	}
	given := []uint64{call.Cached}
	if call.Op == meta.OpReleaseCache {
		for number := range slices.Chunk([]byte(call.Value), 8) {
			given = append(given, binary.BigEndian.Uint64(number))
		}
	}
	isNew := call.Op == meta.OpCache || c.held[call.Cached] != nil // and not from a retry record
	maps.DeleteFunc(c.held, func(number uint64, h *heldLease) bool {
		return h.name == call.Caller.Name && slices.Contains(given, number)
	})
	if reply.Cache != nil && isNew && reply.Cache.ID > call.Cached {
		directory := reply.Cache.Directory
		c.held[reply.Cache.ID] = &heldLease{call.Caller.Name, directory.Inode, map[string]string{"attributes of ": coveredPart(directory)}}
	}
}

// untilOf begins the name of the only reply that ceases to be covered as time passes.
const untilOf = "until of "

func coveredPart(attr meta.Attr) string {
	attr.Watched = false
	return fmt.Sprint(attr)
}

func (c *coverChecker) covered(directory uint64) map[string]string {
	replies := map[string]string{"names": ""}
	vault := c.ask(meta.Request{Op: meta.OpUsage, At: directory}).Vault
	add := func(name string, attr meta.Attr) {
		// Once the first end of a deposit has passed, its until follows the clocks.
		firstEnd := attr.Ctime + int64(vault.SettleMillis)*1e6 + int64(vault.PeriodSeconds)*1e9
		if vault.Inode != 0 && attr.Type != meta.TypeDirectory {
			if firstEnd > c.begun.round.WallTime {
				replies[untilOf+name] = fmt.Sprint(attr.RetainUntil)
			}
			attr.RetainUntil = 0
		}
		replies["attributes of "+name] = coveredPart(attr)
		if attr.Xattrs == 0 {
			return
		}
		for _, xattr := range c.ask(meta.Request{Op: meta.OpListXattr, At: directory, Path: name}).Names {
			replies["xattr "+xattr+" of "+name] = c.ask(meta.Request{Op: meta.OpGetXattr, At: directory, Path: name, Name: xattr}).Value
		}
	}
	// Only leases on the whole way keep a directory within reach, and xattrs need a step more.
	if c.ask(meta.Request{Op: meta.OpStat, At: directory, Path: "."}).Code == meta.Loop {
		for _, h := range c.held {
			if h.directory == directory {
				h.covered = nil
			}
		}
		return map[string]string{}
	}
	add("", c.ask(meta.Request{Op: meta.OpStat, At: directory}).Attr)
	for page := (meta.Reply{More: true}); page.More; {
		page = c.ask(meta.Request{Op: meta.OpList, At: directory, Name: page.Page.Last})
		for name, attr := range page.Page.All() {
			replies["names"] += fmt.Sprintln(name, attr.Inode, attr.Type)
			if attr.Type != meta.TypeDirectory && attr.Nlink == 1 && (vault.Inode == 0 || attr.RetainMode != 0) {
				add(name, *attr)
			}
		}
	}
	return replies
}
