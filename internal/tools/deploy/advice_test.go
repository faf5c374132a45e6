package deploy

import (
	"strings"
	"testing"
	"time"
)

func TestNoFolderIsAskedForBeforeItIsWritten(t *testing.T) {
	d := newDrainTrial(t)
	delete(d.survey.answers, d.drained)
	d.began = time.Now().Add(time.Hour) // so that the run is still in its first wait
	if err := d.checkWardens(); err == nil || strings.Contains(err.Error(), d.folder.Machine(d.drained)) {
		t.Errorf("before it has written any folder, the run waits with: %v", err)
	}
}
