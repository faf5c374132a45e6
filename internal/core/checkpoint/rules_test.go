package checkpoint

import (
	"errors"
	"fmt"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wal/waltest"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/disk"
	"ledgerline/internal/lab/simdisk"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

func TestTheWorkOfALaterReleaseIsForeignAndNotDamaged(t *testing.T) {
	failures := map[string]error{
		"a store":       Blame(fmt.Errorf("opening: %w", variant.ErrForeignFormat)),
		"a certificate": checkRules(map[uint64]*wire.Certificate{1: {}, 2: {Rules: uint32(meta.NewestRules + 1)}}),
	}
	_, _, failures["a shelved record"] = openShelf(waltest.Write(t, shelfDir, waltest.Pack([]byte("?"))), 1)

	folder := simdisk.New(0)
	list := []byte(laterFormat + "\x02")
	digest := wire.Hash(list)
	if err := disk.Replace(folder, missingFile, append(digest[:], list...)); err != nil {
		t.Fatal(err)
	}
	_, failures["a resync's progress"] = readMissing(folder)

	for what, err := range failures {
		if !errors.Is(err, node.ErrForeign) || errors.Is(err, node.ErrDamaged) {
			t.Errorf("%s: %v", what, err)
		}
	}
}
