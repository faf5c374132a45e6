package s3model

import "strings"

// fileContents are contents whose MD5 nobody recorded. The ETag's suffix tells tools that it is no MD5.
func fileContents(body string) contents {
	if body == "" {
		return contents{etag: md5Of("")}
	}
	return contents{body: body, etag: sha256Of(body)[:32] + "-1"}
}

// mount takes a step of a system call, whose key is a clean path with no slash at its end.
func (m *machine) mount() Answer {
	op, path := m.op, m.op.path()
	b, ok := m.buckets[op.Bucket]
	m.bucket = b
	switch {
	case !ok:
		return no(ENOENT, "the top directory is missing")
	case !b.mayRead(op.User):
		return no(EACCES, "the caller may not search the top directory")
	case op.Kind == MountRename:
		return m.rename()
	}
	if a := m.walk(path); a.refused() {
		return a
	}
	n := m.nodes[path]
	dir := !n.object && m.hasDir(path+"/")
	switch {
	case op.Kind == MountMkdir && (n.object || dir):
		return no(EEXIST, "the name is taken")
	case !n.object && !dir && op.Kind != MountMkdir && op.Kind != MountWrite:
		return no(ENOENT, "the name is missing")
	case dir && (op.Kind == MountRead || op.Kind == MountWrite):
		return no(EISDIR, "a directory is opened as a file")
	case op.Kind == MountRead:
		return Answer{Body: n.body}
	case !b.mayWrite(op.User):
		return no(EACCES, "the caller may not write here")
	case op.Kind == MountMkdir:
		m.set(path+"/", node{})
		return Answer{}
	case op.Kind == MountWrite:
		return m.open(n)
	case op.Kind == MountRmdir:
		return m.rmdir(dir)
	case dir:
		return no(EISDIR, "a directory is unlinked")
	case m.locked(n, false):
		return no(EPERM, "a locked file is not unlinked")
	}
	m.nodes = without(m.nodes, path)
	return Answer{}
}

func (m *machine) walk(path string) Answer {
	for _, dir := range dirsOf(path) {
		switch {
		case m.nodes[strings.TrimSuffix(dir, "/")].object:
			return no(ENOTDIR, "a file is on the way")
		case !m.hasDir(dir):
			return no(ENOENT, "a directory on the way is missing")
		}
	}
	return Answer{}
}

func (m *machine) rmdir(isDir bool) Answer {
	dir := m.op.path() + "/"
	switch {
	case !isDir:
		return no(ENOTDIR, "a file is removed as a directory")
	case m.occupied(dir):
		return no(ENOTEMPTY, "the directory has entries")
	}
	m.removeTree(dir)
	return Answer{}
}

// open is the first step of MountWrite. Unlike a PUT, it names a new file while that is empty.
func (m *machine) open(n node) Answer {
	if m.frozen(n) {
		return no(EPERM, "a locked file is not opened for writing")
	}
	if !n.object {
		n = m.stamped(node{object: true, id: m.id, owner: m.op.User, contents: fileContents("")})
		m.set(m.op.path(), n)
	}
	m.draft = n
	return Answer{}
}

// save changes the file that was opened, wherever it is by now. If it has lost its name, nobody sees the change.
func (m *machine) save() Answer {
	for path, n := range m.nodes {
		if n.id != m.draft.id {
			continue
		}
		if m.frozen(n) {
			return no(EPERM, "the file was locked while it was open")
		}
		n.contents = fileContents(m.op.Body + n.body[min(len(m.op.Body), len(n.body)):])
		if n.recorded.etag != "" && n.recorded.body == n.body {
			// The recorded sums hold whenever the digest is the one that they describe.
			n.contents = n.recorded
		}
		m.set(path, m.stamped(n))
		break
	}
	return Answer{}
}

// rename moves a file. The model moves no directory, so the source must be a name that never is one.
func (m *machine) rename() Answer {
	from, to := m.op.Bucket+"/"+m.op.From.Key, m.op.path()
	for _, path := range []string{from, to} {
		if a := m.walk(path); a.refused() {
			return a
		}
	}
	n := m.nodes[from]
	switch {
	case !n.object:
		return no(ENOENT, "the source is missing")
	case from == to:
		return Answer{}
	case strings.HasPrefix(from, to+"/"):
		return no(ENOTEMPTY, "a file is renamed onto a directory above it")
	case !m.bucket.mayWrite(m.op.User):
		return no(EACCES, "the caller may not rename here")
	case m.hasDir(to + "/"):
		return no(EISDIR, "a file is renamed onto a directory")
	case m.frozen(n):
		return no(EPERM, "a locked file is not moved")
	case m.locked(m.nodes[to], false):
		return no(EPERM, "a locked file is not renamed over")
	}
	m.nodes = without(m.nodes, from)
	m.set(to, m.stamped(n))
	return Answer{}
}
