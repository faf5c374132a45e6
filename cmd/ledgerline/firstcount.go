package main

import "ledgerline/meta"

// A new account starts at zero, whatever its directory holds. So the write that makes it also notes that it awaits its first
// count, in the top byte of a limit, which then does not bind. Nothing else can be written in the same step.
const (
	fileLimitBits = 56
	maxFileLimit  = 1<<fileLimitBits - 1
	awaitingMark  = 0x55 << fileLimitBits
)

// markAwaiting takes a limit that is not in use, if there is one.
func markAwaiting(u *meta.Usage) {
	if u.FileLimit != 0 && u.ByteLimit == 0 {
		u.ByteLimit = awaitingMark
		return
	}
	u.FileLimit = awaitingMark | min(u.FileLimit, maxFileLimit)
}

// unmark takes the mark off an account's limit, and reports whether it had one.
func unmark(u *meta.Usage) (awaitsCount bool) {
	if u.ByteLimit == awaitingMark {
		u.ByteLimit = 0
		return true
	}
	awaitsCount = u.FileLimit&^maxFileLimit == awaitingMark
	if awaitsCount {
		u.FileLimit &= maxFileLimit
	}
	return awaitsCount
}

// endAwaiting follows a count whose figures have been set.
func (c *counter) endAwaiting() error {
	usage, err := c.usageOf(c.account)
	if err != nil {
		return err
	}
	awaitsCount := unmark(&usage)
	if awaitsCount {
		_, err = c.session.Do(c.ctx, &meta.Request{Op: meta.OpSetQuota, At: c.account, Files: usage.FileLimit, Size: usage.ByteLimit})
	}
	return err
}
