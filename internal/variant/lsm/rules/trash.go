package rules

import (
	"bytes"
	"cmp"
	"math"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

func (r *request) spanMillis() uint64 { return cmp.Or(r.Settings().SpanMillis, meta.SpanMillis) }

// trashDeadline returns the deadline of a record that is put now (§20).
func (r *request) trashDeadline() uint64 {
	span := r.spanMillis()
	return (r.LeaseTime/span + 1 + meta.PeriodSpans) * span
}

// byCaller returns the front of a record that the caller puts.
func (r *request) byCaller(kind meta.TrashKind, account uint64) layout.Trashed {
	return layout.Trashed{Kind: kind, Account: account, UID: r.Caller.UID, Time: r.Now, Caller: r.Caller.Name}
}

func (r *request) putTrash(record layout.Trashed, node *layout.Node, at layout.Place) {
	r.Insert(layout.TrashKey(r.trashDeadline(), at, node.Version), record.Encode(node))
	r.countTrash(record, node, +1)
}

// countTrash moves the gauges for a record that is put, or with -1 dropped.
func (r *request) countTrash(record layout.Trashed, node *layout.Node, sign int64) {
	room := uint64(meta.RoomUnit)
	switch {
	case record.Kind == meta.Destroyed:
		room = node.Footprint()
	case node.Type == meta.TypeSymlink:
		room += node.Size
	}
	r.Raise(layout.Used(record.UID), sign*int64(room))
	r.Raise(recordsGauge, sign)
	if len(node.Locator) != 0 && (record.Kind == meta.Destroyed || record.Kind == meta.Overwritten) {
		r.Raise(layout.Gauge{Kind: meta.GaugeTrashBytes, Number: record.Account}, sign*int64(node.Size))
		r.Raise(layout.Gauge{Kind: meta.GaugeTrashBytes}, sign*int64(node.Size))
	}
}

// resize is setSize, and keeps in the trash whatever contents that overwrites.
func (r *request) resize(file *inode) {
	old := file.Node
	r.setSize(&file.Node)
	isSame := file.Size == old.Size && bytes.Equal(file.Digest, old.Digest) && bytes.Equal(file.Locator, old.Locator)
	if isSame || !r.isWorthKeeping(&old, file.handle) {
		return
	}
	file.Overwritten = r.trashDeadline()
	record := r.byCaller(meta.Overwritten, r.accountOf(file))
	r.putTrash(record, &old, file.plain())
	r.needRoom(r.Caller.UID, record.Account)
}

// isWorthKeeping reports whether a change of a file's contents overwrites it, and does not just fill a new file (§20).
func (r *request) isWorthKeeping(old *layout.Node, handle meta.Access) bool {
	hadContents := len(old.Digest) != 0 || len(old.Locator) != 0
	byItsMaker := handle&layout.Creating != 0 || r.has(meta.Created) && r.owns(old.Access)
	return hadContents || old.Overwritten != 0 || !byItsMaker
}

func (r *request) trashPosition() layout.Key { return layout.TrashKey(r.Cursor, r.hint(), r.Start) }

func (r *request) dropTrash() {
	key := r.trashPosition()
	value := r.Get(key)
	r.refuse(meta.NotFound, value == nil)
	if r.refused() {
		return
	}
	r.dropRecord(key, value)
	_, node := layout.ParseTrashed(value)
	r.recordOrder(topic{number: node.Inode})
}

// dropRecord drops a trash record, and returns how many large xattrs go with it.
func (r *request) dropRecord(key layout.Key, value []byte) (xattrs int) {
	record, node := layout.ParseTrashed(value)
	r.Drop(key)
	r.countTrash(record, &node, -1)
	if record.Kind != meta.Destroyed {
		return 0
	}
	r.weighXattrs(&node)
	r.deleteXattrs(&node)
	return int(node.LargeXattrs)
}

var (
	recordsGauge = layout.Gauge{Kind: meta.GaugeRecords}
	sweptGauge   = layout.Gauge{Kind: meta.GaugeSwept}
)

// lapsedTrash has an allowance that follows what was put in the trash since the last purge (§13).
func (p *purge) lapsedTrash() {
	added := p.Gauge(recordsGauge) - p.Gauge(sweptGauge) + p.unseenTrash
	p.dropLapsed(meta.PurgeWork + 2*int(min(max(added, 0), meta.PurgeFollows)))
	p.Put(sweptGauge.Key(), layout.EncodeGauge(p.Gauge(recordsGauge)))
}

func (p *purge) dropLapsed(allowance int) {
	period := meta.PeriodSpans * p.spanMillis()
	front := p.TrashFront()
	end := layout.TrashFrom(p.LeaseTime - period + 1)
	if p.LeaseTime < period || front.Compare(end) >= 0 {
		return
	}
	lapsed := p.ScanBelow(front, &end, allowance+1)
	for spent := 0; lapsed.Valid(); lapsed.Next() {
		spent += 1 + p.dropRecord(lapsed.Key, lapsed.Value)
		p.Raise(layout.Gauge{Kind: meta.GaugeLapsed}, 1)
		p.isBehind = spent >= meta.PurgeWork
		if spent >= allowance {
			break
		}
	}
	p.settle()
	p.AdvanceTrashFront(lapsed.Key)
}

func (r *request) listTrash() {
	var deadline uint64
	var deadlines, listed int
	for records := r.scanTrash(r.trashPosition()); records.Valid(); {
		if deadlines == 0 || records.Key.Minor != deadline {
			deadline = records.Key.Minor
			deadlines++
		}
		at := layout.TrashPlace(records.Key)
		switch {
		case deadlines > meta.TrashDeadlines:
			r.replyMore()
			r.replyNumber(cursorTag, deadline)
			return
		case r.At != 0 && (at.Directory != r.At || r.Name != "" && at.Name != r.Name):
			records = r.seekMatches(records.Key)
		case r.isFull(listed):
			r.replyMore()
			return
		default:
			var buffer [layout.MaxKeyBytes]byte
			r.reply = r.reply.Byte(trashTag).Bytes(records.Key.Append(buffer[:0])).Bytes(records.Value)
			listed++
			records.Next()
		}
	}
}

// scanTrash reads little at a time for one directory, since few of the records may be its own.
func (r *request) scanTrash(from layout.Key) txn.Cursor {
	const usualInDirectory = 64
	if r.At == 0 {
		return r.Scan(from, r.pageLimit()+1)
	}
	return r.Scan(from, min(r.pageLimit()+1, usualInDirectory))
}

// seekMatches goes on from a record that does not match: to those of its deadline that do, or if they are past to the next deadline.
func (r *request) seekMatches(after layout.Key) txn.Cursor {
	first := layout.TrashKey(after.Minor, layout.Place{Directory: r.At, Name: r.Name}, 0)
	switch {
	case after.Compare(first) < 0:
		return r.scanTrash(first)
	case after.Minor == math.MaxUint64:
		return txn.Cursor{}
	}
	return r.Scan(layout.TrashFrom(after.Minor+1), 1)
}

func (r *request) trashXattr() {
	large := r.Scan(layout.Xattrs.Named(r.At, r.Name).Successor(), 1)
	r.refuse(meta.NoAttribute, !large.Valid())
	if !r.refused() {
		r.reply = r.reply.Byte(nameTag).String(large.Key.Name())
		r.replyValue(r.Must(layout.XattrValues.Named(r.At, large.Key.Name())))
	}
}
