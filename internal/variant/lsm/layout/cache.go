package layout

// CacheKind says what a cache record is.
type CacheKind byte

// The kinds of cache record (§21).
const (
	CacheLease CacheKind = iota + 1
	Recall
	Ban
)

// MostDisturbed is the most directories that one write disturbs.
const MostDisturbed = 4

// CacheRecord is a cache lease, a recall or a ban.
type CacheRecord struct {
	Kind     CacheKind
	Deadline uint64
	Name     []byte
	// Directories ascend, and zeros follow them.
	Directories [MostDisturbed]uint64
}

// ParseCacheRecord reads a cache record. One that does not exist has kind 0.
func ParseCacheRecord(value []byte) CacheRecord {
	in := Reader{value}
	c := CacheRecord{Kind: CacheKind(in.Byte()), Deadline: in.Uint(), Name: in.Bytes()}
	for i := range c.Directories {
		c.Directories[i] = in.Uint()
	}
	return c
}

// Directory returns that of a cache lease.
func (c CacheRecord) Directory() uint64 { return c.Directories[0] }

// Encode returns the record.
func (c CacheRecord) Encode() []byte {
	out := NewWriter(16 + len(c.Name)).Byte(byte(c.Kind)).Uint(c.Deadline).Bytes(c.Name)
	for _, directory := range c.Directories {
		if directory != 0 {
			out = out.Uint(directory)
		}
	}
	return out
}
