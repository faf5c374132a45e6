package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"ledgerline/meta"
)

const (
	// auditModeTime is how long a client goes by what a cell said of its audit log. Only an administrator depends on
	// that, since the cell gives a user no locator without an open.
	auditModeTime = time.Second
	// openerTTL is how long a client that has ended leaves the session of its recorded opens behind.
	openerTTL = 5 * time.Second
)

// ErrReplaced says that a file has other contents than the attributes in hand show. Stat it again.
var ErrReplaced = fmt.Errorf("the file has been given other contents, so these may be gone: %w", fs.ErrNotExist)

// opener opens the files that a client reads, in the cells that record that.
type opener struct {
	// modes has an *auditMode for each cell's index.
	modes sync.Map

	mu      sync.Mutex
	session *Session
}

type auditMode struct {
	mu         sync.Mutex
	mode       meta.AuditMode
	knownUntil time.Duration
}

// Audit returns the state of the audit log of the cell with an index. That is zero before rules 9.
func (c *Client) Audit(ctx context.Context, cell int) (*meta.Audit, error) {
	k, err := c.cell(cell)
	if err != nil {
		return nil, err
	}
	reply, err := k.do(ctx, nil, &meta.Request{Op: meta.OpAudit})
	switch {
	case errors.Is(err, meta.Invalid):
		return new(meta.Audit), nil
	case err != nil:
		return nil, err
	}
	return reply.Audit, nil
}

// OpenToRead comes before a regular file's contents are read, and returns the attributes to read them by. If the file's cell
// records opens it opens the file, and closes it again. The audit log then has that or its refusal, and a user is given
// the locator that all other replies withhold. Name is the file's in its Parent, or empty if that is not known.
func (c *Client) OpenToRead(ctx context.Context, file *meta.Attr, name string) (*meta.Attr, error) {
	if file.Locator != meta.WithheldLocator {
		isRecorded, err := c.recordsOpens(ctx, meta.CellOf(file.Inode))
		if err != nil || !isRecorded {
			return file, err
		}
	}
	// With Created an owner may read whatever the mode, as she may where nothing is recorded.
	opened, err := c.openBriefly(ctx, meta.Request{At: file.Inode, HintAt: file.Parent, HintName: name, Flags: meta.Created})
	if err != nil {
		return nil, err
	}
	if opened.Digest != file.Digest || opened.Size != file.Size {
		return nil, ErrReplaced
	}
	located := *file
	located.Locator = opened.Locator
	return &located, nil
}

// RecordDenial is for a reader whose Stat of a path was denied. No read leaves an event, so it tries to open the path if any cell records that.
func (c *Client) RecordDenial(ctx context.Context, path string) {
	for cell := range c.cells() {
		isRecorded, _ := c.recordsOpens(ctx, cell) // the caller has its answer already
		if isRecorded {
			_, _ = c.openBriefly(ctx, meta.Request{Path: path, Flags: meta.Follow})
			return
		}
	}
}

func (c *Client) recordsOpens(ctx context.Context, cell int) (bool, error) {
	stored, _ := c.opener.modes.LoadOrStore(cell, new(auditMode))
	m := stored.(*auditMode)
	m.mu.Lock()
	defer m.mu.Unlock()
	if asked := now(); asked >= m.knownUntil {
		log, err := c.Audit(ctx, cell)
		if err != nil {
			return false, err
		}
		m.mode, m.knownUntil = log.Mode, asked+auditModeTime
	}
	return m.mode == meta.AuditOpens, nil
}

func (c *Client) openBriefly(ctx context.Context, open meta.Request) (*meta.Attr, error) {
	open.Op, open.Access = meta.OpOpen, meta.Read
	var ended *Session
	for {
		s, err := c.openerSession(ctx, ended)
		if err != nil {
			return nil, preliminary(err)
		}
		reply, err := s.Bulk().Do(ctx, &open)
		if errors.Is(err, meta.SessionEnded) && ended == nil {
			ended = s
			continue
		}
		if err != nil {
			return nil, preliminary(err)
		}
		s.Go(&meta.Request{Op: meta.OpClose, Handle: reply.Handle}, func(*meta.Reply, error) {}) // or else it ends with the session
		return &reply.Attr, nil
	}
}

// openerSession returns any but the one that has ended, which may be nil.
func (c *Client) openerSession(ctx context.Context, ended *Session) (s *Session, err error) {
	o := &c.opener
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.session != nil && o.session == ended {
		ended.Abandon()
		o.session = nil
	}
	if o.session == nil {
		o.session, err = c.OpenSession(ctx, openerTTL)
	}
	return o.session, err
}
