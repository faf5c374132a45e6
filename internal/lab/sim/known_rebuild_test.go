//go:build known

package sim

import (
	"errors"
	"testing"
)

func TestACellWithMuchTrashIsWholeAgainInTime(t *testing.T) {
	_, untrimmed := RunMoreMonitors(slowSeeds["TestMoreMonitors"], nil)
	_, rebuilding := Run(slowSeeds["TestSeeds"], nil)
	if err := errors.Join(untrimmed, rebuilding); err != nil {
		t.Error(err)
	}
}
