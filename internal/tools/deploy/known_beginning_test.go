//go:build known

package deploy

import "testing"

// The folder has a layout and no permit, as an earlier release left it.
func TestAnEarlierReleasesFirstCellDoesNotBeginAgain(t *testing.T) {
	f, _ := folderOfTwoCells(t)
	if _, err := f.Begin("cell-0"); err == nil {
		t.Error("the first cell may begin again")
	}
}
