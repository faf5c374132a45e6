// Package input reads what people type and save: text files, sizes, durations and dates.
// Every flag and every file goes through it, so that all take the same forms.
package input

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText returns a file's text in UTF-8. Windows often saves it with a byte order mark, or in UTF-16.
func ReadText(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	return text, err
}
