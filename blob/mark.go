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
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A mark keeps collections from the blobs that a backup names. It has these parts, all in cellsDir:
//
//	CELL-backup-ID    A Mark in JSON, for each cell, stored before the backup reads anything.
//	backup-ID.blobs   The nameHash of each blob that the backup names.
//	backup-ID.done    A markRecord in JSON, stored last.
//
// The mark exists as long as the first cell's part does, and spares every blob unless the last two are whole.
// Release 95de1ea knows no marks. It takes CELL-backup-ID for another founding of the cell, and so refuses to collect.
var markPartForm = regexp.MustCompile(`/(\d+-)?backup-(\d{8}T\d{6}Z-[A-Z2-7]{8})(?:\.blobs|\.done)?$`)

// maxMarkBytes bounds what is read of a mark's JSON.
const maxMarkBytes = 1 << 16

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
}

// IsFinished reports whether the mark knows its backup's blobs. Until then it spares all.
func (m Mark) IsFinished() bool { return m.SHA256 != "" }

type markRecord struct {
	Mark
	ListSHA256 string `json:"list_sha256,omitempty"`
}

// nameHash stands for a blob in a mark. A collision only spares a dead blob.
type nameHash [8]byte

func hashName(name string) nameHash {
	sum := sha256.Sum256([]byte(name))
	return nameHash(sum[:])
}

func (s *Store) markStart(cell int, id string) string { return s.foundingMarker(cell, "backup-"+id) }

func (s *Store) markList(id string) string { return cellsDir(s.cluster) + "/backup-" + id + ".blobs" }

func (s *Store) markEnd(id string) string { return cellsDir(s.cluster) + "/backup-" + id + ".done" }

// BeginMark keeps every collection, even one that is running, from all blobs that are not dead yet. An
// administrator calls it before a backup reads anything, and then FinishMark, or AbandonMark if the backup fails.
func (s *Store) BeginMark(ctx context.Context, backup string) (Mark, error) {
	err := checkAdmin(ctx, s.client)
	if err != nil {
		return Mark{}, err
	}
	m := Mark{ID: time.Now().UTC().Format("20060102T150405Z-") + rand.Text()[:8], Backup: backup}
	for cell := 0; err == nil && cell < len(s.client.Cells()); cell++ {
		err = s.putMarkRecord(ctx, s.markStart(cell, m.ID), markRecord{Mark: m})
	}
	if err == nil {
		err = s.checkMarked(ctx, m.ID)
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
	list, err := NewScratch()
	if err != nil {
		return err
	}
	defer list.Close()
	hash := sha256.New()
	buffered := bufio.NewWriter(io.MultiWriter(list, hash))
	m.SHA256 = digest
	err = each(func(locator string) {
		o, isBlob := parseLocator(locator)
		if isBlob {
			entry := hashName(o.name)
			_, _ = buffered.Write(entry[:]) // Flush reports a failure
			m.Blobs++
		}
	})
	err = errors.Join(err, buffered.Flush())
	if err == nil {
		err = s.put(ctx, s.markList(m.ID), io.NewSectionReader(list, 0, m.Blobs*int64(len(nameHash{}))))
	}
	if err == nil {
		err = s.putMarkRecord(ctx, s.markEnd(m.ID), markRecord{m, hex.EncodeToString(hash.Sum(nil))})
	}
	if err != nil {
		return err
	}
	return s.checkMarked(ctx, m.ID)
}

// checkMarked fails unless a mark lies in the store that the cluster has now.
func (s *Store) checkMarked(ctx context.Context, id string) error {
	err := s.find(ctx, s.markStart(0, id))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s was released meanwhile", ErrNoMark, id)
	}
	if err != nil {
		return err
	}
	return s.checkAssigned(ctx, rootOf(0))
}

// ReleaseMark lets collections remove what only that mark's backup names. It is for administrators.
func (s *Store) ReleaseMark(ctx context.Context, id string) error {
	err := checkAdmin(ctx, s.client)
	if err != nil {
		return err
	}
	return s.removeMark(ctx, id)
}

// AbandonMark removes whatever is left of the mark of a backup that failed. It needs no cell, since an outage may be why.
func (s *Store) AbandonMark(ctx context.Context, m Mark) error {
	err := s.removeMark(ctx, m.ID)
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
	parts, err := s.markParts(ctx)
	if err != nil {
		return nil, err
	}
	for id, names := range parts {
		if !slices.Contains(names, s.markStart(0, id)) {
			continue
		}
		r, err := s.readMarkRecord(ctx, s.markEnd(id))
		if err == nil && !r.IsFinished() {
			r, err = s.readMarkRecord(ctx, s.markStart(0, id))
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

// readMarkRecord gives the zero value, which is not finished, for a part that is missing or torn.
func (s *Store) readMarkRecord(ctx context.Context, name string) (r markRecord, err error) {
	stored, err := s.get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	if err != nil {
		return r, err
	}
	defer stored.Close()
	data, err := io.ReadAll(io.LimitReader(stored, maxMarkBytes))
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
	stored, err := s.get(ctx, s.markList(r.ID))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrCorrupt
	}
	if err != nil {
		return nil, err
	}
	defer stored.Close()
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
