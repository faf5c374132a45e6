//go:build known

package sim

import "testing"

func TestACellWithMuchTrashIsWholeAgainInTime(t *testing.T) {
	for _, seed := range slowSeeds {
		if _, err := Run(seed, nil); err != nil {
			t.Error(err)
		}
	}
}
