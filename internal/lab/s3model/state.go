package s3model

import (
	"maps"
	"strings"
)

// Access is what users other than the owner may do in a bucket. All that is made in it has the same bits.
type Access int

// The modes of a bucket's directory.
const (
	Private  Access = iota // 0700, as CreateBucket makes it
	Readable               // 0755
	Shared                 // 0777
)

// Bucket is a top-level directory and its settings.
type Bucket struct {
	Owner  User
	Access Access
	Lock   bool   // Object Lock is on, as it always is in a vault
	Mode   Mode   // of the default retention, or of the vault
	Days   int    // likewise
	Exempt string // a prefix whose keys take no default, and can be replaced and deleted as in a plain bucket
	Vault  bool
	Settle Time // a vault's settling time

	id string // tells it from an earlier bucket of its name
}

// World is what a driver sets up before a history begins. Its buckets are empty.
type World struct {
	Buckets map[string]Bucket
	MinPart int // the least size of a part that is not the last: 5 MiB in S3
}

// node is a file or, if its path ends in a slash, a directory.
type node struct {
	object   bool // a file, or a marked directory
	implicit bool // a directory that lasts only while something is in it

	contents
	recorded   contents // as S3 wrote them; the mount may have changed them since
	id         string   // a file's inode, which is its version
	owner      User
	meta, tags string

	mode    Mode
	until   Span
	hold    bool
	settles Span // when a file that the mount put in a vault takes its retention; zero for all others
}

type contents struct{ body, etag, sha256 string }

type upload struct {
	path   string
	asked  node // the owner, headers and locks that CreateUpload gave
	bucket string
}

type partID struct {
	upload string
	number int
}

// State is the whole namespace. It is a value: its maps are replaced, and never changed.
type State struct {
	minPart int
	buckets map[string]Bucket
	nodes   map[string]node // by "bucket/key"; every directory between a node and its bucket is here too
	uploads map[string]upload
	parts   map[partID]string
	past    Time // some answer has shown that this time is over
}

// State is the state in which the world begins.
func (w World) State() State {
	return State{minPart: w.MinPart, buckets: maps.Clone(w.Buckets)}
}

func (s State) equal(t State) bool {
	return s.past == t.past && maps.Equal(s.nodes, t.nodes) && maps.Equal(s.buckets, t.buckets) &&
		maps.Equal(s.uploads, t.uploads) && maps.Equal(s.parts, t.parts)
}

func with[K comparable, V any](m map[K]V, k K, v V) map[K]V {
	c := make(map[K]V, len(m)+1)
	maps.Copy(c, m)
	c[k] = v
	return c
}

func without[K comparable, V any](m map[K]V, k K) map[K]V {
	c := maps.Clone(m)
	delete(c, k)
	return c
}

func isDir(path string) bool { return strings.HasSuffix(path, "/") }

// dirsOf lists the directories in a path from the top down, without the bucket. A directory is the last of its own.
func dirsOf(path string) []string {
	var dirs []string
	for i := strings.Index(path, "/") + 1; i < len(path); i++ {
		if path[i] == '/' {
			dirs = append(dirs, path[:i+1])
		}
	}
	return dirs
}

// filled says whether a directory has entries.
func (s State) filled(dir string) bool {
	for path := range s.nodes {
		if path != dir && strings.HasPrefix(path, dir) {
			return true
		}
	}
	return false
}

// lasting says whether a node is there that no sweep may take: an implicit directory needs another such beneath it.
func (s State) lasting(path string) bool {
	n, ok := s.nodes[path]
	if !n.implicit {
		return ok
	}
	for below, n := range s.nodes {
		if !n.implicit && strings.HasPrefix(below, path) {
			return true
		}
	}
	return false
}

// underFile says whether a file has the name of one of the path's directories.
func (s State) underFile(path string) bool {
	for _, dir := range dirsOf(path) {
		if s.nodes[strings.TrimSuffix(dir, "/")].object {
			return true
		}
	}
	return false
}

// set puts a node at a path, with the directories that it lacks.
func (s *State) set(path string, n node) {
	s.nodes = with(s.nodes, path, n)
	for _, dir := range dirsOf(path) {
		if _, ok := s.nodes[dir]; !ok {
			s.nodes[dir] = node{implicit: true}
		}
	}
}

// removeTree takes a directory away with all that is in it.
func (s *State) removeTree(dir string) {
	s.nodes = maps.Clone(s.nodes)
	maps.DeleteFunc(s.nodes, func(path string, _ node) bool { return strings.HasPrefix(path, dir) })
}

// prune removes the empty implicit directories of a path, from the bottom up.
func (s *State) prune(path string) {
	dirs := dirsOf(path)
	for i := len(dirs) - 1; i >= 0; i-- {
		if s.nodes[dirs[i]].implicit && !s.filled(dirs[i]) {
			s.nodes = without(s.nodes, dirs[i])
		}
	}
}

func (b Bucket) mayRead(u User) bool  { return b.Access >= Readable || owns(u, b.Owner) }
func (b Bucket) mayWrite(u User) bool { return b.Access == Shared || owns(u, b.Owner) }
func owns(u, owner User) bool         { return u == owner || u == Operator }

// guards says whether a key is written once, and deleted only by its version.
func (b Bucket) guards(key string) bool {
	return b.Lock && !isDir(key) && (b.Exempt == "" || !strings.HasPrefix(key, b.Exempt))
}

// versionOf is the version ID that answers show.
func (b Bucket) versionOf(n node) string {
	if !b.Lock {
		return ""
	}
	return n.id
}
