package monitor

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/monitor/rejoin"
)

const (
	stintsName = "stints"
	// slotBytes gives each slot a sector to itself.
	slotBytes = 4096
)

// stintFile keeps rejoin.Stints in two slots that are overwritten in turn. So a torn
// write spoils only news that no peer has been told of, and a full disk is no obstacle.
// A file that is lost is a rollback like any other, which the next admission makes up for.
type stintFile struct {
	serial uint64
	// spoilt says that the file is there, but unreadable or without a sound slot. That is a known loss, as of a disk.
	spoilt bool
}

// slot is followed by its checksum.
type slot struct {
	Serial uint64
	Stints rejoin.Stints
}

func (f *stintFile) read(folder disk.FS) (rejoin.Stints, error) {
	data, err := disk.ReadFile(folder, stintsName)
	if disk.IsUnreadable(err) {
		f.spoilt = true
		return rejoin.Stints{}, nil
	}
	var newest slot
	written := len(data) > 0
	size := binary.Size(newest)
	for ; len(data) >= size+crc32.Size; data = data[min(slotBytes, len(data)):] {
		var s slot
		_, _ = binary.Decode(data, binary.BigEndian, &s) // it is long enough
		if crc32.ChecksumIEEE(data[:size]) == binary.BigEndian.Uint32(data[size:]) && s.Serial > newest.Serial {
			newest = s
		}
	}
	f.serial = newest.Serial
	f.spoilt = written && newest.Serial == 0
	return newest.Stints, err
}

func (f *stintFile) write(folder disk.FS, known rejoin.Stints) error {
	if f.spoilt {
		// A part of a bad sector cannot be overwritten.
		err := folder.Remove(stintsName)
		if err != nil {
			return err
		}
		f.spoilt = false
	}
	f.serial++
	data, err := binary.Append(nil, binary.BigEndian, slot{f.serial, known})
	if err != nil {
		return err
	}
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	file, err := folder.Open(stintsName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(f.serial%2)*slotBytes)
	return errors.Join(err, file.Sync(), file.Close())
}
