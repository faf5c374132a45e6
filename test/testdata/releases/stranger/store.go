package process

import (
	"os"

	"ledgerline/internal/core/variant"
)

func openOnlyEmpty(open variant.Open, options variant.Options) (variant.Store, error) {
	files, err := os.ReadDir(options.Dir)
	if err != nil {
		return nil, err
	}
	if len(files) > 0 {
		return nil, variant.ErrForeignFormat
	}
	return open(options)
}
