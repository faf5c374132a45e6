package rules

import (
	"bytes"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/internal/variant/isam/recent"
	"ledgerline/meta"
)

// writer is the part of a request that only the worker has.
type writer struct {
	changes *recent.Rows
	// likely passes from one stage of warming to the next.
	likely timing
	// trashWaits says that the latest purge may have left lapsed records.
	trashWaits bool

	// These belong to the round. globals is saved at its end.
	applying live.Epoch
	seed     [32]byte
	globals  live.Globals
	// arena is only appended to, so what is in it lasts until the round ends.
	arena field.Writer
	batch record.Batch
	audit auditing

	// These belong to the write.
	position uint32
	number   uint64
	session  live.Session
	retry    live.Retry
	draft    draft

	// spare holds a directory that an effect changes in passing.
	spare found
	chain []*directory
	// oldIDs are those of the retry records that the purge is about to delete.
	oldIDs []uint64
	// ownCall is one that the purge makes.
	ownCall meta.Call
}

// draft is what a write would do, beyond the changes to the nodes that it has found.
type draft struct {
	bill bill
	need need
	// footprint is the subject's before the write.
	footprint footprint
	// These say what it does to its subject.
	overwrites, fixes bool
	// doomed is the inode that it destroys, or whose last trash record it drops, or nil.
	doomed         *found
	deliveries     []delivery
	sightings      []sighting
	eventBytes     int
	jobBody        []byte
	addsLargeXattr bool
	// spread is that of the file whose change it announces, as far as it was counted.
	spread int
	// rises may have several for one directory.
	rises    []rise
	pinnings []pinning

	// The effects leave these for the reply.
	newHandle  uint64
	leavesMore bool
	renewed    []byte
}

func (d *draft) reset() {
	*d = draft{deliveries: d.deliveries[:0], sightings: d.sightings[:0], rises: d.rises[:0], pinnings: d.pinnings[:0]}
}

func (w *writer) bytesOf(s string) []byte {
	w.arena.Rest(s)
	return w.arena[len(w.arena)-len(s):]
}

// apply executes a round (§3).
func (r *request) apply(round *variant.Round, p *plan, out *variant.Results) {
	r.rules = round.Rules
	r.now = round.WallTime
	r.leaseTime = round.LeaseTime
	r.seed = round.Seed
	r.arena = r.arena[:0]
	r.out = r.out[:0]
	r.globals = r.live.Globals.Get(struct{}{})
	if r.globals.Base == 0 {
		r.genesis()
	}
	r.leap = r.globals.Leap
	r.beginAuditing()
	if r.gauge(meta.GaugeSwitched, 0) == 0 {
		r.setGauge(meta.GaugeSwitched, 0, max(r.now, 1))
		r.setGauge(meta.GaugeSwitchedAt, 0, int64(r.leaseTime))
	}
	for i := -decisionsAhead; i < 0; i++ {
		r.warmDecisionsAfter(i, round.Decisions)
	}
	for i, timer := range round.Decisions {
		r.warmDecisionsAfter(i, round.Decisions)
		took := r.decide(timer.ID, timer.Deadline)
		if !took {
			out.Void = append(out.Void, i)
		}
	}
	if round.Purge {
		r.begin(&r.ownCall, p.calls[len(round.Writes)])
		r.run(purgeTasks)
	}
	for i := -writesAhead; i < 0; i++ {
		r.warmWritesAfter(i, round.Writes, p.calls)
	}
	for i := 0; i < len(round.Writes) && r.query.Err == nil; i++ {
		r.warmWritesAfter(i, round.Writes, p.calls)
		r.position = uint32(i)
		r.number = r.globals.Base + uint64(i)
		r.begin(&round.Writes[i], p.calls[i])
		r.write()
		out.Ends = append(out.Ends, len(r.out))
	}
	r.putPages()
	r.globals.Base += uint64(len(round.Writes))
	r.live.Globals.Set(struct{}{}, r.globals)

	r.changes.Publish()
	r.gatherChanges()
	// The worker's own buffers are in the processor's cache, and have long since grown.
	out.Replies = append(out.Replies, r.out...)
	out.Changes = append(out.Changes, r.batch...)
}

func (r *request) genesis() {
	root := found{home: field.Directories}
	root.node = node{kind: meta.TypeDirectory, inode: meta.Root, version: 1, ctime: r.now, mtime: r.now, atime: r.now}
	root.mode = sticky | 0o777
	r.save(&root)
	r.live.Accounts.Set(meta.Root, live.Account{Exists: true})
	r.globals = live.Globals{Base: meta.Root + 1, LongestTermSeconds: meta.LongestTermSeconds}
}

func (r *request) gatherChanges() {
	r.batch = r.batch[:0]
	for c := range r.changes.Changes() {
		switch {
		case c.After == nil && c.Before != nil:
			r.batch.Delete(c.Key)
		case c.After != nil && (c.Before == nil || c.Key[0] == field.LargeValues || !bytes.Equal(c.Before, c.After)):
			r.batch.Put(c.Key, c.After)
		}
	}
	r.live.AppendChanges(&r.batch)
}
