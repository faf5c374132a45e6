package badger

// keeper makes lasting copies side by side. That costs few allocations, and
// whoever reads them next few misses of the processor's caches.
type keeper struct{ chunk []byte }

// keep never returns nil.
func (k *keeper) keep(b []byte) []byte {
	const minChunkBytes, maxChunkBytes = 512, 16 << 10
	if len(k.chunk)+len(b) >= cap(k.chunk) {
		k.chunk = make([]byte, 0, max(min(2*cap(k.chunk), maxChunkBytes), minChunkBytes, len(b)))
	}
	k.chunk = append(k.chunk, b...)
	return k.chunk[len(k.chunk)-len(b) : len(k.chunk) : len(k.chunk)]
}
