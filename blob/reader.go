package blob

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// cachedPieces bounds the memory that all readers of a store keep.
	cachedPieces = 128
	// maxAhead is how many pieces a reader that goes in order fetches before it needs them.
	maxAhead = 16
)

// ErrPiece says that a reader could not get a piece intact.
var ErrPiece = errors.New("a piece cannot be read")

// ErrPieceGone is the ErrPiece for a blob that the store no longer has. It may have been collected since it was opened.
var ErrPieceGone = fmt.Errorf("%w, since its blob is gone", ErrPiece)

// Read is Fetch, except that it fetches and checks a file with piece hashes only where it is read. Such
// a reader needs no disk, works until ctx ends, and may fail with ErrPiece. Any other reader is Fetch's *os.File.
func (s *Store) Read(ctx context.Context, file *meta.Attr) (client.ContentsReader, error) {
	file, err := s.located(ctx, file)
	if err != nil {
		return nil, err
	}
	o, err := ownOrigin(file)
	if err == nil && o.root != "" {
		hashes, err := s.getHashes(ctx, o, file)
		if err == nil {
			return s.newPieceReader(ctx, o, int64(file.Size), hashes), nil
		}
		if errors.Is(err, errStalled) { // the blob would only take as long to fail
			return nil, fmt.Errorf("reading %s: %w", o.name, err)
		}
	}
	scratch, err := s.Fetch(ctx, file)
	if err != nil {
		return nil, err
	}
	return scratch, nil
}

// pieceReader reads one blob by ranges. Any number of goroutines may use it.
type pieceReader struct {
	store  *Store
	ctx    context.Context
	cancel func()
	origin origin
	size   int64
	hashes []byte
	// getRange is the store's, unless the blob is only staged.
	getRange func(ctx context.Context, name string, buffer []byte, offset int64) error

	// next follows the piece that was read last, and ahead is how many from there on have been asked for. The cache's mu guards both.
	next, ahead int64
}

func (s *Store) newPieceReader(ctx context.Context, o origin, size int64, hashes []byte) *pieceReader {
	ctx, cancel := context.WithCancel(ctx)
	return &pieceReader{store: s, ctx: ctx, cancel: cancel, origin: o, size: size, hashes: hashes, getRange: s.getRange, next: -1}
}

func (r *pieceReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	for count < len(buffer) {
		if offset >= r.size {
			return count, io.EOF
		}
		data, err := r.piece(offset / pieceBytes)
		if err != nil {
			// The cause must not pass for one about the file, which exists even if its blob does not.
			kind := ErrPiece
			if errors.Is(err, fs.ErrNotExist) {
				kind = ErrPieceGone
			}
			return count, fmt.Errorf("%w: byte %d of inode %d, at %q: %v", kind, offset, r.origin.inode, r.origin.name, err)
		}
		copied := copy(buffer[count:], data[offset%pieceBytes:])
		count += copied
		offset += int64(copied)
	}
	return count, nil
}

func (r *pieceReader) piece(index int64) ([]byte, error) {
	cache := &r.store.cache
	cache.mu.Lock()
	r.readAhead(index)
	p := cache.get(r, index)
	cache.mu.Unlock()
	<-p.fetched
	return p.data, p.err
}

// readAhead is called before a piece is read. It needs the cache's mu.
func (r *pieceReader) readAhead(index int64) {
	cache := &r.store.cache
	switch {
	case index == r.next-1, index == r.next-2: // reads that were sent together arrive in any order
		return
	case index != r.next, r.ahead > 0 && cache.find(r, index) < 0: // other readers may have pushed it out unread
		r.ahead = 0
	default:
		r.ahead = min(2*r.ahead+1, maxAhead)
	}
	r.next = index + 1
	if r.ahead == maxAhead {
		// A long pass would fill the cache with pieces that nobody reads again.
		cache.drop(func(p *piece) bool { return p.reader == r && p.index == index-3 })
	}
	for wanted := r.next; wanted < r.next+r.ahead && wanted*pieceBytes < r.size; wanted++ {
		cache.get(r, wanted)
	}
}

func (r *pieceReader) fetch(index int64) ([]byte, error) {
	offset := index * pieceBytes
	data := make([]byte, min(pieceBytes, r.size-offset))
	err := r.ctx.Err()
	if err == nil {
		err = r.getRange(r.ctx, r.origin.name, data, offset)
	}
	if err != nil {
		return nil, err
	}
	r.origin.key.apply(data, offset)
	if sha256.Sum256(data) != [sha256.Size]byte(r.hashes[index*sha256.Size:]) {
		return nil, ErrCorrupt
	}
	return data, nil
}

func (r *pieceReader) Close() error {
	r.cancel()
	r.store.cache.mu.Lock()
	defer r.store.cache.mu.Unlock()
	r.store.cache.drop(func(p *piece) bool { return p.reader == r })
	return nil
}

// piece has its data, which has been checked, or else its err, once fetched is closed.
type piece struct {
	reader  *pieceReader
	index   int64
	fetched chan struct{}
	data    []byte
	err     error
}

// pieceCache has the pieces that were used last, the oldest first. Its methods need mu.
type pieceCache struct {
	mu     sync.Mutex
	pieces []*piece
}

func (c *pieceCache) find(r *pieceReader, index int64) int {
	return slices.IndexFunc(c.pieces, func(p *piece) bool { return p.reader == r && p.index == index })
}

func (c *pieceCache) drop(unwanted func(*piece) bool) {
	c.pieces = slices.DeleteFunc(c.pieces, unwanted)
}

// get begins to fetch a piece that it lacks. It keeps no failure, so the next read tries again.
func (c *pieceCache) get(r *pieceReader, index int64) *piece {
	at := c.find(r, index)
	if at >= 0 {
		p := c.pieces[at]
		c.pieces = append(slices.Delete(c.pieces, at, at+1), p)
		return p
	}
	if len(c.pieces) == cachedPieces {
		c.pieces = slices.Delete(c.pieces, 0, 1)
	}
	p := &piece{reader: r, index: index, fetched: make(chan struct{})}
	c.pieces = append(c.pieces, p)
	go func() {
		defer close(p.fetched)
		p.data, p.err = r.fetch(index)
		if p.err != nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.drop(func(other *piece) bool { return other == p })
		}
	}()
	return p
}
