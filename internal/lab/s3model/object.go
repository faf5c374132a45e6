package s3model

import (
	"strconv"
	"strings"
)

// asked begins a new object with the headers and locks of the call.
func (m *machine) asked() (node, Answer) {
	op := m.op
	n := node{object: true, owner: op.User, meta: op.Meta, tags: op.Tags, mode: op.Mode, until: At(op.Until), hold: op.Hold}
	if op.User == Operator {
		// Otherwise the bucket's owner could not read it.
		n.owner = m.bucket.Owner
	}
	switch {
	case op.Mode == NoRetention && !op.Hold:
		return n, Answer{}
	case !m.bucket.Lock || isDir(op.Key):
		return n, no(InvalidRequest, "a lock is asked for where there can be none")
	case op.Hold && op.User != Operator:
		return n, no(AccessDenied, "only an operator writes with a hold")
	}
	return n, m.checkDate(op.Mode, op.Until)
}

func (m *machine) preparePut() Answer {
	n, a := m.asked()
	if a.refused() {
		return a
	}
	n.body, n.etag, n.sha256 = m.op.Body, md5Of(m.op.Body), m.op.SHA256
	m.draft = n
	return damaged(m.op)
}

func (m *machine) prepareCopy() Answer {
	op := m.op
	n, a := m.asked()
	if a.refused() {
		return a
	}
	_, a = m.enter(op.From, false)
	if a.refused() {
		return a
	}
	from, a := m.find(op.From)
	switch {
	case a.refused():
		return a
	case op.FromIfMatch != "" && !from.matches(op.FromIfMatch):
		return no(PreconditionFailed, "the source has another ETag")
	case op.From.path() == op.path() && !op.Replace:
		return no(InvalidRequest, "a copy onto itself changes nothing")
	case isDir(op.Key) && from.body != "":
		return no(InvalidArgument, "contents are copied to a directory")
	}
	n.body, n.etag, n.sha256 = from.body, md5Of(from.body), from.sha256
	if !op.Replace {
		n.meta, n.tags = from.shownMeta(), from.tags
	}
	m.draft = n
	return Answer{}
}

// shownMeta is none while the mount has left other bytes than those that it was written with.
func (n node) shownMeta() string {
	if n.recorded.body != n.body {
		return ""
	}
	return n.meta
}

func (n node) matches(etag string) bool { return n.object && (etag == "*" || etag == n.etag) }

// name is the step that counts in Put, Copy and Complete. The object appears whole and locked, or not at all.
func (m *machine) name() Answer {
	op, path := m.op, m.op.path()
	old := m.nodes[path]
	switch {
	case m.underFile(path):
		return no(InvalidBucketState, "an object has the name of one of the key's directories")
	case !isDir(path) && m.hasDir(path+"/"):
		return no(InvalidBucketState, "a directory has the key's name")
	case op.IfMatch != "" && !old.object:
		return no(NoSuchKey, "If-Match finds no object")
	case op.IfMatch != "" && !old.matches(op.IfMatch):
		return no(PreconditionFailed, "a write's If-Match fails")
	case op.IfNoneMatch != "" && old.object:
		return no(PreconditionFailed, "If-None-Match finds an object")
	case old.object && m.bucket.guards(op.Key):
		if !m.repeats(old) {
			return no(AccessDenied, "a key of a lock bucket is written once")
		}
		m.draft = old
		return m.named()
	case m.locked(old, false):
		return no(AccessDenied, "a locked object is not replaced")
	}
	if a := m.lockDraft(); a.refused() {
		return a
	}
	if !isDir(path) {
		m.draft.id = m.id
	}
	m.draft.recorded = m.draft.contents
	m.set(path, m.draft)
	return m.named()
}

func (m *machine) named() Answer {
	return Answer{ETag: m.draft.etag, Version: m.bucket.versionOf(m.draft)}
}

// repeats says whether an object already is all that the write asks for.
func (m *machine) repeats(old node) bool {
	n := m.draft
	if old.etag != n.etag || old.body != n.body || old.shownMeta() != n.meta || old.tags != n.tags || n.hold && !old.hold || m.settling(old) {
		return false
	}
	if n.mode != NoRetention {
		return old.mode >= n.mode && m.earlier(n.until.Min-1, old.until)
	}
	return m.bucket.Mode == NoRetention || old.mode >= m.bucket.Mode && m.before(old.until)
}

func (m *machine) get() Answer {
	op := m.op
	n, a := m.find(op.Ref)
	first, end, ranged := parseRange(op.Range, len(n.body))
	switch {
	case a.refused():
		return a
	case op.IfMatch != "" && !n.matches(op.IfMatch):
		return no(PreconditionFailed, "a read's If-Match fails")
	case op.IfNoneMatch != "" && n.matches(op.IfNoneMatch):
		return no(NotModified, "the caller has the object")
	case ranged && first >= end:
		return no(InvalidRange, "the range has no byte of the object")
	}
	a = Answer{ETag: n.etag, Version: m.bucket.versionOf(n), Offset: first, Size: len(n.body), Meta: n.shownMeta()}
	if !ranged {
		a.SHA256 = n.sha256
	}
	if op.Kind == Get {
		a.Body = n.body[first:end]
	}
	return a
}

// parseRange gives the bytes that a header selects. As in HTTP, one that is no single range selects them all.
func parseRange(header string, size int) (first, end int, ranged bool) {
	from, to, dash := strings.Cut(header, "-")
	a, badA := strconv.ParseUint(from, 10, 62)
	b, badB := strconv.ParseUint(to, 10, 62)
	switch {
	case from == "" && badB == nil:
		return max(size-int(b), 0), size, true
	case badA == nil && dash && to == "":
		return int(a), size, true
	case badA == nil && badB == nil && a <= b:
		return int(a), min(int(b)+1, size), true
	}
	return 0, size, false
}

func (m *machine) delete() Answer {
	op, path := m.op, m.op.path()
	n, absent := m.find(op.Ref)
	bareDir := isDir(path) && absent.Code == NoSuchKey && m.lasting(path) && !m.occupied(path)
	switch {
	case bareDir && op.IfMatch == "":
		// It shows as a common prefix, and nothing else in S3 could remove it.
		m.removeTree(path)
	case absent.refused():
		return Answer{}
	case op.IfMatch != "" && !n.matches(op.IfMatch):
		return no(PreconditionFailed, "a delete's If-Match fails")
	case m.bucket.guards(op.Key) && op.Version == "":
		return no(AccessDenied, "a delete in a lock bucket names the version")
	case m.locked(n, op.Bypass):
		return no(AccessDenied, "a locked object is not deleted")
	}
	if isDir(path) {
		m.set(path, node{implicit: true})
	} else {
		m.nodes = without(m.nodes, path)
	}
	m.prune(path)
	return Answer{}
}

func (m *machine) deleteBatch() Answer {
	var a Answer
	for _, op := range m.op.deletes() {
		s, _, one := step(m.State, job{}, op, m.setting)
		m.State = s
		a.Codes = append(a.Codes, one.Code)
	}
	return a
}

func (m *machine) tags() Answer {
	n, a := m.find(m.op.Ref)
	switch {
	case a.refused():
		return a
	case m.op.Kind == GetTags:
		return Answer{Tags: n.tags}
	case m.frozen(n):
		return no(AccessDenied, "a lock freezes the tags")
	}
	n.tags = m.op.Tags
	if n.settles != (Span{}) {
		n = m.stamped(n)
	}
	m.set(m.op.path(), n)
	return Answer{}
}
