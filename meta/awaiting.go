package meta

// A new account starts at zero, whatever its directory holds. So the write that makes it also notes that it awaits its first
// count, in the top byte of a limit. Nothing else can be written in the same step.
// A file limit binds beneath that mark (spec/SPEC.md §10).
const (
	AwaitingMark = 0x55

	fileLimitBits = 56
	maxFileLimit  = 1<<fileLimitBits - 1
	markedLimit   = AwaitingMark << fileLimitBits
)

// MarkAwaiting takes a limit that is not in use, if there is one.
func (u *Usage) MarkAwaiting() {
	if u.FileLimit != 0 && u.ByteLimit == 0 {
		u.ByteLimit = markedLimit
		return
	}
	u.FileLimit = markedLimit | min(u.FileLimit, maxFileLimit)
}

// Unmark takes the mark off an account's limit, and reports whether it had one.
func (u *Usage) Unmark() (awaitsCount bool) {
	if u.ByteLimit == markedLimit {
		u.ByteLimit = 0
		return true
	}
	awaitsCount = u.FileLimit&^maxFileLimit == markedLimit
	if awaitsCount {
		u.FileLimit &= maxFileLimit
	}
	return awaitsCount
}
