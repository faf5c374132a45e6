package blob

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"ledgerline/meta"
)

// A mark keeps collections from the blobs that a backup names. It has these parts, all in cellsDir:
//
//	CELL-backup-ID    A Mark in JSON, for each cell, stored before the backup reads anything.
//	backup-ID.blobs   The nameHash of each blob that the backup names.
//	backup-ID.sums    The same, each followed by its contentsSum. Only Assign reads it, and release 0.5.0 made none.
//	backup-ID.done    A markRecord in JSON, stored last.
//
// Releasing a finished mark leaves the empty released-ID, since another history may have it on its roll.
//
// The mark exists as long as the first cell's part does, and spares every blob unless its .blobs and .done are whole.
var markPartForm = regexp.MustCompile(`/(\d+-)?backup-(\d{8}T\d{6}Z-[A-Z2-7]{8})(?:\.blobs|\.sums|\.done)?$`)

// maxMarkBytes bounds what is read of a mark's JSON.
const maxMarkBytes = 1 << 16

// maxClusters is more than any chain of imports leaves. Any user can give a file a locator that names one more.
const maxClusters = 256

// ErrNoMark says that a mark was released, or never made.
var ErrNoMark = errors.New("the store has no such mark")

// Mark describes the mark of one backup.
type Mark struct {
	// ID begins with the time at which the backup began.
	ID string `json:"id"`
	// Backup tells people where the backup was written.
	Backup string `json:"backup"`
	// SHA256 is the backup's. It is empty while that is being written, and for good if its writer was killed.
	SHA256 string `json:"sha256,omitempty"`
	// Blobs counts those that the backup names.
	Blobs int64 `json:"blobs"`
	// Missing says that the store lacks the mark, though nobody has released it.
	Missing bool `json:"missing,omitempty"`
	// Cold says that a part of the mark is in a cold storage class. It spares every blob until that is restored.
	Cold bool `json:"cold,omitempty"`

	// edition is that of the store when the mark was begun.
	edition string
}

// IsFinished reports whether the mark knows its backup's blobs. Until then it spares all.
func (m Mark) IsFinished() bool { return m.SHA256 != "" }

type markRecord struct {
	Mark
	ListSHA256 string `json:"list_sha256,omitempty"`
	SumsSHA256 string `json:"sums_sha256,omitempty"`
	// Clusters are those beneath which the backup's blobs lie.
	Clusters []string `json:"clusters,omitempty"`
}

// nameHash stands for a blob in a mark. A collision only spares a dead blob.
type nameHash [8]byte

func hashName(name string) nameHash {
	sum := sha256.Sum256([]byte(name))
	return nameHash(sum[:])
}

func (s *Store) markStart(cell int, id string) string { return s.foundingMarker(cell, "backup-"+id) }

func (s *Store) markList(id string) string { return cellsDir(s.cluster) + "/backup-" + id + ".blobs" }

func (s *Store) markSums(id string) string { return cellsDir(s.cluster) + "/backup-" + id + ".sums" }

func (s *Store) markEnd(id string) string { return cellsDir(s.cluster) + "/backup-" + id + ".done" }

func (s *Store) markRelease(id string) string { return cellsDir(s.cluster) + "/released-" + id }

// BeginMark keeps every collection, even one that is running, from all blobs that are not dead yet. An
// administrator calls it before a backup reads anything, and then FinishMark, or AbandonMark if the backup fails.
func (s *Store) BeginMark(ctx context.Context, backup string) (Mark, error) {
	err := checkAdmin(ctx, s.client)
	if err != nil {
		return Mark{}, err
	}
	m := Mark{ID: time.Now().UTC().Format("20060102T150405Z-") + rand.Text()[:8], Backup: backup, edition: s.editionFor(rootOf(0))}
	for cell := 0; err == nil && cell < len(s.client.Cells()); cell++ {
		err = s.putMarkRecord(ctx, s.markStart(cell, m.ID), markRecord{Mark: m})
	}
	if err == nil {
		err = s.checkMarked(ctx, m)
	}
	if err != nil {
		_ = s.AbandonMark(context.WithoutCancel(ctx), m) // the first failure says more, and Marks lists what is left
		return Mark{}, err
	}
	return m, nil
}

// FinishMark narrows a mark to the locators that each visits, which are those of the backup with a digest.
// It fails if the mark has not held throughout.
func (s *Store) FinishMark(ctx context.Context, m Mark, digest string, each func(visit func(locator string)) error) error {
	return s.FinishMarkOf(ctx, m, digest, func(visit func(*meta.Attr)) error {
		return each(func(locator string) { visit(&meta.Attr{Locator: locator}) })
	})
}

// FinishMarkOf is FinishMark for the backup's files and symlinks. Their sizes and digests let Assign check a copy of the store by itself.
func (s *Store) FinishMarkOf(ctx context.Context, m Mark, digest string, each func(visit func(*meta.Attr)) error) error {
	list, err := newMarkPart()
	if err != nil {
		return err
	}
	defer list.file.Close()
	sums, err := newMarkPart()
	if err != nil {
		return err
	}
	defer sums.file.Close()
	r := markRecord{Mark: m}
	r.SHA256 = digest
	err = withParts(each, func(file *meta.Attr) {
		o, isBlob := parseLocator(file.Locator)
		if !isBlob {
			return
		}
		name, sum := hashName(o.name), o.sumFor(file)
		list.add(name[:])
		sums.add(slices.Concat(name[:], sum[:]))
		r.Blobs++
		if len(r.Clusters) < maxClusters && !slices.Contains(r.Clusters, o.cluster) {
			r.Clusters = append(r.Clusters, o.cluster)
		}
	})
	if err == nil {
		r.ListSHA256, err = list.storeAs(ctx, s, s.markList(m.ID))
	}
	if err == nil {
		r.SumsSHA256, err = sums.storeAs(ctx, s, s.markSums(m.ID))
	}
	if err == nil {
		s.finishing.Store(m.ID, true)
		err = s.putMarkRecord(ctx, s.markEnd(m.ID), r)
	}
	if err == nil {
		err = s.checkMarked(ctx, m)
	}
	if err != nil {
		return err
	}
	return s.lengthenRoll(ctx, func(a *assignment) error {
		if a.ID != s.id || a.Edition != m.edition {
			return errOvertaken
		}
		a.addMarks(m.ID)
		return a.checkOpen()
	})
}

// markPart gathers a long part of a mark in a temporary file.
type markPart struct {
	file     *os.File
	hash     hash.Hash
	buffered *bufio.Writer
	size     int64
}

func newMarkPart() (*markPart, error) {
	file, err := NewScratch()
	hash := sha256.New()
	return &markPart{file: file, hash: hash, buffered: bufio.NewWriter(io.MultiWriter(file, hash))}, err
}

func (p *markPart) add(entry []byte) {
	_, _ = p.buffered.Write(entry) // Flush reports a failure
	p.size += int64(len(entry))
}

// storeAs returns the part's SHA-256.
func (p *markPart) storeAs(ctx context.Context, s *Store, name string) (string, error) {
	err := p.buffered.Flush()
	if err != nil {
		return "", err
	}
	return hex.EncodeToString(p.hash.Sum(nil)), s.put(ctx, name, io.NewSectionReader(p.file, 0, p.size))
}

// checkMarked fails unless a mark lies in the store that the cluster has now, and has had since the mark was begun.
func (s *Store) checkMarked(ctx context.Context, m Mark) error {
	a, err := s.checkEdition(ctx, rootOf(0))
	if err != nil {
		return err
	}
	if a.Edition != m.edition {
		return errOvertaken
	}
	err = s.find(ctx, s.markStart(0, m.ID))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s was released meanwhile", ErrNoMark, m.ID)
	}
	if err != nil {
		return err
	}
	return a.checkOpen()
}

// ReleaseMark lets collections remove what only that mark's backup names. It is for administrators.
func (s *Store) ReleaseMark(ctx context.Context, id string) error {
	err := checkAdmin(ctx, s.client)
	if err != nil {
		return err
	}
	wasOnRoll, err := s.strikeMark(ctx, id)
	if err == nil {
		err = s.removeMark(ctx, id)
	}
	if err != nil && !(wasOnRoll && errors.Is(err, ErrNoMark)) {
		return err
	}
	_, err = s.strikeMark(ctx, id) // a collection may have adopted it between the two
	return err
}

// AbandonMark removes whatever is left of the mark of a backup that failed. It needs
// no cell, since an outage may be why, unless the mark came so far that it may be on the roll.
func (s *Store) AbandonMark(ctx context.Context, m Mark) error {
	remove := s.removeMark
	_, mayBeOnRoll := s.finishing.Load(m.ID)
	if mayBeOnRoll {
		remove = s.ReleaseMark
	}
	err := remove(ctx, m.ID)
	if errors.Is(err, ErrNoMark) {
		return nil
	}
	return err
}

// removeMark takes the first cell's part last, so that a mark which is half removed is still listed.
func (s *Store) removeMark(ctx context.Context, id string) error {
	parts, err := s.markParts(ctx)
	if err != nil {
		return err
	}
	if len(parts[id]) == 0 {
		return fmt.Errorf("%w: %q", ErrNoMark, id)
	}
	if slices.Contains(parts[id], s.markEnd(id)) {
		_ = s.mark(ctx, s.markRelease(id)) // a full store must still let go of a mark
	}
	slices.Sort(parts[id])
	for _, name := range slices.Backward(parts[id]) {
		err = s.discard(ctx, name)
		if err != nil {
			return err
		}
	}
	return nil
}

// discard purges a blob, or hides it if the bucket forbids that.
func (s *Store) discard(ctx context.Context, name string) error {
	err := s.purge(ctx, name)
	if errors.Is(err, errLocked) {
		return s.remove(ctx, name)
	}
	return err
}

// markParts returns the names of all parts of marks, by ID.
func (s *Store) markParts(ctx context.Context) (map[string][]string, error) {
	parts := map[string][]string{}
	for name, err := range s.list(ctx, cellsDir(s.cluster)) {
		if err != nil {
			return nil, err
		}
		match := markPartForm.FindStringSubmatch(name)
		if match != nil {
			parts[match[2]] = append(parts[match[2]], name)
		}
	}
	return parts, nil
}

// Marks returns those of the cluster's backups, oldest first.
func (s *Store) Marks(ctx context.Context) (marks []Mark, err error) {
	records, err := s.markRecords(ctx)
	for _, r := range records {
		marks = append(marks, r.Mark)
	}
	return marks, err
}

func (s *Store) markRecords(ctx context.Context) (records []markRecord, err error) {
	a, err := assignmentOrNone(ctx, s.client, 0)
	if err != nil {
		return nil, err
	}
	parts, err := s.markParts(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range a.Marks {
		if slices.Contains(parts[id], s.markStart(0, id)) {
			continue
		}
		err = s.find(ctx, s.markRelease(id))
		if errors.Is(err, fs.ErrNotExist) {
			records = append(records, markRecord{Mark: Mark{ID: id, Missing: true}})
		} else if err != nil {
			return nil, err
		}
	}
	for id, names := range parts {
		if !slices.Contains(names, s.markStart(0, id)) {
			continue
		}
		r, err := s.readMarkRecord(ctx, s.markEnd(id))
		if err == nil && !r.IsFinished() {
			r, err = s.readMarkRecord(ctx, s.markStart(0, id))
			r.Missing = slices.Contains(a.Marks, id) // only a finished one is on the roll
		}
		if errors.Is(err, ErrCold) {
			r, err = markRecord{Mark: Mark{Cold: true}}, nil
		}
		if err != nil {
			return nil, err
		}
		r.ID = id
		records = append(records, r)
	}
	slices.SortFunc(records, func(a, b markRecord) int { return strings.Compare(a.ID, b.ID) })
	return records, nil
}

func (s *Store) putMarkRecord(ctx context.Context, name string, r markRecord) error {
	data, _ := json.Marshal(r) // it holds nothing that could fail
	return s.put(ctx, name, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
}

// readMarkRecord gives the zero value, which is not finished, for a part that is missing, torn or unreadable.
func (s *Store) readMarkRecord(ctx context.Context, name string) (r markRecord, err error) {
	var data []byte
	err = s.readNote(ctx, name, func(stored io.Reader) (err error) {
		data, err = io.ReadAll(io.LimitReader(stored, maxMarkBytes))
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrUnreadable) {
		return r, nil
	}
	if err != nil {
		return r, err
	}
	err = json.Unmarshal(data, &r)
	if err != nil {
		return markRecord{}, nil
	}
	return r, nil
}

// namedBy returns those of some blobs that a mark's backup names. It fails with ErrCorrupt unless the mark has a whole list.
func (s *Store) namedBy(ctx context.Context, r markRecord, among map[nameHash]bool) (map[nameHash]bool, error) {
	if !r.IsFinished() {
		return nil, ErrCorrupt
	}
	var named map[nameHash]bool
	err := s.readNote(ctx, s.markList(r.ID), func(stored io.Reader) (err error) {
		named, err = r.namedIn(stored, among)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrUnreadable) {
		return nil, ErrCorrupt
	}
	return named, err
}

func (r markRecord) namedIn(stored io.Reader, among map[nameHash]bool) (map[nameHash]bool, error) {
	hash := sha256.New()
	list := bufio.NewReader(io.TeeReader(stored, hash))
	named := map[nameHash]bool{}
	for {
		entry, err := list.Peek(len(nameHash{}))
		switch {
		case err == io.EOF && hex.EncodeToString(hash.Sum(nil)) == r.ListSHA256:
			return named, nil
		case err == io.EOF:
			return nil, ErrCorrupt
		case err != nil:
			return nil, err
		case among[nameHash(entry)]:
			named[nameHash(entry)] = true
		}
		_, _ = list.Discard(len(entry)) // it is buffered
	}
}
