package checkpoint_test

import (
	"testing"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/internal/lab/simdisk"
)

func TestCheckpointsThatWaitForTheDiskShareASync(t *testing.T) {
	const checkpoints = 4
	c := newCell(t, "a1")
	e := c.executors[0]
	syncs, attested := 0, 0
	e.env.Disk().(*simdisk.Disk).Before = func(op simdisk.Op, _ string) error {
		if op == simdisk.Sync {
			syncs++
		}
		return nil
	}
	e.env.OnSend = func(letter nodetest.Letter) {
		attested++
		durable := false
		err := checkpoint.Read(e.env.AfterPowerCut().Disk(), func(number uint64, _ *wire.Certificate, _ record.Batch) error {
			durable = durable || number == letter.GetStatement().GetNumber()
			return nil
		})
		if err != nil || !durable {
			t.Errorf("a power cut would lose what it attests in %v, with the error %v", letter.Message, err)
		}
	}
	// They are empty, since each new segment takes a sync of its own.
	for number := range uint64(checkpoints) {
		e.Make(c.certified()+1+number, nil, chainAt(number))
	}
	for e.env.RunJob() {
	}
	if attested != checkpoints || syncs >= checkpoints {
		t.Errorf("it attested %d checkpoints of %d, with %d syncs", attested, checkpoints, syncs)
	}
}
