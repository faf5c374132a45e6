package main

import "ledgerline/meta"

// endAwaiting follows a count whose figures have been set.
func (c *counter) endAwaiting() error {
	usage, err := c.usageOf(c.account)
	if err != nil {
		return err
	}
	awaitsCount := usage.Unmark()
	if awaitsCount {
		_, err = c.session.Do(c.ctx, &meta.Request{Op: meta.OpSetQuota, At: c.account, Files: usage.FileLimit, Size: usage.ByteLimit})
	}
	return err
}
