package archive

import (
	"context"
	"crypto/sha256"
	"hash"
	"sync"
)

const (
	// maxSummedZeros takes about a minute. A file of zeros costs its owner nothing, whatever its size.
	maxSummedZeros = 64 << 30
	zeroStride     = 1 << 20
)

// zeroSums works out the SHA-256 of files that are all zeros. Any number of them cost little more than the longest.
type zeroSums struct {
	mu sync.Mutex
	// after has the state of the hash at each multiple of zeroStride.
	after []hash.Cloner
}

func (z *zeroSums) of(ctx context.Context, size uint64) ([]byte, error) {
	state, err := z.stateAfter(ctx, int(size/zeroStride))
	if err != nil {
		return nil, err
	}
	return sumOf(ctx, state, onlyZeros{}, size%zeroStride)
}

func (z *zeroSums) stateAfter(ctx context.Context, strides int) (hash.Cloner, error) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.after == nil {
		z.after = []hash.Cloner{sha256.New().(hash.Cloner)}
	}
	for len(z.after) <= strides {
		state, err := z.after[len(z.after)-1].Clone()
		if err == nil {
			_, err = sumOf(ctx, state, onlyZeros{}, zeroStride)
		}
		if err != nil {
			return nil, err
		}
		z.after = append(z.after, state)
	}
	return z.after[strides].Clone()
}
