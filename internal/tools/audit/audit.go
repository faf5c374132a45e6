// Package audit keeps a cluster's audit log for good, and answers questions from it (docs/operating/AUDIT.md).
//
// Each cell makes a hash chain of pages (spec/SPEC.md §22). An archiver copies them into numbered segments, in a
// compliance vault, and then has the cell delete them. One more chain of segments holds inventories of the tree.
//
//	/.audit/log/CELL/NUMBER           segments, which nobody can change or remove
//	/.audit/index/CELL/FIRST-COUNT    which segments mention an inode or a place; this can be made again
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// Top is the directory that holds the archived log.
	Top       = "/.audit"
	vaultPath = Top + "/log"
	indexPath = Top + "/index"
	// inventories is the name of the chain that belongs to no cell. No cell's name begins so.
	inventories = "_inventory"

	// DefaultLimit is at most 8 GiB of pages, which a cell makes in about eight minutes at its rated load.
	DefaultLimit = 1 << 20
)

var (
	// ErrNeverStarted says that no cell has an audit log.
	ErrNeverStarted = errors.New("the audit log was never started; `ledgerline audit start` does that")
	errNoOperator   = fmt.Errorf("%w: the audit log is for an administrator with uid 0", meta.NotPermitted)
)

// Log is a cluster's audit log, as an operator reaches it.
type Log struct {
	Client *client.Client
	Store  *blob.Store
}

// Settings say what Start records, and for how long.
type Settings struct {
	Mode meta.AuditMode
	// Limit is how many pages a cell may hold that are not archived.
	Limit uint64
	// Keep is the vault's period. Only the first start sets it.
	Keep time.Duration
}

// Current returns the mode and the limit of the first cell that has them, or else the defaults. A stopped log has only its limit.
func Current(ctx context.Context, c *client.Client) (Settings, error) {
	states, err := States(ctx, c)
	if err != nil && !errors.Is(err, ErrNeverStarted) {
		return Settings{}, err
	}
	var s Settings
	for _, state := range states {
		s.Mode, s.Limit = cmp.Or(s.Mode, state.Mode), cmp.Or(s.Limit, state.Limit)
	}
	return Settings{Mode: cmp.Or(s.Mode, meta.AuditOpens), Limit: cmp.Or(s.Limit, DefaultLimit)}, nil
}

// Start makes the vault unless it is there, and has every cell record. It is safe to repeat.
func Start(ctx context.Context, c *client.Client, s *client.Session, settings Settings) (meta.Vault, error) {
	if !c.IsOperator() {
		return meta.Vault{}, errNoOperator
	}
	for cell, name := range c.Cells() {
		_, err := askCell(ctx, c, cell, &meta.Request{Op: meta.OpAudit})
		if err != nil {
			return meta.Vault{}, fmt.Errorf("%s: %w", name, err)
		}
	}
	vault, err := makeVault(ctx, c, s, settings.Keep)
	if err != nil {
		return vault, err
	}
	for cell, name := range c.Cells() {
		_, err = askCell(ctx, c, cell, &meta.Request{Op: meta.OpSetAudit, Mode: uint32(settings.Mode), Size: settings.Limit})
		if err != nil {
			return vault, fmt.Errorf("%s: %w", name, err)
		}
	}
	return vault, nil
}

func makeVault(ctx context.Context, c *client.Client, s *client.Session, keep time.Duration) (meta.Vault, error) {
	var dir *meta.Attr
	for _, path := range []string{Top, indexPath, vaultPath} {
		var err error
		dir, err = makeDirectory(ctx, s.Bulk(), path)
		if err != nil {
			return meta.Vault{}, err
		}
	}
	_, err := s.MakeVault(ctx, vaultPath, meta.Compliance, keep, meta.MinTTLMillis*time.Millisecond)
	if err != nil && !errors.Is(err, meta.Exists) {
		return meta.Vault{}, fmt.Errorf("%s: %w", vaultPath, err)
	}
	_, vault, err := c.Usage(ctx, vaultPath)
	switch {
	case err != nil:
		return vault, err
	case vault.Inode != dir.Inode || vault.Mode != meta.Compliance:
		return vault, fmt.Errorf("%s is not a compliance vault of its own", vaultPath)
	}
	return vault, c.ReserveTop(ctx, vault.Inode)
}

// makeDirectory accepts one that is there only if no user can have made it, or can write to it.
func makeDirectory(ctx context.Context, bulk *client.Bulk, path string) (*meta.Attr, error) {
	reply, err := bulk.Do(ctx, &meta.Request{Op: meta.OpStat, Path: path})
	if errors.Is(err, meta.NotFound) {
		reply, err = bulk.Do(ctx, &meta.Request{Op: meta.OpMkdir, Path: path, Mode: 0o700})
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if a := reply.Attr; a.Type != meta.TypeDirectory || a.UID != 0 || a.Mode&0o022 != 0 {
		return nil, fmt.Errorf("the audit log needs %s, which is not a directory that only uid 0 may write; move that away", path)
	}
	return &reply.Attr, nil
}

// Stop has every cell record nothing more, after this act itself.
func Stop(ctx context.Context, c *client.Client) error {
	states, err := States(ctx, c)
	if err != nil {
		return err
	}
	for cell, state := range states {
		if state.Mode == meta.AuditOff {
			continue
		}
		_, err = askCell(ctx, c, cell, &meta.Request{Op: meta.OpSetAudit, Size: state.Limit})
		if err != nil {
			return fmt.Errorf("%s: %w", c.Cells()[cell], err)
		}
	}
	return nil
}

// States returns that of each cell's log, or ErrNeverStarted.
func States(ctx context.Context, c *client.Client) (states []*meta.Audit, err error) {
	if !c.IsOperator() {
		return nil, errNoOperator
	}
	isStarted := false
	for cell, name := range c.Cells() {
		state, err := c.Audit(ctx, cell)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		isStarted = isStarted || state.Next != 0
		states = append(states, state)
	}
	if !isStarted {
		return nil, ErrNeverStarted
	}
	return states, nil
}

// askCell sends a request that is safe to repeat.
func askCell(ctx context.Context, c *client.Client, cell int, request *meta.Request) (*meta.Reply, error) {
	admin, err := c.Admin(c.Cells()[cell])
	if err != nil {
		return nil, err
	}
	return admin.Do(ctx, request)
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
