package bolt

import (
	"testing"

	"ledgerline/internal/variant/varianttest"
)

func TestConformance(t *testing.T) { varianttest.Run(t, Open) }
