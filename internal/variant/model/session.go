package model

import "ledgerline/meta"

func (r *request) checkSession() meta.Code {
	s := r.session(r.Session)
	switch {
	case !s.isLive():
		return meta.SessionEnded
	case s.name != r.Caller.Name:
		return meta.AccessDenied
	}
	return meta.OK
}

func (s *state) deadlineFor(ttl uint64) uint64 { return s.leaseTime + ttl + meta.GraceMillis }

func (s *state) saveSession(number uint64, record session) {
	s.put(key(sessionTable, number), record.encode())
}

func (r *request) openSession() meta.Code {
	if r.isOutOf(sessions) {
		return meta.NoSpace
	}
	ttl := uint64(r.TTL)
	r.saveSession(r.number, session{name: r.Caller.Name, ttl: ttl, deadline: r.deadlineFor(ttl)})
	r.reply = r.section(sessionTag).uint(r.number)
	return meta.OK
}

func (r *request) keepAlive() meta.Code {
	r.prolongSession(r.deadlineFor(r.session(r.Session).ttl))
	return meta.OK
}

func (r *request) prolongSession(deadline uint64) {
	s := r.session(r.Session)
	s.deadline = max(s.deadline, deadline)
	r.saveSession(r.Session, s)
}

func (r *request) closeSession() meta.Code {
	r.endSession(r.Session)
	return meta.OK
}

func (s *state) endSession(number uint64) {
	record := s.session(number)
	record.ttl = 0
	record.deadline = 0
	s.saveSession(number, record)
}

func (r *request) nonce() meta.Code {
	random := r.random(0)
	r.reply = r.section(valueTag).bytes(string(random[:]))
	return meta.OK
}

func (r *request) revoke() meta.Code {
	var taken []uint64
	for number := range r.members(named(sessionIndex, r.Name)) {
		if r.session(number).isLive() || r.flag(meta.Override) {
			taken = append(taken, number)
		}
	}
	var watchKeys []string
	prefix := named(watchIndex, r.Name)
	for k := range ascend(r.index, prefix, prefix) {
		watchKeys = append(watchKeys, k[len(prefix):])
	}
	for _, number := range taken[:min(len(taken), meta.RevokeBatch)] {
		r.revokeSession(number)
	}
	for _, k := range watchKeys[:min(len(watchKeys), meta.RevokeBatch)] {
		r.endFeed(k)
	}
	if len(taken) > meta.RevokeBatch || len(watchKeys) > meta.RevokeBatch {
		r.reply = r.section(moreTag)
	}
	return meta.OK
}

func (r *request) revokeSession(number uint64) {
	if r.flag(meta.Override) || r.firstMember(key(sessionLeaseIndex, number)) == 0 {
		r.endSession(number)
		return
	}
	s := r.session(number)
	s.ttl = 0
	r.saveSession(number, s)
}
