package monitor

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/monitor/clock"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	reckoningName = "reckoning"
	// reckoningGrain is the least change that is worth a write, and the least time between two.
	reckoningGrain = time.Second
)

// reckoning is a clock.Reckoner that outlasts its process. So a clock that
// is set while the monitor is down is not taken for time that has passed.
type reckoning struct {
	clock.Reckoner
	// worker is nil where the machine's boots cannot be told apart.
	worker node.Worker
	boot   [32]byte
	// startedAt is how long after the boot this instance began.
	startedAt time.Duration

	saved      savedReckoning
	saving     bool
	nextSaveAt time.Duration
}

// savedReckoning is followed by its checksum.
type savedReckoning struct {
	Boot     [32]byte
	BootedAt int64
	Gained   time.Duration
}

// openReckoning goes without a file that it cannot read, since the other monitors make up for it.
func openReckoning(env node.Env) reckoning {
	boot, startedAt := env.Boot()
	if boot == "" {
		return reckoning{}
	}
	r := reckoning{worker: env.NewWorker(reckoningName), boot: wire.Hash([]byte(boot)), startedAt: startedAt}
	data, err := disk.ReadFile(env.Disk(), reckoningName)
	size := binary.Size(r.saved)
	if err != nil || len(data) != size+crc32.Size || crc32.ChecksumIEEE(data[:size]) != binary.BigEndian.Uint32(data[size:]) {
		return r
	}
	_, _ = binary.Decode(data, binary.BigEndian, &r.saved) // it is long enough
	r.Gained = r.saved.Gained
	if r.saved.Boot == r.boot {
		r.Origin = r.saved.BootedAt + int64(startedAt)
	}
	return r
}

// save writes the file if it is out of date. Among sound clocks, that is once for each boot.
func (r *reckoning) save(env node.Env) {
	if r.worker == nil || r.Origin == 0 || r.saving {
		return
	}
	next := savedReckoning{Boot: r.boot, BootedAt: r.Origin - int64(r.startedAt), Gained: r.Gained}
	change := max(time.Duration(next.BootedAt-r.saved.BootedAt).Abs(), (next.Gained - r.saved.Gained).Abs())
	if next.Boot == r.saved.Boot && change < reckoningGrain || env.Now() < r.nextSaveAt {
		return
	}
	r.saving = true
	var err error
	r.worker.Do(func() error {
		data, _ := binary.Append(nil, binary.BigEndian, next) // it has a fixed size
		err = disk.Replace(env.Disk(), reckoningName, binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
		return nil // a full disk must not end the monitor for this
	}, func() {
		r.saving = false
		r.nextSaveAt = env.Now() + reckoningGrain
		if err == nil {
			r.saved = next
		}
	})
}
