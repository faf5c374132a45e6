package input

import "github.com/BurntSushi/toml"

// ReadTOML decodes a file into v.
func ReadTOML(path string, v any) (toml.MetaData, error) {
	text, err := ReadText(path)
	if err != nil {
		return toml.MetaData{}, err
	}
	return toml.Decode(string(text), v)
}
