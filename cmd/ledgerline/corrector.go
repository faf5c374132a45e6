package main

import (
	"errors"
	"math/rand/v2"
	"slices"

	"ledgerline/client"
	"ledgerline/internal/tools/backup"
	"ledgerline/meta"
)

// corrector mends one account's figures by what surveys find. To set a figure undoes any write since it was read, and to add
// the difference goes wrong if another count adds it too. So only a further survey shows that a correction was exact.
type corrector struct {
	*invocation
	dir                uint64
	hasTried, hasAdded bool
	// added is the last difference, and hasRival says that another count has been seen to add the same.
	added    [2]int64
	hasRival bool
}

func (c *corrector) correct(counted backup.Account) error {
	now, err := c.usageOf(c.dir)
	if err != nil {
		return err
	}
	isFirst := !c.hasTried
	c.hasTried = true
	switch {
	case isFirst && now.Files == counted.Files && now.Bytes == counted.Bytes:
		return c.setUsage(c.dir, counted.TrueFiles, counted.TrueBytes) // it seems to be at rest
	case isFirst && uint64(now.Files) == counted.TrueFiles && uint64(now.Bytes) == counted.TrueBytes:
		return nil // another count seems to have mended it
	case !slices.ContainsFunc([]int64{now.Files, now.Bytes, counted.Files, counted.Bytes, int64(counted.TrueBytes)}, client.HasLostCount):
		err = c.add(counted)
		if !errors.Is(err, client.ErrOlderRules) {
			return err
		}
	}
	return c.setUsage(c.dir, corrected(now.Files, counted.Files, counted.TrueFiles), corrected(now.Bytes, counted.Bytes, counted.TrueBytes))
}

// add leaves every other turn, by lot, to a rival. Two counts would otherwise overshoot in step for good.
func (c *corrector) add(counted backup.Account) error {
	lacking := [2]int64{int64(counted.TrueFiles) - counted.Files, int64(counted.TrueBytes) - counted.Bytes}
	c.hasRival = c.hasRival || lacking == [2]int64{-c.added[0], -c.added[1]}
	if c.hasRival && rand.N(2) == 0 {
		return nil
	}
	_, err := c.session.Do(c.ctx, &meta.Request{
		Op: meta.OpSetUsage, Flags: meta.Relative, At: c.dir,
		Files: counted.TrueFiles, Size: counted.TrueBytes, Start: uint64(counted.Files), Length: uint64(counted.Bytes),
	})
	if err == nil {
		c.added, c.hasAdded = lacking, true
	}
	return err
}

// corrected returns the true value of a figure that has moved since it was counted. One that was lost has not moved.
func corrected(now, then int64, counted uint64) uint64 {
	switch {
	case client.HasLostCount(now) || client.HasLostCount(then) || counted == meta.Uncounted:
		return counted
	case now >= then:
		return addBytes(counted, uint64(now-then))
	}
	return counted - min(counted, uint64(then-now))
}
