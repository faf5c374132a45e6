//go:build known

package test

import (
	"testing"

	"ledgerline/meta"
)

func TestReadsGoOnOnceTheMonitorsHaveUsedUpTheirRoom(t *testing.T) {
	f, disks := startFleetOnTwoSmallDisks(t)
	for _, disk := range disks {
		defer fillForGood(t, disk)()
	}
	write := bulkySetting()
	var err error
	for written := 0; err == nil && written < 256<<20; written += len(write.Value) {
		_, err = f.client.Bulk().Do(f.patiently(), new(write))
	}
	_, err = f.client.Bulk().Do(f.patiently(), &meta.Request{Op: meta.OpStat, Path: "/"})
	if err != nil {
		t.Errorf("the cell has stopped: %v", err)
	}
}
