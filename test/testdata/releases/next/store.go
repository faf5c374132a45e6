package process

import (
	"os"
	"path/filepath"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/meta"
)

// In the new format the engine's files are in a folder of this name within the store's, where the last release does not look.
const engineDir = "engine-2"

// converting reads both formats. It notes the switch beside the store, and converts when it is next opened.
type converting struct {
	variant.Store
	note string
}

func openConverting(open variant.Open, options variant.Options) (variant.Store, error) {
	note := options.Dir + "-switched"
	_, err := os.Stat(note)
	if err == nil {
		err = convert(options.Dir)
		if err != nil {
			return nil, err
		}
		options.Dir = filepath.Join(options.Dir, engineDir)
		options.Reader = pagecache.New(options.Dir)
	}
	store, err := open(options)
	return converting{Store: store, note: note}, err
}

// convert also finishes a conversion that a crash interrupted.
func convert(dir string) error {
	err := makeDurableDir(filepath.Join(dir, engineDir))
	if err != nil {
		return err
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if err == nil && file.Name() != engineDir {
			err = os.Rename(filepath.Join(dir, file.Name()), filepath.Join(dir, engineDir, file.Name()))
		}
	}
	return err
}

// Switched implements variant.Converter.
func (c converting) Switched(rules meta.Rules) error {
	if rules < meta.NewestRules {
		return nil
	}
	return os.WriteFile(c.note, nil, 0o600)
}
