package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

const (
	// checksAtOnce is how many files are being read, and checksAhead how many may be done before one that is slow.
	checksAtOnce = 64
	checksAhead  = 4096
	// leastCharge is what a small file counts for against the pace. It costs a disk a seek, and a bucket a request.
	leastCharge = 4 << 10
	// checkpointEvery bounds the work that a kill loses, beside the files in hand.
	checkpointEvery = 2 * time.Second
	// scheduleRest is how long a schedule waits after a run that could not finish.
	scheduleRest = time.Minute
)

// ErrNotKept says that a run has ended, but that its result could not be recorded.
var ErrNotKept = errors.New("the result is not kept")

// Verification says how Verify works.
type Verification struct {
	Session *client.Session
	Store   *blob.Store
	// BytesPerSecond is the pace. Zero is as fast as the store allows.
	BytesPerSecond int64
	// Replica, unless nil, repairs what is found bad.
	Replica *blob.Replica
	// Resume goes on with an unfinished run of the same path, if there is one. Its findings are told again.
	Resume bool
	// Every is the schedule's period, for Watch.
	Every time.Duration
	// Reopen, unless nil, gives Watch the cluster's store once Store is that no longer.
	Reopen func(context.Context) (*blob.Store, error)

	// Found is told of each path that is not intact. Listed, unless nil, is told of each regular file, with its voted
	// SHA-256 and its path from the top. They are called in the order of a walk, on one goroutine.
	Found  func(Finding) error
	Listed func(sum []byte, name string) error
}

// verifier is one run of Verify.
type verifier struct {
	*Verification
	o     Observer
	bulk  *client.Bulk
	pace  *rate.Limiter
	large chan struct{}
	// keeps says that the caller may keep results.
	keeps  bool
	record *record

	// now is how far the run has come. The record stops following it
	// once a finding does not fit there, so that a resumed run meets that again.
	now       checkpoint
	last      *walk.Entry
	roomLeft  int
	isOverrun bool
}

// check is one file, or a directory that could not be listed.
type check struct {
	entry *walk.Entry
	done  chan struct{}
	// finding has no condition if the file is intact. gone says that it has been removed meanwhile.
	finding Finding
	gone    bool
	// failure ends the run.
	failure error
}

// Verify reads the contents beneath a path back from the store, and compares them with their voted digests.
// If the caller is uid 0, it keeps its progress and its result in the cluster.
func Verify(ctx context.Context, how *Verification, name string, o Observer) (Result, error) {
	v := &verifier{Verification: how, o: o, bulk: how.Session.Bulk(), large: make(chan struct{}, largeAtOnce), roomLeft: problemBytes}
	v.pace = newPace(how.BytesPerSecond)
	c := v.bulk.Client()
	attr, err := c.Stat(ctx, name)
	if err != nil {
		return Result{}, walk.About(name, err)
	}
	whole, err := WholePath(ctx, c, name)
	if err != nil {
		return Result{}, err
	}
	top := &walk.Entry{Name: whole, Attr: *attr}
	v.keeps = c.User().UID == 0
	err = v.begin(ctx, top.Name)
	if err == nil {
		err = v.run(ctx, top)
	}
	if err == nil {
		err = v.Store.CheckCurrent(ctx, attr.Inode)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyTime)
		defer cancel()
		_ = v.saveProgress(ctx) // the last checkpoint is nearly as good
		return v.now.Result, err
	}
	v.now.Ended = time.Now().UTC()
	err = v.finish(ctx)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrNotKept, err)
	}
	return v.now.Result, err
}

// WholePath returns the path under which the results for a name are kept.
func WholePath(ctx context.Context, c *client.Client, name string) (string, error) {
	plain, err := walk.WithoutDotDot(ctx, c, name)
	return path.Clean("/" + plain), walk.About(name, err)
}

func recordOf(records []*record, name string) *record {
	i := slices.IndexFunc(records, func(r *record) bool { return string(r.Path) == name })
	if i < 0 {
		return &record{Path: []byte(name)}
	}
	return records[i]
}

func (v *verifier) begin(ctx context.Context, name string) error {
	v.now.Began = time.Now().UTC()
	records, err := readRecords(ctx, v.bulk.Client())
	if err != nil {
		return err
	}
	v.record = recordOf(records, name)
	if v.Every > 0 {
		v.record.EverySeconds = uint64(max(v.Every/time.Second, 1))
	}
	if v.keeps && len(records) >= maxRecords && !slices.Contains(records, v.record) {
		remove := &meta.Request{Op: meta.OpRemoveXattr, At: meta.Root, Name: recordName(string(leastWorthKeeping(records).Path))}
		_, _ = v.bulk.Do(ctx, remove) // there is room for more than that
	}
	if !v.Resume || v.record.Unfinished == nil {
		return nil
	}
	v.now = *v.record.Unfinished
	v.now.Found.Named = slices.Clone(v.now.Found.Named)
	for _, named := range v.now.Found.Named {
		v.roomLeft -= roomFor(named)
		err = cmp.Or(err, v.Found(named.finding()))
	}
	return err
}

func roomFor(f storedFinding) int { return len(f.Path)*4/3 + 70 }

func (v *verifier) run(ctx context.Context, top *walk.Entry) error {
	after := strings.Split(string(v.now.After), "/")
	inOrder, toRead := make(chan *check, checksAhead), make(chan *check)
	group, ctx := errgroup.WithContext(ctx)
	for range atOnce(checksAtOnce) {
		group.Go(func() error {
			for k := range toRead {
				v.read(ctx, k)
				close(k.done)
			}
			return nil
		})
	}
	send := func(to chan<- *check, k *check) error {
		select {
		case to <- k:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	w := walk.Walker{Bulk: v.bulk}
	w.Prepare = func(_ context.Context, page *walk.Page) error {
		skipDone(page, after)
		return nil
	}
	w.Visit = func(e *walk.Entry) error {
		if e.Attr.Type != meta.TypeFile || e.Skip {
			return nil
		}
		k := &check{entry: e, done: make(chan struct{})}
		err := send(toRead, k)
		if err != nil {
			return err
		}
		return send(inOrder, k)
	}
	w.Leave = func(dir *walk.Entry, failure error) error {
		if unlessGone(failure) == nil {
			return nil
		}
		k := &check{entry: dir, done: make(chan struct{}), finding: Finding{Condition: Unchecked, Detail: failure.Error()}}
		close(k.done)
		return send(inOrder, k)
	}
	group.Go(func() error {
		defer close(inOrder)
		defer close(toRead)
		if !top.IsDir() {
			return w.Visit(top)
		}
		return w.Walk(ctx, top)
	})
	group.Go(func() error { return v.gather(ctx, inOrder) })
	return group.Wait()
}

// skipDone marks the entries of a page that come no later than a path in the order of a walk, but for the directories above it.
func skipDone(page *walk.Page, after []string) {
	depth := page.Dir.Depth
	if depth >= len(after) || !slices.Equal(page.Dir.Names(), after[:depth]) {
		return
	}
	for _, e := range page.Entries {
		e.Skip = e.Name < after[depth] || e.Name == after[depth] && depth == len(after)-1
	}
}

func (v *verifier) read(ctx context.Context, k *check) {
	file := &k.entry.Attr
	if file.Size >= largeBytes {
		v.large <- struct{}{}
		defer func() { <-v.large }()
	}
	meter := func(bytes int) error {
		v.o.AddBytes(uint64(bytes))
		return v.wait(ctx, bytes)
	}
	err := v.wait(ctx, leastCharge-int(min(file.Size, leastCharge)))
	if err == nil {
		err = readCurrent(ctx, v.bulk, k.entry, func() error { return v.Store.Check(ctx, file, meter) })
	}
	switch {
	case err == nil:
		return
	case ctx.Err() != nil || client.IsOutage(err) || blob.IsSilence(err):
		k.failure = cmp.Or(ctx.Err(), k.entry.About(err))
		return
	case errors.Is(err, meta.NotFound):
		k.gone = true
		return
	case errors.Is(err, blob.ErrForeign) || errors.As(err, new(meta.Code)):
		k.finding = Finding{Condition: Unchecked, Detail: err.Error()}
		return
	case errors.Is(err, blob.ErrHashes):
		v.remakeHashes(ctx, k, meter)
		return
	case errors.Is(err, blob.ErrCorrupt):
		k.finding.Condition = Damaged
	case errors.Is(err, fs.ErrNotExist):
		k.finding.Condition = Missing
	default:
		k.finding = Finding{Condition: Unreadable, Detail: err.Error()}
	}
	if v.Replica == nil {
		return
	}
	err = v.Store.Repair(ctx, file, v.Replica)
	if blob.IsSilence(err) {
		k.failure = k.entry.About(err)
		return
	}
	if err != nil {
		k.finding.Detail, k.failure = "not repaired: "+err.Error(), ctx.Err()
		return
	}
	k.finding = Finding{Condition: Repaired, Detail: "it was " + k.finding.Condition}
}

// remakeHashes needs no replica, since the contents are intact.
func (v *verifier) remakeHashes(ctx context.Context, k *check, meter blob.Meter) {
	k.finding = Finding{Condition: Repaired, Detail: "its piece hashes were made again"}
	err := v.Store.RemakeHashes(ctx, &k.entry.Attr, meter)
	switch {
	case blob.IsSilence(err):
		k.failure = k.entry.About(err)
	case err != nil:
		k.finding = Finding{Condition: Damaged, Detail: "its contents are intact, but its piece hashes could not be made again: " + err.Error()}
		k.failure = cmp.Or(ctx.Err(), v.Store.Reachable(ctx))
	}
}

func newPace(bytesPerSecond int64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), int(max(bytesPerSecond/20, leastCharge)))
}

// wait keeps the pace. It pays by the burst, since the limiter refuses more at once.
func (v *verifier) wait(ctx context.Context, bytes int) error {
	for ; v.BytesPerSecond > 0 && bytes > 0 && ctx.Err() == nil; bytes -= v.pace.Burst() {
		sleep(ctx, v.pace.ReserveN(time.Now(), min(bytes, v.pace.Burst())).Delay())
	}
	return ctx.Err()
}

func sleep(ctx context.Context, length time.Duration) {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
}

// gather takes the checks in order, so that one path says how far the run has come.
func (v *verifier) gather(ctx context.Context, inOrder <-chan *check) error {
	savedAt := time.Now()
	for k := range inOrder {
		<-k.done
		err := k.failure
		if err == nil && !k.gone {
			err = v.count(ctx, k)
		}
		if err != nil {
			return err
		}
		if time.Since(savedAt) > checkpointEvery {
			_ = v.saveProgress(ctx) // the end of the run says if results cannot be kept
			savedAt = time.Now()
		}
	}
	return nil
}

func (v *verifier) count(ctx context.Context, k *check) error {
	e, found := k.entry, k.finding
	if v.Listed != nil && !e.IsDir() && e.Attr.Digest != meta.HiddenDigest {
		sum, err := digestOf(ctx, &e.Attr)
		if err == nil {
			err = v.Listed(sum, cmp.Or(strings.Join(e.Names(), "/"), path.Base(e.Name)))
		}
		if err != nil {
			return err
		}
	}
	if found.Condition != "" {
		found.Path = e.Path()
		v.note(ctx, found, e.Attr.Inode)
	}
	v.last = e
	v.o.Add(0)
	if !e.IsDir() && found.Condition != Unchecked {
		v.now.Files++
		v.now.Bytes += e.Attr.Size
	}
	if found.Condition == "" {
		return nil
	}
	return v.Found(found)
}

func (v *verifier) note(ctx context.Context, found Finding, inode uint64) {
	stored := storedFinding{Path: []byte(found.Path), Condition: found.Condition, Inode: inode}
	if found.isLoss() {
		v.roomLeft -= roomFor(stored)
	}
	if v.roomLeft < 0 && !v.isOverrun {
		_ = v.saveProgress(ctx) // as in gather
		v.isOverrun = true
	}
	switch {
	case found.Condition == Repaired:
		v.now.Repaired++
	case found.Condition == Unchecked:
		v.now.Unchecked++
	case v.isOverrun:
		v.now.Bad++
		v.now.Found.Unnamed++
	default:
		v.now.Bad++
		v.now.Found.Named = append(v.now.Found.Named, stored)
	}
}

func (v *verifier) saveProgress(ctx context.Context) error {
	if !v.keeps || v.isOverrun || v.last == nil || v.last.Parent == nil {
		return nil
	}
	err := v.Store.CheckCurrent(ctx, meta.Root)
	if err != nil {
		return err
	}
	v.now.After = []byte(strings.Join(v.last.Names(), "/"))
	v.record.Unfinished = new(v.now)
	return v.record.write(ctx, v.bulk)
}

// finish records the result before it clears what other records say of the same files, so that no alarm is lost between the two.
func (v *verifier) finish(ctx context.Context) error {
	if !v.keeps {
		return nil
	}
	r := v.record
	r.Results = slices.Insert(r.Results[:min(len(r.Results), maxResults-1)], 0, v.now.Result)
	stillOpen := func(earlier []storedFinding) []storedFinding { return v.movedAway(ctx, earlier) }
	moved := stillOpen(r.Open.Named)
	r.Open, r.Unfinished = v.now.Found, nil
	r.Open.Named = slices.Concat(r.Open.Named, moved)
	err := r.write(ctx, v.bulk)
	if err != nil {
		return err
	}
	records, err := readRecords(ctx, v.bulk.Client())
	for _, other := range records {
		// A run of a part may have ended while this one was stopped, and knows better.
		isOlder := len(other.Results) == 0 || other.Results[0].Ended.Before(v.now.Began)
		if err == nil && string(other.Path) != string(r.Path) && isOlder && other.supersede(string(r.Path), stillOpen) {
			err = other.write(ctx, v.bulk)
		}
	}
	return err
}

// movedAway returns the earlier findings that this run has not met, but whose files still exist and are bad.
// A run that could not name all that it found cannot tell those apart, and keeps an alarm up anyway.
func (v *verifier) movedAway(ctx context.Context, earlier []storedFinding) (moved []storedFinding) {
	for _, f := range earlier {
		if v.now.Found.Unnamed > 0 || slices.ContainsFunc(v.now.Found.Named, func(met storedFinding) bool { return met.Inode == f.Inode }) {
			continue
		}
		reply, err := v.bulk.Do(ctx, &meta.Request{Op: meta.OpStat, At: f.Inode})
		if err == nil && reply.Attr.Nlink > 0 {
			err = v.Store.Check(ctx, &reply.Attr, func(bytes int) error { return v.wait(ctx, bytes) })
		}
		if unlessGone(err) != nil && !errors.Is(err, blob.ErrForeign) {
			f.HasMoved = true
			moved = append(moved, f)
		}
	}
	return moved
}

func (how *Verification) followStore(ctx context.Context) error {
	err := how.Store.CheckCurrent(ctx, meta.Root)
	if how.Reopen == nil || !errors.Is(err, blob.ErrWrongStore) {
		return err
	}
	store, err := how.Reopen(ctx)
	if err == nil {
		how.Store = store
	}
	return err
}

// Watch verifies a path every so often until ctx ends, and tells of each run. The schedule counts from the beginning of
// the last run that is kept, so a restart neither repeats nor puts off a run. Each run has a session of its own.
func Watch(ctx context.Context, c *client.Client, how Verification, name string, o Observer, tell func(Result, error) error) error {
	how.Resume = true
	records, err := readRecords(ctx, c)
	if err != nil {
		return err
	}
	whole, err := WholePath(ctx, c, name)
	if err != nil {
		return err
	}
	var due time.Time
	if r := recordOf(records, whole); r.Unfinished == nil && len(r.Results) > 0 {
		due = r.Results[0].Began.Add(how.Every)
	}
	for {
		sleep(ctx, time.Until(due))
		var result Result
		err = how.followStore(ctx)
		if err == nil {
			how.Session, err = c.OpenSession(ctx, time.Minute)
		}
		if err == nil {
			result, err = Verify(ctx, &how, name, o)
			_ = how.Session.Close(ctx) // it expires otherwise
		}
		if ctx.Err() != nil {
			return nil
		}
		due = result.Began.Add(how.Every)
		if result.Ended.IsZero() {
			due = time.Now().Add(min(scheduleRest, how.Every))
		}
		err = tell(result, err)
		if err != nil {
			return err
		}
	}
}
