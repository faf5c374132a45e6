package evidence

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// A receipt is lines of JSON. The first has a signed Stat of a path. Then comes one of each directory above it, whose holds may
// bind it, and a signed page of each directory beneath it, breadth first.
// Which reads it must have follows from the replies, so none can be left out. Every later release must accept it.

// ReceiptPrefix begins every receipt.
const ReceiptPrefix = `{"ledgerline_receipt":1,`

const (
	proofsAtOnce = 16
	// proofTries outlasts a seat that signs falsely, or is heard only through the leader.
	proofTries = 20
	// maxLineBytes is far more than a page of the longest paths takes.
	maxLineBytes = 64 << 20
)

// Deposited is an entry that a receipt proves, or a directory above those that has a hold.
type Deposited struct {
	Path        string    `json:"path"`
	Type        string    `json:"type"`
	Size        uint64    `json:"size"`
	Digest      string    `json:"digest,omitempty"`
	Target      string    `json:"target,omitempty"`
	Changed     time.Time `json:"changed"`
	RetainMode  string    `json:"retain_mode,omitempty"`
	RetainUntil time.Time `json:"retain_until,omitzero"`
	Holds       []string  `json:"holds,omitempty"`
	// Directory is the cell's own number of the one that it is in, if no path can reach that.
	Directory uint64 `json:"-"`
}

type receiptLine struct {
	Format int `json:"ledgerline_receipt"`
	// These are for people. A check makes them again from the proof.
	Entries []Deposited `json:"entries"`
	Cell    string      `json:"cell"`
	Signers [2]string   `json:"signers"`

	Proof []byte `json:"proof"`
}

// TakeReceipt writes one for all that is at a path, which has no symlink, in the cell of an inode. It checks it meanwhile, and visits its entries.
func TakeReceipt(ctx context.Context, c *client.Client, trust pki.Trust, inode uint64, top string, to io.Writer, visit func(*Deposited)) error {
	cell, err := c.Admin(c.CellOf(inode))
	if err != nil {
		return err
	}
	r := newReceipt(trust, top, visit)
	for len(r.wanted) > 0 {
		proofs := make([][]byte, min(len(r.wanted), proofsAtOnce))
		var asking errgroup.Group
		for i := range proofs {
			asking.Go(func() (err error) {
				proofs[i], err = askForProof(ctx, cell, r.trust, r.wanted[i])
				return err
			})
		}
		err = asking.Wait()
		for i := 0; err == nil && i < len(proofs); i++ {
			var line []byte
			line, err = r.add(proofs[i])
			if err == nil {
				_, err = to.Write(line)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func askForProof(ctx context.Context, cell client.Admin, trust pki.Trust, w wantedRead) ([]byte, error) {
	for try := 1; ; try++ {
		reply, err := cell.Do(ctx, &w.request)
		if err == nil {
			_, err = checkProof(trust, []byte(reply.Value))
		}
		if err == nil {
			return []byte(reply.Value), nil
		}
		if try == proofTries || ctx.Err() != nil || errors.As(err, new(meta.Code)) && !client.IsOutage(err) {
			return nil, fmt.Errorf("no proof of %q: %w", w.path, err)
		}
		time.Sleep(time.Duration(try) * 20 * time.Millisecond)
	}
}

// CheckReceipt fails unless a receipt is whole and unchanged, and two variants have signed all of it. Keys that have since been retired still count.
// It visits the entries as it goes, so they are proven only once it has succeeded.
func CheckReceipt(trust pki.Trust, from io.Reader, visit func(*Deposited)) error {
	var r *receipt
	lines := bufio.NewReader(from)
	for number := 1; ; number++ {
		text, err := readLine(lines)
		switch {
		case err == io.EOF && len(text) == 0 && r != nil && len(r.wanted) == 0:
			return nil
		case err == io.EOF:
			return errors.New("it is cut short")
		case err != nil:
			return err
		}
		var line receiptLine
		if json.Unmarshal(text, &line) != nil {
			return fmt.Errorf("line %d is not a receipt's", number)
		}
		if r == nil {
			first, _ := checkProof(trust.Ever(), line.Proof) // add checks it again
			r = newReceipt(trust, first.request.Path, visit)
		}
		wanted, err := r.add(line.Proof)
		if err == nil && !bytes.Equal(text, wanted) {
			err = errors.New("it says other things than its proof")
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
}

func readLine(from *bufio.Reader) (line []byte, err error) {
	for err = bufio.ErrBufferFull; err == bufio.ErrBufferFull && len(line) < maxLineBytes; {
		var part []byte
		part, err = from.ReadSlice('\n')
		line = append(line, part...)
	}
	return line, err
}

// receipt is one while it is made or checked.
type receipt struct {
	trust pki.Trust
	visit func(*Deposited)
	top   string
	// wanted are the reads that it has yet to prove, in order.
	wanted []wantedRead
	cell   string
}

// wantedRead is a request about a whole path.
type wantedRead struct {
	request meta.Request
	path    string
}

func newReceipt(trust pki.Trust, top string, visit func(*Deposited)) *receipt {
	r := &receipt{trust: trust.Ever(), visit: visit, top: top, wanted: []wantedRead{proofOf(meta.OpStat, top)}}
	for above := top; path.Dir(above) != above; {
		above = path.Dir(above)
		r.wanted = append(r.wanted, proofOf(meta.OpStat, above))
	}
	return r
}

func proofOf(op meta.Op, path string) wantedRead {
	return wantedRead{meta.Request{Op: op, Flags: meta.ProofFlags | meta.NoSymlinks, Path: path}, path}
}

// firstPageOf names a directory that no one path can reach by the number that its parent's page has proved.
func firstPageOf(path string, inode uint64) wantedRead {
	w := proofOf(meta.OpList, path)
	if len(path) > meta.MaxPath || strings.Count(path, "/") > meta.MaxSteps {
		w.request.At, w.request.Path = inode, ""
	}
	return w
}

// add checks the next proof, and returns its line.
func (r *receipt) add(proof []byte) ([]byte, error) {
	p, err := checkProof(r.trust, proof)
	if err != nil {
		return nil, err
	}
	if len(r.wanted) == 0 || p.request != r.wanted[0].request || r.cell != "" && r.cell != p.signers[0].Cell {
		return nil, errors.New("it proves another read than the one that comes next")
	}
	read := r.wanted[0]
	r.wanted, r.cell = r.wanted[1:], p.signers[0].Cell
	line := receiptLine{Format: 1, Entries: []Deposited{}, Cell: r.cell, Proof: proof}
	for i, signer := range p.signers {
		line.Signers[i] = signer.ID + " " + signer.Variant
	}
	isAbove := p.request.Op == meta.OpStat && p.request.Path != r.top
	show := func(path string, a *meta.Attr) {
		entry := depositedOf(path, a)
		entry.Directory = p.request.At
		line.Entries = append(line.Entries, entry)
		r.visit(&entry)
		if a.Type == meta.TypeDirectory && !isAbove {
			r.wanted = append(r.wanted, firstPageOf(path, a.Inode))
		}
	}
	if p.request.Op == meta.OpStat && (!isAbove || len(p.reply.Attr.Holds) > 0) {
		show(p.request.Path, &p.reply.Attr)
	}
	for name, attr := range p.reply.Page.All() {
		show(path.Join(read.path, name), attr)
	}
	if p.reply.More {
		read.request.Name = p.reply.Page.Last
		r.wanted = append(r.wanted, read)
	}
	text, err := json.Marshal(line)
	return append(text, '\n'), err
}

func depositedOf(path string, a *meta.Attr) Deposited {
	d := Deposited{
		Path: path, Type: archive.TypeNames[a.Type], Size: a.Size, Changed: time.Unix(0, a.Ctime).UTC(),
		RetainMode: archive.RetainModeNames[a.RetainMode], Holds: a.Holds,
	}
	switch a.Digest {
	case meta.Digest{}:
	case meta.HiddenDigest:
		d.Digest = "hidden"
	default:
		d.Digest = hex.EncodeToString(a.Digest[:])
	}
	if a.Type == meta.TypeSymlink {
		d.Target = a.Text
	}
	if a.RetainUntil != 0 {
		d.RetainUntil = time.Unix(0, a.RetainUntil).UTC()
	}
	return d
}
