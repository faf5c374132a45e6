package model

import "ledgerline/meta"

// This file has the gauges of §20, and the refusal that reads them.

func (s *state) gauge(kind, number uint64) int64 {
	value, _ := read(s, key(gaugeTable, kind, number), func(d decoder) int64 { return d.int() })
	return value
}

func (s *state) putGauge(kind, number uint64, value int64) {
	if value == 0 {
		s.delete(key(gaugeTable, kind, number))
	} else {
		s.put(key(gaugeTable, kind, number), encoder{}.int(value))
	}
}

func (s *state) raiseGauge(kind, number uint64, rise int64) {
	s.putGauge(kind, number, s.gauge(kind, number)+rise)
}

func (r *request) setGauge() meta.Code {
	r.putGauge(uint64(r.Mode), r.At, int64(r.Size))
	return meta.OK
}

func (n *node) footprint() int64 {
	bytes := meta.RoomUnit*max(n.links, 1) + n.largeBytes
	if n.kind == meta.TypeSymlink {
		bytes += n.size
	}
	return int64(bytes)
}

// countFootprint adds a node's to what its owner has used, or with the sign -1 takes it away.
func (s *state) countFootprint(n *node, sign int64) {
	s.raiseGauge(meta.GaugeUsed, uint64(n.uid), sign*n.footprint())
}

// needRoom is called before a write has moved any gauge.
func (r *request) needRoom(payer uint32, account uint64) {
	room := r.gauge(meta.GaugeRoom, 0)
	userIsOver := room != 0 && r.gauge(meta.GaugeUsed, uint64(payer)) >= room
	r.lacksRoom = !r.isOperator() && (userIsOver || r.trashIsFull(account))
}

func (s *state) trashIsFull(account uint64) bool {
	bytes := uint64(s.gauge(meta.GaugeTrashBytes, account))
	limit := uint64(s.gauge(meta.GaugeTrashLimit, account))
	if limit != 0 {
		return bytes >= limit
	}
	a, _ := s.account(account)
	return a.byteLimit != 0 && bytes/meta.TrashFactor >= a.byteLimit
}

func (r *request) replyGauges(account uint64) {
	if !r.flag(meta.WithDetails) {
		return
	}
	e := r.section(gaugesTag).uint(r.leaseTime)
	e = e.int(r.gauge(meta.GaugeUsed, uint64(r.Caller.UID))).int(r.gauge(meta.GaugeTrashBytes, account))
	for kind := uint64(meta.GaugeTrashBytes); kind <= meta.GaugeRoom; kind++ {
		e = e.int(r.gauge(kind, 0))
	}
	r.reply = e.int(r.gauge(meta.GaugeTrashLimit, account))
}
