package blob

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// collectWidth is how many blobs are removed at a time, and how many of each cell are examined.
const collectWidth = 64

// maxGarbage bounds the locators held in memory, and so one run's work. Only tests change it.
var maxGarbage = 4_000_000

var errTooDeep = errors.New("a directory lies too deep to be listed")

// Collection is the outcome of Collect.
type Collection struct {
	Examined int `json:"examined"`
	// FromTrash says that only the blobs of expired trash records were examined, and those that earlier runs had to keep.
	FromTrash bool `json:"from_trash,omitempty"`
	// Trashed blobs were examined and kept, since the trash can still bring them back.
	Trashed int `json:"trashed,omitempty"`
	// Unrecorded blobs are kept for one period of the trash, since records have lapsed and none shows when their files ended.
	Unrecorded int `json:"unrecorded,omitempty"`
	// Unreferenced blobs were removed, except in a dry run.
	Unreferenced int `json:"unreferenced"`
	// Spared blobs are dead in this history of the cluster, but another may point at them.
	Spared int `json:"spared,omitempty"`
	// Stranger is a name in the store that another history has left, if there is one.
	Stranger string `json:"stranger,omitempty"`
	// Marked tells of the dead blobs that were kept for backups, if there are any.
	Marked *Marked `json:"marked,omitempty"`
	// Unguarded blobs could not be taken from the Unix users who stored them.
	Unguarded int `json:"unguarded,omitempty"`
	// Unchecked blobs were kept, since the cell was too busy to find their files.
	Unchecked int `json:"unchecked,omitempty"`
	// Locked blobs are dead, but the bucket keeps their versions, by Object Lock or by its policy.
	Locked int `json:"locked,omitempty"`
	// Uploads counts the unfinished ones that were aborted or removed, except in a dry run.
	Uploads int `json:"uploads,omitempty"`
	// UploadsRefused is the bucket's answer, if it did not let them be listed or aborted.
	UploadsRefused string `json:"uploads_refused,omitempty"`
	// Full says that the store had no room for the run's notes even after the removals, so the next run repeats its work.
	Full bool `json:"full,omitempty"`
	// More says that the run stopped at its bound, and another will find more.
	More bool `json:"more,omitempty"`
}

// Marked says what the marks of backups have kept from a collection.
type Marked struct {
	// Blobs counts each once, however many marks spare it.
	Blobs int       `json:"blobs"`
	By    []Sparing `json:"by"`
}

// Sparing is one mark's part in that.
type Sparing struct {
	Mark
	Spared int `json:"spared"`
	// Damaged says that the mark's list of blobs is, so that it spares all.
	Damaged bool `json:"damaged,omitempty"`
}

func (m *Marked) add(s Sparing) {
	i := slices.IndexFunc(m.By, func(other Sparing) bool { return other.ID == s.ID })
	if i < 0 {
		m.By = append(m.By, s)
		return
	}
	s.Spared += m.By[i].Spared
	m.By[i] = s
}

// CollectOptions say how CollectWith works.
type CollectOptions struct {
	DryRun bool
	// Sweep examines every blob, even if no sweep is due.
	Sweep bool
	// AcceptLoss is as for CollectAcceptingLoss, and implies Sweep.
	AcceptLoss bool
	// Progress, unless nil, is called from many goroutines, each time that a pass meets a blob, a file or a trash record.
	Progress func()
}

// collector is one run of Collect.
type collector struct {
	*Store
	CollectOptions
	admin *client.Client
	bulk  *client.Bulk
	// moving, unless nil, wants to know what a collection would keep of a store that is being replaced.
	moving *inspection

	// gauges are each cell's from when the run began.
	gauges []*meta.Gauges
	// candidates are the blobs to examine, unless the run sweeps. unread has each cell's first record for which they had no room.
	candidates map[string]bool
	unread     map[int]meta.TrashKey
	oldNotes   []string
	// goneSince has the times that those notes give.
	goneSince map[string]uint64

	status *client.Status
	// seen and lineages are by cell. A cell that the client has not heard of, whose inodes would all seem gone, has no lineage.
	seen     map[int]sightings
	lineages map[int]*lineage

	// trashed has the blobs that the trash needed when the garbage was last full. They stay out of it, or it would soon be full again.
	trashed nameSet

	mu      sync.Mutex
	result  Collection
	garbage map[string]bool
	// gone has the files of the garbage that were not found, until the trash has been read.
	gone map[uint64]ending
	// kept are the blobs that the next run must look at again.
	kept []noted
	// oldProbes are those that users have left (policy.go).
	oldProbes []string
	// missingLinks are those that the store lacks. Without them a later run only spares more.
	missingLinks map[string]bool
	// oldTraces say nothing that a later one does not.
	oldTraces []string
	// summaries take their place. The later one may be a user's, who could remove it.
	summaries map[trace]bool
}

// Collect removes the blobs that no file points at or ever can, of those that were made in this history
// of the cluster and are known to no other, nor to the trash or a backup with a mark. It is safe beside any other use of the store, depends on no
// clock of the caller's, and needs an administrator's client.
func (s *Store) Collect(ctx context.Context, c *client.Client, dryRun bool) (Collection, error) {
	return s.CollectWith(ctx, c, CollectOptions{DryRun: dryRun})
}

// CollectAcceptingLoss also removes what Collect spares for other histories, or for want of a record. It is the
// administrator's word that no clone uses the store, and that nobody wants the writes that a rollback undid.
func (s *Store) CollectAcceptingLoss(ctx context.Context, c *client.Client, dryRun bool) (Collection, error) {
	return s.CollectWith(ctx, c, CollectOptions{DryRun: dryRun, AcceptLoss: true})
}

// CollectWith is Collect with all its options. It also drops the trash records that have expired.
func (s *Store) CollectWith(ctx context.Context, c *client.Client, options CollectOptions) (Collection, error) {
	k := s.newCollector(c, options)
	defer k.trashed.close()
	err := k.run(ctx)
	k.result.More = k.result.More || len(k.unread) > 0
	return k.result, err
}

func (s *Store) newCollector(c *client.Client, options CollectOptions) *collector {
	if options.Progress == nil {
		options.Progress = func() {}
	}
	return &collector{
		Store: s, CollectOptions: options, admin: c, bulk: c.Bulk(),
		garbage: map[string]bool{}, summaries: map[trace]bool{}, unread: map[int]meta.TrashKey{},
		gone: map[uint64]ending{}, goneSince: map[string]uint64{}, missingLinks: map[string]bool{},
	}
}

// judge leaves in the garbage only blobs that nothing needs. A collection keeps all others, and a new store must have them.
func (k *collector) judge(ctx context.Context) error {
	err := checkAdmin(ctx, k.admin)
	if err == nil {
		k.gauges, err = trashGauges(ctx, k.admin)
	}
	if err == nil {
		err = k.plan(ctx)
	}
	if err == nil {
		err = k.survey(ctx)
	}
	if err == nil && k.moving == nil {
		err = k.abortUploads(ctx)
	}
	if err == nil {
		err = k.findGarbage(ctx)
	}
	if err == nil && len(k.garbage) > 0 {
		err = k.spareTrashed(ctx, false)
	}
	if err == nil && len(k.garbage) > 0 {
		err = k.reconsider(ctx)
	}
	if err == nil && len(k.garbage) > 0 {
		// A mark that this misses was made after these blobs had died and left the trash, so its backup names none of them.
		err = k.spareMarked(ctx, true)
	}
	k.result.Unreferenced = len(k.garbage)
	return err
}

// run frees all the room that it can before it takes any, since the store may be full.
func (k *collector) run(ctx context.Context) error {
	err := k.judge(ctx)
	if err != nil || k.DryRun {
		return err
	}
	err = k.destroyAll(ctx, maps.Keys(k.garbage))
	if err == nil {
		err = k.destroyAll(ctx, slices.Values(k.oldProbes))
	}
	if err == nil {
		err = k.removeOldTraces(ctx)
	}
	for name := range k.missingLinks {
		if err == nil {
			err = k.mark(ctx, name)
		}
	}
	if err != nil && !isFull(err) {
		return err
	}
	if k.result.More {
		return nil
	}
	err = k.leaveNotes(ctx)
	if isFull(err) {
		k.result.Full = true // the expired records stay, since they are now all that leads to what this run has kept
		return nil
	}
	if err == nil {
		err = k.dropExpired(ctx)
	}
	if err != nil {
		return err
	}
	_ = k.Claim(ctx) // or else the next run does
	return k.adoptMarks(ctx)
}

// names is a whole listing in a sweep. Otherwise it yields the traces, which show every
// history that has opened the store, and then the candidates.
func (k *collector) names(ctx context.Context, list func(context.Context, string) iter.Seq2[string, error]) iter.Seq2[string, error] {
	if !k.result.FromTrash {
		return list(ctx, k.cluster)
	}
	return func(yield func(string, error) bool) {
		for name, err := range k.listTop(ctx, k.cluster) {
			if !yield(name, err) || err != nil {
				return
			}
		}
		for name := range k.candidates {
			if !yield(name, nil) {
				return
			}
		}
	}
}

// removeOldTraces lets a full folder do without summaries, since no user can remove a trace there.
func (k *collector) removeOldTraces(ctx context.Context) error {
	_, isBucket := k.backend.(*bucket)
	for t := range k.summaries {
		err := k.putEmpty(ctx, t.newName(k.cluster))
		if err != nil && (isBucket || !isFull(err)) {
			return err
		}
	}
	return k.destroyAll(ctx, slices.Values(k.oldTraces))
}

func (k *collector) destroyAll(ctx context.Context, names iter.Seq[string]) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(collectWidth)
	for name := range names {
		group.Go(func() error { return k.destroy(ctx, name) })
	}
	return group.Wait()
}

// destroy goes on after what the bucket keeps, which a later run will find again.
func (k *collector) destroy(ctx context.Context, name string) error {
	k.Progress()
	err := removeBlob(ctx, name, k.purge)
	if !errors.Is(err, errLocked) {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.garbage[name] {
		k.result.Unreferenced--
		k.result.Locked++
		k.keep(name, longAgo)
	}
	return nil
}

// survey asks the cells after it has listed the store, so that an era which began meanwhile is not taken for a stranger.
func (k *collector) survey(ctx context.Context) (err error) {
	k.status, err = adminStatus(ctx, k.admin)
	if err == nil && !k.DryRun {
		err = k.prepare(ctx, k.cluster) // an older release left it open
	}
	if unguarded, is := errors.AsType[unguardedError](err); is {
		// Their owners can bring that about, and so can a full disk, so it must not stop a collection.
		k.result.Unguarded, err = unguarded.count, nil
	}
	if err == nil {
		k.seen, err = k.sight(ctx, k.names(ctx, k.list))
	}
	k.lineages = map[int]*lineage{}
	for index := 0; err == nil && index < min(len(k.status.Cells), len(k.gauges)); index++ {
		if k.seen[index] != nil {
			err = k.surveyCell(ctx, index)
		}
	}
	// A clone has a copy of every cell, in whichever it has saved.
	var parted int64
	for _, l := range k.lineages {
		parted = max(parted, l.parted)
	}
	for _, l := range k.lineages {
		l.parted = parted
	}
	return err
}

// reconsider comes after the last question about a file. A cell that was rolled
// back since the survey has answered for a history that the survey did not see.
func (k *collector) reconsider(ctx context.Context) (err error) {
	if !k.result.FromTrash {
		err = k.reprieve(ctx)
	}
	if err != nil || k.AcceptLoss {
		return err
	}
	err = k.survey(ctx)
	if err != nil {
		return err
	}
	for name := range k.garbage {
		o, _ := parseName(name)
		if !k.isOursAlone(o) {
			delete(k.garbage, name)
			k.result.Spared++
			k.keep(name, longAgo)
		}
	}
	return nil
}

// spareMarked takes from the garbage those that a backup may name. It is told whether the trash has been asked about them.
func (k *collector) spareMarked(ctx context.Context, haveLeftTrash bool) error {
	marks, err := k.markRecords(ctx)
	if err != nil || len(marks) == 0 {
		return err
	}
	all, kept := map[nameHash]bool{}, map[nameHash]bool{}
	for name := range k.garbage {
		all[hashName(name)] = true
	}
	for _, m := range marks {
		named, err := k.namedBy(ctx, m, all)
		unknown := errors.Is(err, ErrCorrupt)
		m.Cold = m.Cold || errors.Is(err, ErrCold)
		if unknown || m.Cold {
			named = all
		} else if err != nil {
			return err
		}
		if len(named) > 0 {
			maps.Copy(kept, named)
			k.result.Marked = cmp.Or(k.result.Marked, new(Marked))
			k.result.Marked.add(Sparing{Mark: m.Mark, Spared: len(named), Damaged: unknown && m.IsFinished()})
		}
	}
	for name := range k.garbage {
		if kept[hashName(name)] {
			delete(k.garbage, name)
			k.result.Marked.Blobs++
			since, isNoted := k.goneSince[name]
			switch {
			case haveLeftTrash:
				since = longAgo
			case !isNoted:
				since = unknownTime
			}
			k.keep(name, since)
		}
	}
	return nil
}

// checkRoom sets More once the run has all that it can hold. Marked and trashed blobs do not count, or they could fill every run.
// The trash takes far longer to read than the marks, so that is done only if it must be.
func (k *collector) checkRoom(ctx context.Context) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.garbage)+len(k.oldTraces) < maxGarbage {
		return ctx.Err()
	}
	isCrowded := func() bool { return len(k.garbage)+len(k.oldTraces) >= maxGarbage/2 }
	err := k.spareMarked(ctx, false)
	if err == nil && isCrowded() {
		err = k.spareTrashed(ctx, true)
	}
	k.forgetSpared()
	k.result.More = isCrowded()
	return err
}

// isOursAlone reports whether no other history can point at a blob.
func (k *collector) isOursAlone(o origin) bool {
	cell := meta.CellOf(o.inode)
	l := k.lineages[cell]
	heard := k.status.Cells[cell].Round != 0
	return l != nil && heard && l.isAloneWith(o.era)
}

func (k *collector) surveyCell(ctx context.Context, index int) error {
	surveyed, err := surveyCell(ctx, k.admin, k.status, index)
	_, hasSaved := k.seen[index].latestSave()
	if err == nil && hasSaved && k.moving == nil {
		err = k.checkCollectable(ctx, surveyed)
	}
	if err != nil {
		return err
	}
	l, missing, err := k.traceLineage(ctx, k.admin, index)
	if err != nil {
		return err
	}
	for _, name := range missing {
		k.missingLinks[name] = true
	}
	l.compare(k.seen[index])
	k.lineages[index] = l
	k.result.Stranger = cmp.Or(k.result.Stranger, l.stranger)
	return nil
}

// findGarbage finds the dead blobs, and the traces that can go.
func (k *collector) findGarbage(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	// Each cell has its own slots, and so has the store.
	slots := map[int]chan struct{}{}
	start := func(cell int, do func() error) {
		if slots[cell] == nil {
			slots[cell] = make(chan struct{}, collectWidth)
		}
		taken := slots[cell]
		taken <- struct{}{}
		group.Go(func() error {
			defer func() { <-taken }()
			return do()
		})
	}
	const inStore = -1
	list := k.listAll
	if k.moving != nil {
		list = k.moving.listUnverified
	}
	for name, err := range k.names(ctx, list) {
		if err == nil {
			err = k.checkRoom(ctx)
		}
		if err != nil || k.result.More {
			return cmp.Or(group.Wait(), err)
		}
		if t, isTrace := parseTrace(name); isTrace {
			k.examineTrace(name, t)
		}
		if leftProbeForm.MatchString(name) && len(k.oldProbes) < maxNoted {
			k.oldProbes = append(k.oldProbes, name)
		}
		if strings.Contains(name, stagedInfix) {
			start(inStore, func() error { return k.removeStaged(ctx, name) })
		}
		o, isBlob := k.blobToExamine(ctx, name)
		if isBlob && k.lineages[meta.CellOf(o.inode)] != nil {
			k.result.Examined++
			k.Progress()
			start(meta.CellOf(o.inode), func() error { return k.examine(ctx, o) })
		}
	}
	return group.Wait()
}

func (k *collector) examineTrace(name string, t trace) {
	l := k.lineages[t.cell]
	last := k.seen[t.cell][sign{t.kind, t.era}]
	switch {
	case l == nil:
	case !l.isOwn(t.era, t.at) && k.AcceptLoss:
		k.oldTraces = append(k.oldTraces, name)
	case t.at < last.at && l.isOwn(t.era, last.at):
		k.oldTraces = append(k.oldTraces, name)
		k.summaries[trace{t.kind, t.cell, t.era, last.at}] = true
	}
}

func (k *collector) examine(ctx context.Context, o origin) error {
	fate, err := fateOf(ctx, k.admin, o)
	if errors.Is(err, meta.Overloaded) {
		// A user can make the search for a file long, or keep moving it, which must not stop a collection.
		k.mu.Lock()
		defer k.mu.Unlock()
		k.result.Unchecked++
		k.keep(o.name, unknownTime)
		return nil
	}
	if fate == mayLive {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.AcceptLoss && !k.isOursAlone(o) {
		k.result.Spared++
		k.keep(o.name, unknownTime)
		return nil
	}
	if k.trashed.has(o.name) {
		k.result.Trashed++
		return nil
	}
	k.garbage[o.name] = true
	if fate == fileGone {
		k.gone[o.inode] = ending{}
	}
	return nil
}

// fate says whether a blob is dead, and why.
type fate int

const (
	mayLive fate = iota
	superseded
	fileGone
)

// isDead reports whether no file can point at a blob.
func isDead(ctx context.Context, c *client.Client, o origin) (bool, error) {
	fate, err := fateOf(ctx, c, o)
	return fate != mayLive, err
}

// fateOf asks about the inode by number, which finds it
// whatever its names are, and also while it is open with none. A blob that is dead stays so:
// inode numbers are never used again, and versions only rise. Only a regular file can point at a blob. One
// that was stored for anything else, as a Part is, lasts as long as that does.
//
// Only NotFound says that an inode is gone. Loop says that it exists, too deep to
// be seen. Any user can move a file there, so that must not stop a collection.
func fateOf(ctx context.Context, c *client.Client, o origin) (fate, error) {
	reply, err := c.Do(ctx, &meta.Request{Op: meta.OpStat, At: o.inode})
	switch {
	case errors.Is(err, meta.NotFound):
		return fileGone, nil
	case errors.Is(err, meta.Loop):
		return mayLive, nil
	case err == nil && reply.Attr.Type == meta.TypeFile && nameOf(reply.Attr.Locator) != o.name && reply.Attr.Version > o.version:
		return superseded, nil
	}
	return mayLive, err
}

// reprieve spares every blob that a file in the tree points at. It finds none unless a locator was given to another inode than its own.
func (k *collector) reprieve(ctx context.Context) error {
	return eachEntry(ctx, k.admin, func(e *walk.Entry) error {
		k.Progress()
		delete(k.garbage, nameOf(e.Attr.Locator))
		return nil
	}, func(error) {})
}

// eachEntry visits all in the tree, until a visit fails. It tells mayMiss of each directory that is too deep to be listed.
// It fails if an entry may have moved out of its way.
func eachEntry(ctx context.Context, c *client.Client, visit func(*walk.Entry) error, mayMiss func(why error)) error {
	w := walk.Whole{Walker: walk.Walker{Bulk: c.Bulk(), Visit: visit}, Begin: func(*walk.Entry) error { return nil }, IgnoresPaths: true}
	w.Leave = func(dir *walk.Entry, failure error) error {
		switch {
		case errors.Is(failure, meta.Loop):
			mayMiss(errTooDeep)
		case !errors.Is(failure, meta.NotFound):
			return dir.About(failure)
		}
		return nil
	}
	w.Changed = w.Leave
	return w.Walk(ctx, &walk.Entry{Name: "/", Attr: meta.Attr{Inode: meta.Root, Type: meta.TypeDirectory}})
}
