package console

import (
	"cmp"
	"context"
	"errors"
	"math"
	"path/filepath"
	"slices"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/internal/input"
	"ledgerline/internal/tools/health"
	"ledgerline/meta"
)

const (
	// maxTopLevel bounds the names that are looked at in a cell's root, which may hold any number of files.
	maxTopLevel = 20_000
	// namesPerRead is how many names of a listing cost a cell as much as one read.
	namesPerRead = 16
	shownVolumes = 10
)

// fullness is what one cell holds. It is the sum of the accounts that the cell keeps, so no tree is walked.
type fullness struct {
	// These are floats since they are only shown, and a sum of accounts can pass any integer.
	Files float64 `json:"files"`
	Bytes float64 `json:"bytes"`
	// Uncounted are the accounts of which the sums lack a figure.
	Uncounted int `json:"uncounted,omitempty"`
	// IsPartial says that the root has more than maxTopLevel names, and the rest were left out.
	IsPartial bool             `json:"is_partial,omitempty"`
	Trash     archive.TrashSum `json:"trash"`
	// TrashPeriod is as `trash period` prints it.
	TrashPeriod string `json:"trash_period"`

	Volumes int `json:"volumes"`
	// Vaults counts only those at the top level. Others could be found only by a walk.
	Vaults int `json:"vaults"`
	// Full counts the accounts that are at some limit.
	Full int `json:"full"`
	// Fullest are the first of the root, the volumes and the vaults, and Unlisted counts the others.
	Fullest  []volume `json:"fullest"`
	Unlisted int      `json:"unlisted"`
}

// volume is the root, or a top-level directory that is a volume or a vault.
type volume struct {
	Path string `json:"path"`
	// The figures are zero for a vault that is counted with the root.
	HasAccount bool   `json:"has_account"`
	Files      figure `json:"files"`
	Bytes      figure `json:"bytes"`
	Trash      figure `json:"trash"`
	// AwaitsCount says that what it held before its first quota is still counted with the root.
	AwaitsCount bool   `json:"awaits_count,omitempty"`
	VaultMode   string `json:"vault_mode,omitempty"`
	VaultPeriod string `json:"vault_period,omitempty"`
}

// figure is an amount and its limit, which is 0 if there is none.
type figure struct {
	Used   uint64 `json:"used"`
	Limit  uint64 `json:"limit"`
	IsLost bool   `json:"is_lost,omitempty"`
	// Share is 1 or more only if the limit is reached.
	Share float64 `json:"share"`
}

func figureOf(used, limit uint64) figure {
	f := figure{Used: used, Limit: limit}
	if limit != 0 {
		f.Share = float64(used) / float64(limit)
	}
	if used < limit {
		f.Share = min(f.Share, math.Nextafter(1, 0))
	}
	return f
}

func countOf(used int64, limit uint64) figure {
	if client.HasLostCount(used) {
		return figure{Limit: limit, IsLost: true, Share: figureOf(limit, limit).Share}
	}
	return figureOf(uint64(used), limit)
}

func (v volume) share() float64 { return max(v.Files.Share, v.Bytes.Share, v.Trash.Share) }

// readFullness asks the cells that answer, and only while a page is open.
func (c *console) readFullness(ctx context.Context, now time.Time, cluster *client.Client, status *client.Status) {
	if now.Sub(time.Unix(0, c.pageAskedAt.Load())) > freshFor {
		return
	}
	if cluster.User().UID != 0 {
		const why = "only an administrator's console is shown this"
		c.store.refuse(why)
		for _, cell := range status.Cells {
			c.memoryOf(cell.Name).fullness.refuse(why)
		}
		return
	}
	for i, cell := range status.Cells {
		if health.Answers(cell) {
			c.memoryOf(cell.Name).fullness.refresh(now, func() (fullness, int, error) { return sumCell(ctx, cluster, i, cell.Name, maxTopLevel) })
		}
	}
	if slices.ContainsFunc(status.Cells, health.Answers) {
		c.store.refresh(now, func() (storeRoom, int, error) {
			room, err := measureStore(ctx, cluster)
			return room, 2, err
		})
	}
}

// sumCell asks for the account of each top-level directory, one at a time, since a cell has no list of its volumes.
func sumCell(ctx context.Context, cluster *client.Client, cell int, name string, maxNames int) (f fullness, reads int, err error) {
	root, err := cluster.UsageIn(ctx, cell, 0)
	if err != nil {
		return f, 1, err
	}
	f.Trash, f.TrashPeriod = archive.TrashSumOf(name, root.Gauges), input.Period(root.Gauges.Period()).String()
	f.add("/", root, true, root.Vault.Inode != 0)
	names := 0
	reads = 2
	for entry, err := range cluster.ListRootOf(ctx, cell, "") {
		if err != nil {
			return f, reads, err
		}
		if names == maxNames {
			f.IsPartial = true
			break
		}
		names++
		if names%namesPerRead == 0 {
			reads++
		}
		if entry.Attr.Type != meta.TypeDirectory {
			continue
		}
		reads++
		reply, err := cluster.UsageIn(ctx, cell, entry.Attr.Inode)
		if errors.Is(err, meta.NotFound) { // it has just been removed
			continue
		}
		if err != nil {
			return f, reads, err
		}
		isVolume := reply.Usage.Account == entry.Attr.Inode
		if isVolume {
			f.Volumes++
		}
		f.add("/"+entry.Name, reply, isVolume, reply.Vault.Inode == entry.Attr.Inode)
	}
	return f, reads, nil
}

func (f *fullness) add(path string, reply *meta.Reply, hasAccount, isVault bool) {
	if !hasAccount && !isVault {
		return
	}
	v := volume{Path: path, HasAccount: hasAccount}
	if hasAccount {
		u := reply.Usage
		v.AwaitsCount = u.Unmark()
		v.Files, v.Bytes = countOf(u.Files, u.FileLimit), countOf(u.Bytes, u.ByteLimit)
		v.Trash = figureOf(reply.Gauges.VolumeBytes, client.TrashLimitOf(u, reply.Gauges))
	}
	if isVault {
		f.Vaults++
		v.VaultMode = cmp.Or(archive.RetainModeNames[reply.Vault.Mode], "none")
		v.VaultPeriod = input.Period(time.Duration(reply.Vault.PeriodSeconds) * time.Second).String()
	}
	f.Files += float64(v.Files.Used)
	f.Bytes += float64(v.Bytes.Used)
	if v.Files.IsLost || v.Bytes.IsLost {
		f.Uncounted++
	}
	if v.share() >= 1 {
		f.Full++
	}
	f.list(v)
}

func (f *fullness) list(v volume) {
	f.Fullest = append(f.Fullest, v)
	slices.SortStableFunc(f.Fullest, func(a, b volume) int {
		return cmp.Or(cmp.Compare(b.share(), a.share()), cmp.Compare(b.Bytes.Used, a.Bytes.Used))
	})
	if len(f.Fullest) > shownVolumes {
		f.Fullest = f.Fullest[:shownVolumes]
		f.Unlisted++
	}
}

// storeRoom is the disk under a store that is a folder. A bucket has no size.
type storeRoom struct {
	IsBucket bool   `json:"is_bucket,omitempty"`
	Bytes    figure `json:"bytes"`
}

// measureStore reaches no bucket, for which the console need have no keys.
func measureStore(ctx context.Context, cluster *client.Client) (storeRoom, error) {
	where, err := blob.Where(ctx, cluster)
	if err != nil {
		return storeRoom{}, err
	}
	if !filepath.IsAbs(where) {
		return storeRoom{IsBucket: true}, nil
	}
	// Its marker shows that this machine's folder of that name is the store.
	store, err := blob.OpenUnnoticed(ctx, cluster, where)
	if err != nil {
		return storeRoom{}, err
	}
	total, free, err := store.Space()
	return storeRoom{Bytes: figureOf(total-min(free, total), total)}, err
}
