package backup

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"ledgerline/meta"
)

func TestABackupThatChangesAfterItsChecksumsHavePassedIsRefused(t *testing.T) {
	s := madeBy(t, filledVolume...)
	data, _ := io.ReadAll(fileUnder(meta.Rules6, []state{s, s, s}))
	job := testJob(t)
	job.Progress = func(p Progress) {
		// The last batch ends before its own checksum and the final frame, which take 69 bytes.
		if p.Stage == "verifying" && p.Records == uint64(3*len(s)) {
			data[len(data)-70]++
		}
	}
	_, _, err := job.CheckFile(t.Context(), io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
	if !errors.Is(err, errRewritten) {
		t.Errorf("the check ended with %v", err)
	}
}
