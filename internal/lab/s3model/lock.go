package s3model

// defaultSlack is how much longer than its period a default retention may last. The front end picks the date
// before the cell names the object, and a vault refuses a date that has by then become too early.
const defaultSlack = 60 * Second

func (b Bucket) period() Time { return Time(b.Days) * Day }

// settling says whether a file in a vault has yet to take its retention.
func (m *machine) settling(n node) bool { return n.settles != (Span{}) && m.before(n.settles) }

func (m *machine) inForce(n node, bypass bool) bool {
	bypassed := bypass && m.op.User == Operator && n.mode == Governance
	return n.mode != NoRetention && !bypassed && m.before(n.until)
}

// locked says whether a file may not be removed or replaced.
func (m *machine) locked(n node, bypass bool) bool {
	return n.hold || !m.settling(n) && m.inForce(n, bypass)
}

// frozen says whether a file may not be changed or moved. In a vault that outlasts its retention.
func (m *machine) frozen(n node) bool {
	if m.bucket.Vault {
		return n.id != "" && !m.settling(n)
	}
	return m.locked(n, false)
}

// stamped starts the settling of a file in a vault afresh.
func (m *machine) stamped(n node) node {
	if m.bucket.Vault {
		n.settles = m.now.plus(m.bucket.Settle)
		n.mode, n.until = m.bucket.Mode, n.settles.plus(m.bucket.period())
	}
	return n
}

// fixed ends a file's settling, as a retention or a hold does.
func (m *machine) fixed(n node) node {
	if m.settling(n) {
		n.until = m.now.plus(m.bucket.period())
	}
	n.settles = Span{}
	return n
}

func (m *machine) checkDate(mode Mode, until Time) Answer {
	longest := longestDays * Day
	if m.bucket.Vault {
		longest += m.bucket.period()
	}
	switch {
	case mode == NoRetention:
	case !m.before(At(until)):
		return no(InvalidArgument, "the date is past")
	case m.op.User != Operator && m.before(At(until-longest)):
		return no(AccessDenied, "the date is beyond the longest term")
	}
	return Answer{}
}

func (m *machine) weakens(old node, mode Mode, until Time) bool {
	return m.inForce(old, m.op.Bypass) && (mode < old.mode || m.earlier(until, old.until))
}

// lockDraft gives a new object the default that its first step found, unless it has a retention of its own.
func (m *machine) lockDraft() Answer {
	b, n := m.bucket, &m.draft
	due := node{mode: b.Mode, until: m.now.plus(b.period())}
	switch {
	case n.mode != NoRetention && b.Vault && m.weakens(due, n.mode, n.until.Min):
		return no(AccessDenied, "the retention is less than the vault's")
	case n.mode != NoRetention:
		return m.checkDate(n.mode, n.until.Min)
	case b.Mode != NoRetention && b.guards(m.op.Key):
		n.mode, n.until = due.mode, Span{due.until.Min, due.until.Max + defaultSlack}
	}
	return Answer{}
}

func (m *machine) locks() Answer {
	op := m.op
	if !m.bucket.Lock || isDir(op.Key) {
		return no(InvalidRequest, "there can be no lock here")
	}
	n, a := m.find(op.Ref)
	switch {
	case a.refused():
		return a
	case op.Kind == GetHold:
		return Answer{Hold: n.hold}
	case op.Kind == GetRetention && (n.mode == NoRetention || m.settling(n)):
		return no(NoSuchRetention, "the object has no retention")
	case op.Kind == GetRetention:
		return Answer{Mode: n.mode, Until: n.until}
	case op.Kind == PutHold:
		return m.putHold(n)
	}
	n = m.fixed(n)
	switch {
	case !owns(op.User, n.owner):
		return no(AccessDenied, "only its owner retains an object")
	case m.weakens(n, op.Mode, op.Until):
		return no(AccessDenied, "a retention in force only grows")
	}
	if a := m.checkDate(op.Mode, op.Until); a.refused() {
		return a
	}
	n.mode, n.until = op.Mode, At(op.Until)
	m.set(op.path(), n)
	return Answer{}
}

func (m *machine) putHold(n node) Answer {
	if m.op.User != Operator {
		return no(AccessDenied, "only an operator sets or lifts a hold")
	}
	if m.op.Hold {
		n = m.fixed(n)
	}
	n.hold = m.op.Hold
	m.set(m.op.path(), n)
	return Answer{}
}
