package blob

import (
	"context"

	"ledgerline/meta"
)

// CheckPresent is Check, but reads only the last byte. So it notices a blob that is missing or cut short, and no other damage.
func (s *Store) CheckPresent(ctx context.Context, file *meta.Attr) error {
	if file.Digest == (meta.Digest{}) {
		return nil
	}
	o, err := s.originOf(ctx, file)
	if err != nil {
		return err
	}
	if file.Size == 0 {
		return s.find(ctx, o.name)
	}
	s.uncache(ctx, o.name)
	return s.getRange(ctx, o.name, make([]byte, 1), int64(file.Size-1))
}
