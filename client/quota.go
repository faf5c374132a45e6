package client

import (
	"context"
	"time"

	"ledgerline/meta"
)

// The writes in this file are for operators: administrators whose uid is 0.

// Usage returns the account that a path is counted in, and the vault that it is in, whose
// Inode is 0 if there is none. For a directory they are those of its entries.
func (c *Client) Usage(ctx context.Context, path string) (meta.Usage, meta.Vault, error) {
	reply, err := c.Do(ctx, &meta.Request{Op: meta.OpUsage, Path: path, Flags: meta.Follow})
	if err != nil {
		return meta.Usage{}, meta.Vault{}, err
	}
	return reply.Usage, reply.Vault, nil
}

// UsageIn returns the Usage, Vault and Gauges of a directory in one cell, or with 0 of that cell's own root. It needs no other cell.
func (c *Client) UsageIn(ctx context.Context, cell int, directory uint64) (*meta.Reply, error) {
	k, err := c.cell(cell)
	if err != nil {
		return nil, err
	}
	return k.do(ctx, nil, &meta.Request{Op: meta.OpUsage, At: directory, Flags: meta.WithDetails})
}

// HasLostCount reports whether a figure of an account is no count. It then fills any limit.
func HasLostCount(figure int64) bool { return figure < 0 || figure == meta.Uncounted }

// SetQuota limits the files and bytes of a top-level directory. A limit of 0 is none.
// Counting starts at the first call, so what the directory already holds needs SetUsage.
func (s *Session) SetQuota(ctx context.Context, dir string, files, bytes uint64) error {
	return errorOf(s.Do(ctx, &meta.Request{Op: meta.OpSetQuota, Path: dir, Flags: meta.Follow, Files: files, Size: bytes}))
}

// SetUsage says how many files and bytes a directory that has a quota holds.
func (s *Session) SetUsage(ctx context.Context, dir string, files, bytes uint64) error {
	return errorOf(s.Do(ctx, &meta.Request{Op: meta.OpSetUsage, Path: dir, Flags: meta.Follow, Files: files, Size: bytes}))
}

// SetShares multiplies the sessions, handles, leases, retry records and watches that a name may have in each cell.
func (c *Client) SetShares(ctx context.Context, name string, shares uint32) error {
	return c.setInEveryCell(ctx, &meta.Request{Op: meta.OpSetShares, Name: name, Limit: shares})
}

// SetLongestTerm sets the longest retention that anybody but an operator may ask for.
func (c *Client) SetLongestTerm(ctx context.Context, term time.Duration) error {
	return c.setInEveryCell(ctx, &meta.Request{Op: meta.OpSetLongestTerm, Period: seconds(term)})
}

// EndSessions ends a name's sessions and watches in every cell. A session that has a
// lease answers nothing more, but lasts until its deadline unless the flags have meta.Override.
// The name can open new ones until its certificates are revoked.
func (c *Client) EndSessions(ctx context.Context, name string, flags meta.Flags) error {
	return c.tellEveryCell(ctx, &meta.Request{Op: meta.OpRevoke, Name: name, Flags: flags})
}
