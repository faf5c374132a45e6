package contents

// Dates say how a save came by its mtime. Each time is 0 if it is not known.
type Dates struct {
	// Mtime is the one that it gave the file.
	Mtime int64
	// Decided is when that was set, or else when the contents were last written.
	Decided int64
	// IsOfMerge says that Mtime was not set, but is when the save's draft last took in another save.
	IsOfMerge bool
	// IsBound says that Mtime was set in the cell, at some moment before Decided.
	IsBound bool
}

// IsSet reports whether Mtime is known to be one that somebody chose.
func (d Dates) IsSet() bool { return !d.IsOfMerge && d.Mtime != d.Decided }

// encode keeps to the two numbers that release 0.7.0 reads. A merge's Decided is negative, which that takes
// for a time before its own writes. The last bit of Decided, for an mtime that was set, is IsBound.
func (d Dates) encode() []uint64 {
	decided := d.Decided
	switch {
	case d.IsOfMerge:
		decided = -decided
	case d.IsBound:
		decided |= 1
	case d.Mtime != 0 && d.IsSet():
		decided &^= 1
	}
	return []uint64{uint64(d.Mtime), uint64(decided)}
}

func decodeDates(numbers [2]uint64) Dates {
	d := Dates{Mtime: int64(numbers[0]), Decided: int64(numbers[1])}
	if d.Decided < 0 {
		d.Decided, d.IsOfMerge = -d.Decided, true
	}
	d.IsBound = d.IsSet() && d.Mtime != 0 && d.Decided&1 != 0
	return d
}
