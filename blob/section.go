package blob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"ledgerline/meta"
)

// sectionAhead is how many pieces a section fetches before they are read.
const sectionAhead = 3

// Section is Read for one pass over a range of a file, as a server makes for each request. It fetches no piece beyond the range,
// and keeps none that it has given. A small file needs no disk. The first bytes have been checked by the time that it returns.
func (s *Store) Section(ctx context.Context, file *meta.Attr, offset, length int64) (io.ReadCloser, error) {
	if offset < 0 || length < 0 || uint64(offset+length) > file.Size {
		return nil, fmt.Errorf("%w: the range is not within the file", meta.Invalid)
	}
	if length == 0 {
		return io.NopCloser(bytes.NewReader(nil)), nil
	}
	o, err := ownOrigin(file) // Read deals with any file that has none
	if err == nil && file.Size <= pieceBytes && file.Digest != (meta.Digest{}) {
		data, err := s.readWhole(ctx, o, file)
		if err != nil {
			return nil, fmt.Errorf("the contents of inode %d, at %q: %w", file.Inode, nameOf(file.Locator), err)
		}
		return io.NopCloser(bytes.NewReader(data[offset:][:length])), nil
	}
	contents, err := s.Read(ctx, file)
	if err != nil {
		return nil, err
	}
	pieces, inPieces := contents.(*pieceReader)
	if !inPieces {
		return struct {
			io.Reader
			io.Closer
		}{io.NewSectionReader(contents, offset, length), contents}, nil
	}
	r := &section{pieces: pieces, next: offset / pieceBytes, offset: offset, end: offset + length}
	err = r.advance()
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (s *Store) readWhole(ctx context.Context, o origin, file *meta.Attr) ([]byte, error) {
	stored, err := s.get(ctx, o.name)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	sum := checksum{newHasher(false), nil}
	data := bytes.NewBuffer(make([]byte, 0, file.Size+bytes.MinRead))
	_, err = data.ReadFrom(io.TeeReader(o.contents(stored, file.Size), sum))
	return data.Bytes(), cmp.Or(err, sum.compare(file.Size, file.Digest))
}

// section reads a range of a blob that has piece hashes.
type section struct {
	pieces *pieceReader
	// coming are being fetched, in order, and next is the index that follows them.
	coming []*piece
	next   int64
	// unread is what is left of the piece in hand, and offset is the byte that follows it.
	unread      []byte
	offset, end int64
}

func (r *section) advance() error {
	for ; len(r.coming) <= sectionAhead && r.next*pieceBytes < r.end; r.next++ {
		p := &piece{index: r.next, fetched: make(chan struct{})}
		r.coming = append(r.coming, p)
		go func() {
			defer close(p.fetched)
			p.data, p.err = r.pieces.fetch(p.index)
		}()
	}
	p := r.coming[0]
	<-p.fetched
	if p.err != nil {
		return fmt.Errorf("%w: byte %d of inode %d, at %q: %v", ErrPiece, r.offset, r.pieces.origin.inode, r.pieces.origin.name, p.err)
	}
	r.coming[0] = nil
	r.coming = r.coming[1:]
	start := p.index * pieceBytes
	r.unread = p.data[r.offset-start : min(int64(len(p.data)), r.end-start)]
	r.offset += int64(len(r.unread))
	return nil
}

func (r *section) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.offset == r.end {
			return 0, io.EOF
		}
		err := r.advance()
		if err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *section) Close() error { return r.pieces.Close() }
