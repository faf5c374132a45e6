package blob

import (
	"context"

	"ledgerline/client"
	"ledgerline/meta"
)

// Save makes contents a file's own. They are what Put, PutCopy, Duplicate or a Stream's Put has just stored for that file.
// Point has the cell point the file at them, with IfVersion set to the version that they were stored for, and returns
// the attributes in the reply. The contents are saved only if Save succeeds.
//
// If the cell turns point down for good, the blob is removed. So a point that goes on to other writes, such as a close or
// a rename, must return the attributes along with the failure of one of those: the file needs its blob by then.
// After meta.VersionMismatch the contents must be stored again. After meta.OutcomeUnknown the file may have them or not.
//
// Contents that are no blob, such as an empty file's, are only pointed at.
func (s *Store) Save(ctx context.Context, content client.Content, point func() (*meta.Attr, error)) (*meta.Attr, error) {
	file, err := point()
	_, isBlob := parseLocator(content.Locator)
	switch {
	case !isBlob:
	case err == nil:
		err = s.Confirm(ctx, file)
	case file == nil:
		s.Withdraw(ctx, content, err)
	}
	return file, err
}
