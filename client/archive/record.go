package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/meta"
)

// The results of verifying a path are an extended attribute of the root. So they are voted on, backed up and seen from every
// machine. Only uid 0 can read or write one of this name, and an administrator reads as that.
const (
	recordPrefix = "trusted.ledgerline.verify."
	// maxRecords leaves the root room for other attributes.
	maxRecords   = 32
	maxResults   = 36
	maxAddresses = 4
	// guardedTries is how often a change of a record yields to other changes of the root.
	guardedTries = 4
)

// The conditions in which Verify finds a file. Unchecked and Part say nothing of its stored contents.
const (
	Damaged    = "damaged"
	Missing    = "missing"
	Unreadable = "unreadable"
	Repaired   = "repaired"
	Unchecked  = "unchecked"
	Part       = "part"
)

// Finding is a path that was not found intact.
type Finding struct {
	Path      string `json:"path"`
	Condition string `json:"condition"`
	Detail    string `json:"detail,omitempty"`
}

func (f Finding) isLoss() bool {
	return f.Condition != "" && f.Condition != Repaired && f.Condition != Unchecked && f.Condition != Part
}

// Result is that of one run of Verify, with the runs that it has resumed.
type Result struct {
	Began time.Time `json:"began"`
	Ended time.Time `json:"ended,omitzero"`
	Files uint64    `json:"files"`
	Bytes uint64    `json:"bytes"`
	// Bad counts the files that are damaged, missing or unreadable, and were not repaired.
	Bad       uint64 `json:"bad"`
	Repaired  uint64 `json:"repaired"`
	Unchecked uint64 `json:"unchecked"`
	// Missed counts those of the unchecked that another run could check, which are all but external files and cold objects.
	Missed uint64 `json:"missed,omitempty"`
	// Parts counts the deposits in vaults that their writers have left unfinished.
	Parts uint64 `json:"parts,omitempty"`
}

// Failure is a run that could not go on, or not begin.
type Failure struct {
	At     time.Time `json:"at"`
	Reason string    `json:"reason"`
}

// subject is what runs are about: a whole path, and the store's address unless that is the cluster's own.
type subject struct{ path, store string }

func (s subject) recordName() string {
	if s.store == "" {
		return recordName(s.path)
	}
	return recordName(s.path + "\x00" + s.store)
}

// record is what is kept of one subject.
type record struct {
	Path  []byte `json:"path"`
	Store []byte `json:"store,omitempty"`
	// MayBeHome says that the last run at that other address did not reach the cluster's own, and so may have read the cluster's store.
	MayBeHome bool `json:"may_be_home,omitempty"`
	// Addresses are the latest by which runs have reached the cluster's own store, such as symlinks. Once that is lost, nothing else shows where they led.
	Addresses [][]byte `json:"addresses,omitempty"`
	// Top is the inode that the path led to when a run last began.
	Top uint64 `json:"top,omitempty"`
	// Results are the finished ones, latest first. Only release 0.5.0 writes Open, and a checkpoint's Found.
	Results []Result `json:"results,omitempty"`
	Open    findings `json:"open,omitzero"`
	// Read is the identity of the store that the latest result is of. Release 0.7.0 leaves it out.
	Read string `json:"read,omitempty"`
	// Starts are those of the latest result, if it is of a part (crossings.go).
	Starts []start `json:"starts,omitempty"`
	// WholeSince is a time of which a run has shown that the parts' runs between them have read every file that was there, and still is.
	WholeSince time.Time `json:"whole_since,omitzero"`
	// Unfinished is a run that is under way or was stopped.
	Unfinished   *checkpoint `json:"unfinished,omitempty"`
	EverySeconds uint64      `json:"every_s,omitempty"`
	// Parts are the paths of the first that the latest result counts.
	Parts [][]byte `json:"parts,omitempty"`
	// Failed is the last run that failed, until one finishes.
	Failed *Failure `json:"failed,omitempty"`
}

func (r *record) subject() subject { return subject{string(r.Path), string(r.Store)} }

func (r *record) hasAddress(address string) bool {
	return slices.ContainsFunc(r.Addresses, func(known []byte) bool { return string(known) == address })
}

func (r *record) noteAddress(address string) {
	if len(r.Store) == 0 && !r.hasAddress(address) {
		r.Addresses = slices.Insert(r.Addresses[:min(len(r.Addresses), maxAddresses-1)], 0, []byte(address))
	}
}

// checkpoint is how far a run has come.
type checkpoint struct {
	Result
	Found findings `json:"found,omitzero"`
	// After is the last path from the top that has been dealt with, like all before it.
	After []byte `json:"after,omitempty"`
	// Top is the inode that the path led to.
	Top uint64 `json:"top,omitempty"`
	// Store is the identity of the one that was read.
	Store string `json:"store,omitempty"`
	// Since is the cell's time when the run began, and Generation that of the set of bad files.
	Since      int64  `json:"since,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	// Starts has one for each cell, if the run may help to cover the tree.
	Starts []start `json:"starts,omitempty"`
}

func (r *record) oldFindings() findings {
	if r.Unfinished == nil {
		return r.Open
	}
	found := r.Unfinished.Found
	return findings{slices.Concat(r.Open.Named, found.Named), max(r.Open.Unnamed, found.Unnamed)}
}

// moveOldFindings puts them into the set before it takes them from their records.
func moveOldFindings(ctx context.Context, bulk *client.Bulk, records []*record) error {
	records = slices.DeleteFunc(slices.Clone(records), func(r *record) bool {
		old := r.oldFindings()
		return len(old.Named) == 0 && old.Unnamed == 0
	})
	if len(records) == 0 {
		return nil
	}
	err := changeSet(ctx, bulk, func(s *badSet) { s.adopt(records) })
	for _, adopted := range records {
		if err != nil {
			break
		}
		_, err = changeRecord(ctx, bulk, adopted.subject(), func(r *record) {
			if reflect.DeepEqual(r.oldFindings(), adopted.oldFindings()) {
				r.Open, r.Unfinished = findings{}, nil
			}
		})
	}
	return err
}

func recordName(path string) string {
	sum := sha256.Sum256([]byte(path))
	return fmt.Sprintf("%s%x", recordPrefix, sum[:8])
}

func onRoot(op meta.Op, name string) *meta.Request {
	return &meta.Request{Op: op, At: meta.Root, Name: name}
}

// readRoot reads for uid 0 if the caller is an administrator, so that every administrator is shown the same.
func readRoot(ctx context.Context, bulk *client.Bulk, op meta.Op, name string) (*meta.Reply, error) {
	request := onRoot(op, name)
	if c := bulk.Client(); c.IsAdmin() && !c.IsOperator() {
		request.As = new(meta.User)
	}
	return bulk.Do(ctx, request)
}

// IsShownResults reports whether History tells a client anything.
func IsShownResults(c *client.Client) bool { return c.IsAdmin() || c.User().UID == 0 }

// rootXattrs returns the names that have a prefix, in order.
func rootXattrs(ctx context.Context, bulk *client.Bulk, prefix string) ([]string, error) {
	reply, err := readRoot(ctx, bulk, meta.OpListXattr, "")
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(reply.Names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
}

// readRecord returns nil if there is none. The next run of its path replaces one that cannot be decoded.
func readRecord(ctx context.Context, bulk *client.Bulk, name string) (*record, error) {
	reply, err := readRoot(ctx, bulk, meta.OpGetXattr, name)
	if err != nil && !errors.Is(err, meta.NoAttribute) {
		return nil, err
	}
	r := new(record)
	isSound := err == nil && json.Unmarshal([]byte(reply.Value), r) == nil
	if !isSound {
		r = nil
	}
	return r, nil
}

// readRecords returns none unless IsShownResults. It reads them side by side, for a caller who is far away.
func readRecords(ctx context.Context, bulk *client.Bulk) ([]*record, error) {
	names, err := rootXattrs(ctx, bulk, recordPrefix)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, setPrefix) })
	records := make([]*record, len(names))
	var group errgroup.Group
	for i, name := range names {
		group.Go(func() (err error) {
			records[i], err = readRecord(ctx, bulk, name)
			return err
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(records, func(r *record) bool { return r == nil }), err
}

// changeRecord returns the root as it leaves it.
// It risks only the dated result of a run of the same path that ends in that very moment, and no finding.
func changeRecord(ctx context.Context, bulk *client.Bulk, s subject, change func(*record)) (*meta.Attr, error) {
	return changeRootXattr(ctx, bulk, s.recordName(), func() (any, error) {
		r, err := readRecord(ctx, bulk, s.recordName())
		if err != nil {
			return nil, err
		}
		r = cmp.Or(r, &record{Path: []byte(s.path), Store: []byte(s.store)})
		change(r)
		return r, nil
	})
}

// changeRootXattr writes as JSON what next has read and changed. Its last try has no guard, since a busy root would refuse every one.
func changeRootXattr(ctx context.Context, bulk *client.Bulk, name string, next func() (any, error)) (*meta.Attr, error) {
	for tries := 0; ; tries++ {
		write := onRoot(meta.OpSetXattr, name)
		if tries < guardedTries {
			root, err := bulk.Do(ctx, onRoot(meta.OpStat, ""))
			if err != nil {
				return nil, err
			}
			write.IfVersion = root.Attr.Version
		}
		changed, err := next()
		if err != nil {
			return nil, err
		}
		value, _ := json.Marshal(changed) // it holds nothing that could fail
		write.Value = string(value)
		reply, err := bulk.Do(ctx, write)
		if err == nil {
			return &reply.Attr, nil
		}
		if !errors.Is(err, meta.VersionMismatch) {
			return nil, err
		}
	}
}

func isWithin(path, dir string) bool {
	return path == dir || strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}

// makeRoom removes the records of least worth, so that a subject's fits.
func makeRoom(ctx context.Context, bulk *client.Bulk, records []*record, s subject) {
	others := slices.DeleteFunc(records, func(r *record) bool { return r.subject() == s })
	slices.SortStableFunc(others, byWorth)
	for _, r := range others[:max(len(others)+1-maxRecords, 0)] {
		_, _ = bulk.Do(ctx, onRoot(meta.OpRemoveXattr, r.subject().recordName())) // there is room for more than that
	}
}

// byWorth puts first the records with no schedule, of those the ones that raise no alarm, and then that of the smallest tree.
func byWorth(a, b *record) int {
	files := func(r *record) (count uint64) {
		if r.Unfinished != nil {
			count = r.Unfinished.Files
		}
		if len(r.Results) > 0 {
			count = max(count, r.Results[0].Files)
		}
		return count
	}
	alarms := func(r *record) int {
		if r.fixity().RaisesAlarm() {
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(min(a.EverySeconds, 1), min(b.EverySeconds, 1)), alarms(a)-alarms(b), cmp.Compare(files(a), files(b)))
}
