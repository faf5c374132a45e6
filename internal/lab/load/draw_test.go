package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/lab/naming"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

func TestZipfHasTheRightWeights(t *testing.T) {
	const ranks, draws = 50, 200_000
	for _, exponent := range []float64{0, 0.7, 1, 1.8} {
		z, random := newZipf(exponent, ranks), rand.New(rand.NewPCG(1, 2))
		var counts, weights [ranks]float64
		total := 0.0
		for rank := range weights {
			weights[rank] = math.Pow(float64(rank+1), -exponent)
			total += weights[rank]
		}
		for range draws {
			counts[z.rank(random)]++
		}
		for rank, count := range counts {
			if want := draws * weights[rank] / total; math.Abs(count-want) > 4*math.Sqrt(want) {
				t.Errorf("exponent %v: rank %d was drawn %v times, not about %.0f", exponent, rank, count, want)
			}
		}
	}
}

func TestRanksCoverEverySpotAndShift(t *testing.T) {
	w := everything()
	k := newSkew(NewNamespace(Plan{w.Namespace, 1, "lab"}), w.Skew, 1)
	seen := map[uint32]bool{}
	for rank := range k.spots {
		seen[k.spotOf(rank, 0)] = true
	}
	if len(seen) != w.Namespace.Files {
		t.Errorf("the ranks reach %d spots", len(seen))
	}
	if period := w.Skew.ShiftEvery.Duration(); k.offset(0) != k.offset(period-1) || k.spotOf(0, k.offset(0)) == k.spotOf(0, k.offset(period)) {
		t.Error("the hottest spot does not change once a period")
	}
}

func TestALookaheadUsesEachDrawOnceAndInItsOwnEra(t *testing.T) {
	count, seen := 0, map[[2]int]bool{}
	l := lookahead[[2]int, int]{
		draw: func(version int) [2]int { count++; return [2]int{version, count} },
		warm: func(*[lookaheadLen][2]int) {},
	}
	for i := range 1000 {
		drawn := l.next(i / 100)
		if drawn[0] != i/100 || seen[drawn] {
			t.Fatalf("draw %d is %v", i, drawn)
		}
		seen[drawn] = true
	}
}

func TestANameWithAnyLetterChangedIsNotTheSameName(t *testing.T) {
	s := naming.Speller{Key: 1, NameLen: workload.Range{10, 40}}
	for owner := range uint32(20) {
		n := naming.Make(naming.File, owner, 0)
		text := s.Spell(n)
		for change := range 256 * len(text) {
			changed := []byte(text)
			changed[change/256] = byte(change)
			if parsed, ok := s.ParseName(string(changed)); ok && s.Spell(parsed) != string(changed) {
				t.Fatalf("%q passes for %q", changed, s.Spell(parsed))
			}
		}
	}
}

func TestContentsWithAnyBitChangedAreNobodys(t *testing.T) {
	s := naming.Speller{Key: 1}
	var attr meta.Attr
	attr.Size, attr.Digest = s.Content(5, 9)
	if write, ok := s.ContentWrite(5, &attr); !ok || write != 9 {
		t.Fatalf("write 9 reads back as %d, %v", write, ok)
	}
	if _, ok := s.ContentWrite(6, &attr); ok {
		t.Error("they pass for another file's")
	}
	for bit := range 8 * len(attr.Digest) {
		changed := attr
		changed.Digest[bit/8] ^= 1 << (bit % 8)
		if _, ok := s.ContentWrite(5, &changed); ok {
			t.Errorf("bit %d is not checked", bit)
		}
	}
}

func TestAQueueKeepsItsNewestInOrder(t *testing.T) {
	q, random := queue[int]{limit: 20}, rand.New(rand.NewPCG(1, 2))
	var want []int
	for i := range 2000 {
		q.push(i)
		want = append(want[max(0, len(want)+1-q.limit):], i)
		if random.IntN(10) > 0 {
			if got, _ := q.pop(); got != want[0] {
				t.Fatalf("got %d, not %d", got, want[0])
			}
			want = want[1:]
		}
	}
}

func TestArrivalsFollowTheSteps(t *testing.T) {
	w := &workload.Workload{Warmup: 1, Duration: 3, Rate: []workload.RateStep{{At: 1, OpsPerS: 20_000}, {At: 2}, {At: 3, OpsPerS: 80_000}, {At: 9, OpsPerS: 1}}}
	var counts [4]float64
	for at := range arrivals(w, 0.5, rand.New(rand.NewPCG(1, 2))) {
		counts[at/time.Second]++
	}
	for second, want := range []float64{0, 10_000, 0, 40_000} {
		if math.Abs(counts[second]-want) > 4*math.Sqrt(want) {
			t.Errorf("second %d has %v arrivals, not about %v", second, counts[second], want)
		}
	}
}

func TestTheLayoutHasTheAskedShape(t *testing.T) {
	n := workload.Namespace{
		Files: 300_000, Depth: workload.Range{3, 8}, NameLen: workload.Range{10, 40},
		FilesPerDir: workload.FilesPerDir{Median: 20, Max: 6000},
	}
	ns := NewNamespace(Plan{n, 1, "lab"})
	homes := ns.largest(len(ns.filled.homes))
	if median := homes[len(homes)/2].count; ns.Files() != n.Files || homes[0].count != 6000 || median < 18 || median > 22 {
		t.Errorf("%d files, at most %d in a directory and %d in the median one", ns.Files(), homes[0].count, median)
	}
	var depths, lengths []int
	for _, h := range homes {
		depths = append(depths, int(ns.dir(h.dir).depth))
		if ns.homeOf(h.first) != h.dir || ns.homeOf(h.first+h.count-1) != h.dir {
			t.Fatalf("the spots of %+v are not at home", h)
		}
		own := naming.Make(naming.File, h.first, uint16(h.count))
		lengths = append(lengths, len(ns.Spell(own)))
		if parsed, ok := ns.ParseName(ns.Spell(own)); !ok || parsed != own {
			t.Fatalf("%q reads back as %x, not %x", ns.Spell(own), parsed, own)
		}
	}
	for want, got := range map[workload.Range][]int{n.Depth: depths, n.NameLen: lengths} {
		if span := (workload.Range{slices.Min(got), slices.Max(got)}); span != want {
			t.Errorf("got the range %v, not %v", span, want)
		}
	}
}
