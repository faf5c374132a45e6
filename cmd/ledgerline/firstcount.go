package main

import "ledgerline/meta"

// endAwaiting follows a count whose figures have been set.
func (in *invocation) endAwaiting(account uint64) error {
	usage, err := in.usageOf(account)
	if err != nil {
		return err
	}
	awaitsCount := usage.Unmark()
	if awaitsCount {
		_, err = in.session.Do(in.ctx, &meta.Request{Op: meta.OpSetQuota, At: account, Files: usage.FileLimit, Size: usage.ByteLimit})
	}
	return err
}
