package s3model

import (
	"maps"
	"slices"
)

func (m *machine) createBucket() Answer {
	op := m.op
	b, ok := m.buckets[op.Bucket]
	switch {
	case !ok:
		m.buckets = with(m.buckets, op.Bucket, Bucket{Owner: op.User, Lock: op.Lock, id: m.id})
	case b.Owner != op.User:
		return no(BucketAlreadyExists, "the bucket is another's")
	case b.Lock != op.Lock:
		return no(BucketAlreadyOwnedByYou, "the bucket is not as asked")
	}
	return Answer{}
}

func (m *machine) listBuckets() Answer {
	var a Answer
	for _, name := range slices.Sorted(maps.Keys(m.buckets)) {
		if m.buckets[name].Owner == m.op.User {
			a.Entries = append(a.Entries, Entry{Name: name})
		}
	}
	return a
}

func (m *machine) deleteBucket() Answer {
	op := m.op
	switch {
	case !owns(op.User, m.bucket.Owner):
		return no(AccessDenied, "only its owner deletes a bucket")
	case m.bucket.Vault && op.User != Operator:
		return no(AccessDenied, "only an operator deletes a vault")
	case m.occupied(op.Bucket + "/"):
		return no(BucketNotEmpty, "the bucket has entries")
	}
	for _, u := range m.uploads {
		if u.bucket == op.Bucket && (m.bucket.Vault || u.asked.owner != m.bucket.Owner) {
			return no(BucketNotEmpty, "only its owner's uploads end with a bucket, and none with a vault")
		}
	}
	m.removeTree(op.Bucket + "/")
	m.buckets = without(m.buckets, op.Bucket)
	for id, u := range m.uploads {
		if u.bucket == op.Bucket {
			m.dropUpload(id)
		}
	}
	return Answer{}
}

func (m *machine) lockConfig() Answer {
	op, b := m.op, m.bucket
	switch {
	case op.Kind == GetLockConfig && !b.Lock:
		return no(NoLockConfig, "a plain bucket has no default")
	case op.Kind == GetLockConfig:
		return Answer{Mode: b.Mode, Days: b.Days}
	case !owns(op.User, b.Owner):
		return no(AccessDenied, "only its owner sets a bucket's default")
	case !b.Lock:
		return no(InvalidBucketState, "Object Lock is chosen when a bucket is made")
	case b.Vault && (op.Mode != b.Mode || op.Days != b.Days):
		return no(InvalidBucketState, "a vault's default never changes")
	}
	b.Mode, b.Days = op.Mode, op.Days
	m.buckets = with(m.buckets, op.Bucket, b)
	return Answer{}
}
