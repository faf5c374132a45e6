// Package settings reads TOML files. It is apart from package input, which nodes link, so that they link no parser.
package settings

import (
	"github.com/BurntSushi/toml"

	"ledgerline/internal/input"
)

// Read decodes a file into v.
func Read(path string, v any) (toml.MetaData, error) {
	text, err := input.ReadText(path)
	if err != nil {
		return toml.MetaData{}, err
	}
	return toml.Decode(string(text), v)
}
