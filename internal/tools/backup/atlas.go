package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"os"
	"sort"

	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// atlasRowBytes holds a directory's number, its parent's, and the offset and length of its name.
const atlasRowBytes = 8 + 8 + 8 + 1

// atlas keeps the place of every directory on disk, so that a report can give a few of them by path.
// Directories are added in ascending order, which lets their rows be found by bisection.
type atlas struct {
	scratch     spill.Scratch
	rows, names tape
}

// tape is a scratch file that is appended to, and then read. It is made when first needed.
type tape struct {
	file   *os.File
	buffer *bufio.Writer
	size   int
}

func (t *tape) append(scratch spill.Scratch, data []byte) (err error) {
	if t.file == nil {
		t.file, err = scratch.File()
		if err != nil {
			return err
		}
		t.buffer = bufio.NewWriter(t.file)
	}
	t.size += len(data)
	_, err = t.buffer.Write(data)
	return err
}

func (t *tape) read(offset, length int) (*decoder, error) {
	data := make([]byte, length)
	err := t.buffer.Flush()
	if err == nil {
		_, err = t.file.ReadAt(data, int64(offset))
	}
	return &decoder{left: data}, err
}

func (a *atlas) close() {
	// Closing a file that was never made does no harm.
	a.rows.file.Close()
	a.names.file.Close()
}

func (a *atlas) add(directory uint64, at meta.Place) error {
	row := encoder{}.be64(directory).be64(at.Directory).be64(uint64(a.names.size)).byte(byte(len(at.Name)))
	return errors.Join(a.rows.append(a.scratch, row), a.names.append(a.scratch, []byte(at.Name)))
}

// place is zero for a directory that has none.
func (a *atlas) place(directory uint64) (at meta.Place, failure error) {
	var row *decoder
	_, found := sort.Find(a.rows.size/atlasRowBytes, func(i int) int {
		probed, err := a.rows.read(i*atlasRowBytes, atlasRowBytes)
		failure = cmp.Or(failure, err)
		order := cmp.Compare(directory, probed.be64())
		if order == 0 {
			row = probed
		}
		return order
	})
	if !found || failure != nil {
		return at, failure
	}
	at.Directory = row.be64()
	name, err := a.names.read(int(row.be64()), int(row.byte()))
	at.Name = name.rest()
	return at, err
}

// findPaths follows the last directory that is added.
func (a *atlas) findPaths(ctx context.Context, lists ...[]Inode) error {
	for _, list := range lists {
		for i := range list {
			path, err := a.path(list[i])
			if err != nil {
				return err
			}
			list[i].Path = path
		}
	}
	return ctx.Err()
}

// path ends on a cycle too, since it gives up at meta.MaxPath.
func (a *atlas) path(of Inode) (path string, err error) {
	directory := of.Inode
	if of.at.Directory != 0 {
		directory, path = of.at.Directory, "/"+of.at.Name
	}
	for directory != meta.Root {
		at, err := a.place(directory)
		if err != nil || at.Directory == 0 || len(path) > meta.MaxPath {
			return "..." + path, err
		}
		path = "/" + at.Name + path
		directory = at.Directory
	}
	return cmp.Or(path, "/"), nil
}
