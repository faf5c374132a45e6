package s3model

// job is how far a call has come.
type job struct {
	id     string // names what the call makes: a bucket, a version or an upload
	taken  int    // steps so far
	done   bool
	bucket Bucket // as the first step found it
	draft  node   // what is to be named, and then what was
}

// stage is one atomic step of a call. Other calls may come between two, and a crash may end the call after any.
type stage int

const (
	readSettings stage = iota // find the bucket and its default
	perform                   // all of a simple call; a write makes its draft, from its source or parts as they now are
	nameDraft
	endUpload
	saveFile
)

func (k Kind) stages() []stage {
	switch k {
	case Put:
		return []stage{perform, nameDraft}
	case Copy:
		return []stage{readSettings, perform, nameDraft}
	case Complete:
		return []stage{readSettings, perform, nameDraft, endUpload}
	case MountWrite:
		return []stage{perform, saveFile}
	}
	return []stage{perform}
}

func (k Kind) steps() int { return len(k.stages()) }

// machine takes one step.
type machine struct {
	State
	setting
	job
	op Op
}

// Apply runs a call alone and to its end, at a known time, and returns the new state and the answer.
// What the call makes is named id, which must be new. No directory is swept.
func Apply(s State, op Op, id string, now Time) (State, Answer) {
	at := setting{now: At(now), either: func(doubt) bool { return true }}
	j := job{id: id}
	var a Answer
	for !j.done {
		s, j, a = step(s, j, op, at)
	}
	return s, a
}

// step takes a call's next step. The answer counts only if the job is then done.
func step(s State, j job, op Op, at setting) (State, job, Answer) {
	m := machine{s, at, j, op}
	a := m.run()
	if op.Kind == Head {
		a.Code = a.Code.OfHead()
	}
	m.taken++
	m.done = a.Code != OK || m.taken == op.Kind.steps()
	return m.State, m.job, a
}

func no(code Code, why string) Answer { return Answer{Code: code, Why: why} }

func (a Answer) refused() bool { return a.Code != OK }

// run refuses in this order: the access key, the form of the request, the bucket, permission, and then what is there.
func (m *machine) run() Answer {
	op := m.op
	stage := op.Kind.stages()[m.taken]
	switch {
	case stage == saveFile:
		return m.save()
	case op.Kind.isMount():
		return m.mount()
	case m.taken > 0 && stage != endUpload && !m.sameBucket():
		return no(NoSuchBucket, "the bucket went during the write")
	case stage == nameDraft:
		return m.name()
	case stage == endUpload:
		m.dropUpload(op.Upload)
		return m.named()
	case op.User == Stranger:
		return no(InvalidAccessKeyID, "the access key is nobody's")
	}
	if a := malformed(op); a.refused() {
		return a
	}
	switch op.Kind {
	case CreateBucket:
		return m.createBucket()
	case ListBuckets:
		return m.listBuckets()
	}
	b, a := m.enter(op.Ref, !op.Kind.isRead() && op.Kind != DeleteBatch)
	if a.refused() {
		return a
	}
	if m.taken == 0 {
		m.bucket = b
	}
	if stage == readSettings {
		return Answer{}
	}
	switch op.Kind {
	case DeleteBucket:
		return m.deleteBucket()
	case GetLockConfig, PutLockConfig:
		return m.lockConfig()
	case Put:
		return m.preparePut()
	case Copy:
		return m.prepareCopy()
	case Get, Head:
		return m.get()
	case Delete:
		return m.delete()
	case DeleteBatch:
		return m.deleteBatch()
	case ListV1, ListV2:
		return m.list()
	case CreateUpload:
		return m.createUpload()
	case PutPart, ListParts, Complete, Abort:
		return m.useUpload()
	case GetTags, PutTags:
		return m.tags()
	case GetRetention, PutRetention, GetHold, PutHold:
		return m.locks()
	}
	panic("s3model: no such kind of call: " + op.Kind)
}

func (m *machine) sameBucket() bool {
	b, ok := m.buckets[m.op.Bucket]
	return ok && b.id == m.bucket.id
}

// enter finds a bucket that the caller may use.
func (m *machine) enter(r Ref, write bool) (Bucket, Answer) {
	b, ok := m.buckets[r.Bucket]
	switch {
	case !ok:
		return b, no(NoSuchBucket, "there is no such bucket")
	case !b.mayRead(m.op.User):
		return b, no(AccessDenied, "the caller may not read the bucket")
	case write && !b.mayWrite(m.op.User):
		return b, no(AccessDenied, "the caller may not write the bucket")
	case r.Version != "" && r.Version != "null" && !b.Lock:
		return b, no(InvalidArgument, "a plain bucket has no versions")
	}
	return b, Answer{}
}

// find finds an object.
func (m *machine) find(r Ref) (node, Answer) {
	n := m.nodes[r.path()]
	switch {
	case r.Version != "" && m.buckets[r.Bucket].Lock && r.Version != n.id:
		return n, no(NoSuchVersion, "the key has no such version")
	case !n.object:
		return n, no(NoSuchKey, "there is no such object")
	}
	return n, Answer{}
}
