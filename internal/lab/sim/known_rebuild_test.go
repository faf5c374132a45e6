//go:build known

package sim

import (
	"fmt"
	"testing"
)

func TestACellWithMuchTrashIsWholeAgainInTime(t *testing.T) {
	for name, slow := range slowSeeds {
		for _, seed := range slow.seeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				_, err := slow.run(seed, nil)
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
}
