package s3model

import (
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
)

func (m *machine) createUpload() Answer {
	n, a := m.asked()
	if a.refused() {
		return a
	}
	m.uploads = with(m.uploads, m.id, upload{path: m.op.path(), bucket: m.op.Bucket, asked: n})
	return Answer{Upload: m.id}
}

func (m *machine) useUpload() Answer {
	op := m.op
	u := m.uploads[op.Upload]
	switch {
	case u.path != op.path():
		return no(NoSuchUpload, "the key has no such upload")
	case !owns(op.User, u.asked.owner):
		return no(AccessDenied, "the upload is another's")
	case u.asked.hold && op.Kind == Complete && op.User != Operator:
		return no(AccessDenied, "only an operator completes with a hold")
	}
	switch op.Kind {
	case PutPart:
		return m.putPart()
	case ListParts:
		return m.listParts()
	case Complete:
		return m.prepareComplete(u.asked)
	}
	m.dropUpload(op.Upload)
	return Answer{}
}

func (m *machine) putPart() Answer {
	if a := damaged(m.op); a.refused() {
		return a
	}
	m.parts = with(m.parts, partID{m.op.Upload, m.op.Number}, m.op.Body)
	return Answer{ETag: md5Of(m.op.Body)}
}

func (m *machine) listParts() Answer {
	var a Answer
	for id, body := range m.parts {
		if id.upload == m.op.Upload {
			a.Parts = append(a.Parts, Part{id.number, md5Of(body)})
		}
	}
	slices.SortFunc(a.Parts, func(p, q Part) int { return p.Number - q.Number })
	return a
}

func (m *machine) prepareComplete(n node) Answer {
	parts := m.op.Parts
	var sums []byte
	small := false
	for i, p := range parts {
		body, ok := m.parts[partID{m.op.Upload, p.Number}]
		sum := md5.Sum([]byte(body))
		if !ok || hex.EncodeToString(sum[:]) != p.ETag {
			return no(InvalidPart, "a part is missing, or has another ETag")
		}
		small = small || i < len(parts)-1 && len(body) < m.minPart
		sums = append(sums, sum[:]...)
		n.body += body
	}
	if small {
		return no(EntityTooSmall, "a part before the last is too small")
	}
	n.etag = fmt.Sprint(md5Of(string(sums)), "-", len(parts))
	m.draft = n
	return Answer{}
}

func (s *State) dropUpload(id string) {
	s.uploads = without(s.uploads, id)
	s.parts = maps.Clone(s.parts)
	maps.DeleteFunc(s.parts, func(p partID, _ string) bool { return p.upload == id })
}
