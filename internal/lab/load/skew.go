package load

import (
	"math"
	"math/rand/v2"
	"time"

	"ledgerline/internal/lab/naming"
	"ledgerline/internal/lab/workload"
)

// A skew draws spots as a workload's skew says. It never changes.
type skew struct {
	workload.Skew
	zipf  zipf
	spots uint64
	// stride, coprime with spots, scatters neighbouring ranks over the tree.
	stride uint64
	key    uint64

	hot  []home
	heat map[dirID]bool
}

func newSkew(ns *Namespace, s workload.Skew, key uint64) *skew {
	spots := uint64(ns.spotCount())
	k := &skew{Skew: s, zipf: newZipf(s.Zipf, spots), spots: spots, key: key, heat: map[dirID]bool{}}
	for k.stride = uint64(float64(spots) / math.Phi); gcd(k.stride, spots) != 1; k.stride++ {
	}
	k.hot = ns.largest(s.HotDirs)
	for _, h := range k.hot {
		k.heat[h.dir] = true
	}
	return k
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// wantsHotDir decides whether an operation goes to a hot directory.
func (k *skew) wantsHotDir(random *rand.Rand) bool {
	return len(k.hot) > 0 && random.Float64() < k.HotDirShare
}

func (k *skew) isHot(id dirID) bool { return k.heat[id] }

// hotDir draws a hot directory uniformly.
func (k *skew) hotDir(random *rand.Rand) home { return k.hot[random.IntN(len(k.hot))] }

// inHotDir draws a hot directory, and a spot of it, both uniformly.
func (k *skew) inHotDir(random *rand.Rand) uint32 {
	h := k.hotDir(random)
	return h.first + random.Uint32N(h.count)
}

// An offset is the most popular spot, which fixes the ranking of all.
type offset uint64

// offset returns the ranking that holds at a time.
func (k *skew) offset(at time.Duration) offset {
	var shifts uint64
	if period := k.ShiftEvery.Duration(); period > 0 {
		shifts = uint64(at / period)
	}
	return offset(naming.Hash(k.key+shifts) % k.spots)
}

// popular draws a spot by its popularity.
func (k *skew) popular(random *rand.Rand, o offset) uint32 { return k.spotOf(k.zipf.rank(random), o) }

// unpopular draws uniformly from all spots but the hottest hundredth.
func (k *skew) unpopular(random *rand.Rand, o offset) uint32 {
	spared := k.spots / 100
	return k.spotOf(spared+random.Uint64N(k.spots-spared), o)
}

func (k *skew) spotOf(rank uint64, o offset) uint32 {
	return uint32((rank*k.stride + uint64(o)) % k.spots)
}

// zipf draws ranks from 0 with weights 1/(rank+1)^exponent, by Hörmann and
// Derflinger's rejection-inversion. Unlike rand.Zipf it takes any exponent
// from 0 up, and unlike a table it needs no memory.
type zipf struct {
	exponent  float64
	n         float64
	low, high float64
}

func newZipf(exponent float64, n uint64) zipf {
	z := zipf{exponent: exponent, n: float64(n)}
	z.low, z.high = z.area(1.5)-1, z.area(z.n+0.5)
	return z
}

func (z zipf) rank(random *rand.Rand) uint64 {
	for {
		u := z.low + random.Float64()*(z.high-z.low)
		x := z.areaInverse(u)
		k := min(max(math.Round(x), 1), z.n)
		if x >= k || u >= z.area(k+0.5)-math.Exp(-z.exponent*math.Log(k)) {
			return uint64(k) - 1
		}
	}
}

// area is the integral of the weight from 1 to x.
func (z zipf) area(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z zipf) areaInverse(area float64) float64 {
	if z.exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(area*(1-z.exponent)) / (1 - z.exponent))
}
