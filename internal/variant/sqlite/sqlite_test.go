package sqlite_test

import (
	"testing"

	"ledgerline/internal/variant/sqlite"
	"ledgerline/internal/variant/varianttest"
)

func TestConformance(t *testing.T) { varianttest.Run(t, sqlite.Open) }
