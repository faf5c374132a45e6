//go:build known

package sim

import (
	"errors"
	"testing"
)

func TestACellWithMuchTrashIsWholeAgainInTime(t *testing.T) {
	_, untrimmed := RunMoreMonitors(slowSeeds["TestMoreMonitors"], nil)
	_, rebuilding := Run(slowSeeds["TestSeeds"], nil)
	_, rebuildingAgain := RunEvasions(slowSeeds["TestEvasionSeeds"], nil)
	if err := errors.Join(untrimmed, rebuilding, rebuildingAgain); err != nil {
		t.Error(err)
	}
}
