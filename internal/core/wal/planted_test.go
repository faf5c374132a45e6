package wal

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"testing"

	"ledgerline/internal/daemon/osdisk"
)

// smallSegments is a real folder whose files are soon reused.
type smallSegments struct{ osdisk.Dir }

func (smallSegments) SegmentBytes() int64 { return testSegmentBytes }

// The attacker knows the salt of the segment that it writes to, as an executor does of its own
// logs. It fills a record with frames for the segment that will next use the same file.
func TestBytesLeftInAReusedFileNeverPassForARecord(t *testing.T) {
	folder := smallSegments{osdisk.Dir(t.TempDir())}
	log, err := Open(folder, dir, nil)
	must(t, err)
	defer log.Close()
	honest, forged := []byte("honest"), []byte("forged")
	planted := log.last()
	future := header{number: planted.number + 2, salt: planted.salt}.inFormat(Format)

	stored := append(bytes.Clone(forged), asItIs)
	bait := append(bytes.Clone(honest), asItIs)
	forgedAt := headerBytes + frameBytes + int64(len(bait))
	future.applyMask(forgedAt, stored)
	bait = binary.BigEndian.AppendUint32(bait, uint32(len(stored)))
	bait = binary.BigEndian.AppendUint32(bait, future.checksum(forgedAt, stored))
	bait = append(bait, stored...)
	planted.applyMask(headerBytes, bait) // the log's own mask takes this off again
	filler := noise(testSegmentBytes)
	_, first := log.Append(bait, filler)
	at, second := log.Append(filler)
	must(t, first, second, log.Sync(), log.Trim(at.Segment))
	_, err = log.Append(honest)
	must(t, err, log.Sync())
	if log.last() != planted || planted.number != future.number {
		t.Fatal("the file was not reused")
	}

	must(t, Read(folder, dir, func(_ Location, record []byte) error {
		if bytes.Equal(record, forged) {
			t.Error("a part of an old record was read as a record")
		}
		return nil
	}))
}

func TestNoTwoSegmentsShareASalt(t *testing.T) {
	seen := map[uint64]bool{}
	for range 2 {
		log, err := Open(smallSegments{osdisk.Dir(t.TempDir())}, dir, nil)
		must(t, err)
		for range 3 {
			_, err = log.Append(noise(testSegmentBytes))
			must(t, err)
			if seen[log.last().salt] {
				t.Errorf("the salt %x is used again", log.last().salt)
			}
			seen[log.last().salt] = true
		}
		must(t, log.Close())
	}
}

// A write that is cut short leaves a record's frame before the old bytes of the file. The attacker has chosen
// both those and the record, so that they differ by a multiple of the CRC's polynomial. That needs no salt.
func TestATornRecordNeverPassesForAnother(t *testing.T) {
	folder := osdisk.Dir(t.TempDir())
	log, err := Open(folder, dir, nil)
	must(t, err)
	defer log.Close()
	at, err := log.Append(noise(100))
	must(t, err, log.Sync())
	castagnoliPolynomial := []byte{0xf1, 0x76, 0xec, 0x05, 0x01}
	torn := make([]byte, len(castagnoliPolynomial))
	_, readErr := log.last().file.ReadAt(torn, at.offset+frameBytes+90)
	subtle.XORBytes(torn, torn, castagnoliPolynomial)
	_, err = log.last().file.WriteAt(torn, at.offset+frameBytes+90)
	must(t, readErr, err)

	must(t, Read(folder, dir, func(_ Location, found []byte) error {
		t.Errorf("read a record that was never written: %x", found)
		return nil
	}))
}
