package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"ledgerline/meta"
)

// Check reads a file's contents back, and tells a Meter of each piece. It fails with ErrCorrupt, fs.ErrNotExist, ErrHashes,
// ErrUnreadable, ErrForeign, ErrCold, ErrNoAnswer or ErrAway, or with whatever else keeps this one blob from being read. A folder's blob is read from the disk or the server, and not from the kernel's cache.
func (s *Store) Check(ctx context.Context, file *meta.Attr, meter Meter) error {
	if file.Digest == (meta.Digest{}) {
		return nil
	}
	o, err := s.originOf(ctx, file)
	if err != nil {
		return err
	}
	_, err = s.checkBlob(ctx, o, file, meter)
	if err != nil || o.root == "" {
		return err
	}
	return s.checkHashes(ctx, o, file)
}

func (s *Store) checkBlob(ctx context.Context, o origin, file *meta.Attr, meter Meter) (hashes []byte, err error) {
	err = s.readOrBlame(ctx, file.Inode, func() (err error) {
		hashes, err = s.rehash(ctx, o, file, meter)
		return err
	})
	if err == nil {
		s.lastRead.Store(&o.name)
	}
	return hashes, err
}

func (s *Store) checkHashes(ctx context.Context, o origin, file *meta.Attr) error {
	err := s.readOrBlame(ctx, file.Inode, func() error {
		s.uncache(ctx, o.hashesOrigin().name)
		_, err := s.getHashes(ctx, o, file)
		return err
	})
	if err != nil && !IsSilence(err) && !errors.Is(err, ErrCold) {
		return fmt.Errorf("%w: %v", ErrHashes, err)
	}
	return err
}

// RemakeHashes replaces a file's piece hashes with those of its blob, if that is intact. The meter may be nil.
func (s *Store) RemakeHashes(ctx context.Context, file *meta.Attr, meter Meter) error {
	o, err := s.originOf(ctx, file)
	if err != nil || o.root == "" {
		return err
	}
	hashes, err := s.checkBlob(ctx, o, file, meter)
	if err == nil {
		err = s.replace(ctx, o.hashesOrigin(), o.storedHashes(hashes))
	}
	if err == nil {
		err = s.checkHashes(ctx, o, file)
	}
	return err
}

// rehash compares a blob with its file's digest and root, and returns its piece hashes only if both match.
func (s *Store) rehash(ctx context.Context, o origin, file *meta.Attr, meter Meter) ([]byte, error) {
	stored, err := s.getUncached(ctx, o.name)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	sum := checksum{newHasher(o.root != ""), meter}
	err = eachBlock(o.contents(stored, file.Size), func(data []byte) error {
		_, err := sum.Write(data)
		return err
	})
	err = cmp.Or(err, sum.compare(file.Size, file.Digest))
	if err == nil && o.root != "" {
		err = s.checkRoot(ctx, o, file, sum.hashes())
	}
	if err != nil {
		return nil, err
	}
	return sum.hashes(), nil
}

// Reachable fails if the store as a whole is away, as an unmounted folder is. A failure to read a blob then says nothing of the blob.
func (s *Store) Reachable(ctx context.Context) error { return s.checkMarker(ctx, s.id) }

// Replica is a copy of the store that something else keeps, such as rsync or a bucket's replication. It need not be whole or intact.
type Replica struct{ store *Store }

// OpenReplica opens a folder or a bucket, which is only read.
func (s *Store) OpenReplica(ctx context.Context, where string) (*Replica, error) {
	other, err := reach(ctx, s.client, "", where)
	if err != nil {
		return nil, err
	}
	if _, isBucket := other.backend.(*bucket); !isBucket {
		_, err = os.Stat(other.where)
	}
	return &Replica{other}, err
}

// Repair replaces a file's blob with the replica's, once that has been found to match the voted digest.
// The file itself does not change, so it may be locked. The temporary folder must have room for it.
func (s *Store) Repair(ctx context.Context, file *meta.Attr, from *Replica) error {
	return s.RepairAs(ctx, file, file, from)
}

// RepairAs is Repair from the replica's blob of a twin, which has the same size and digest, as the original of an undeleted file has.
func (s *Store) RepairAs(ctx context.Context, file, twin *meta.Attr, from *Replica) error {
	if twin.Size != file.Size || twin.Digest != file.Digest {
		return ErrCorrupt
	}
	o, err := s.originOf(ctx, file)
	if err != nil {
		return err
	}
	good, err := from.store.Fetch(ctx, twin)
	if err != nil {
		return fmt.Errorf("in %s: %w", from.store.where, err)
	}
	defer good.Close()
	replace := func() error { return s.replace(ctx, o, o.key.encrypt(good, int64(file.Size))) }
	err = replace()
	if errors.Is(err, fs.ErrNotExist) && s.Reachable(ctx) == nil {
		err = errors.Join(s.prepare(ctx, o.cluster), replace()) // its whole subfolder was lost
	}
	if err != nil {
		return err
	}
	err = s.Check(ctx, file, nil)
	if errors.Is(err, ErrHashes) {
		return s.RemakeHashes(ctx, file, nil)
	}
	return err
}

// Mend succeeds if a file's blob is sound, or has been repaired from that of a twin in the same store.
func (s *Store) Mend(ctx context.Context, file, twin *meta.Attr) error {
	err := s.Check(ctx, file, nil)
	if err == nil || IsSilence(err) || errors.Is(err, ErrCold) {
		return err
	}
	return s.RepairAs(ctx, file, twin, &Replica{s})
}

func (f *folder) replace(_ context.Context, o origin, data *io.SectionReader) error {
	top, err := os.Stat(f.path)
	if err != nil {
		return err
	}
	dir, err := f.parent(o.name)
	if err != nil {
		return err
	}
	defer dir.Close()
	return f.replaceIn(dir, o, data, top)
}
