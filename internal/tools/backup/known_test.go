//go:build known

package backup

import (
	"testing"

	"ledgerline/meta"
)

// The first cell was copied before the vault was made, and the second after.
func TestAVaultThatIsMadeDuringAnExportKeepsItsPath(t *testing.T) {
	for _, first := range []string{"nothing", "forward"} {
		_, restored := importOf(t, testJob(t), []state{rootWith("deeds", first, 0), rootWith("deeds", "vault", 1)})
		link := decodeNode([]byte(restored[0][keyOf(entryTable, meta.Root, "deeds")]))
		if link.RetainMode != meta.Compliance {
			t.Errorf("with %s in the first cell, the forward to the vault is not reserved", first)
		}
	}
}
