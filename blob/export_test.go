package blob

import (
	"context"
	"testing"
	"time"

	"ledgerline/client"
)

// WarnOriginalImpatiently is the step of Assign that leaves a trace, for an outage that outlasts it.
func WarnOriginalImpatiently(ctx context.Context, c *client.Client, where, original string) error {
	next, err := reach(ctx, c, "", where)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	in := &inspection{client: c, next: next, clusters: map[string]bool{original: true}}
	return in.warnOriginals(ctx, []*cell{{}})
}

// SendInPartsOf lasts until the test ends.
func SendInPartsOf(t *testing.T, bytes int64) {
	before := minPartBytes
	t.Cleanup(func() { minPartBytes = before })
	minPartBytes = bytes
}
