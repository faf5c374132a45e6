package blob

import "ledgerline/meta"

// IsForeign reports whether a file has contents that are not the store's to check.
func IsForeign(file *meta.Attr) bool {
	_, err := ownOrigin(file)
	return file.Digest != (meta.Digest{}) && err != nil && file.Locator != meta.WithheldLocator
}
