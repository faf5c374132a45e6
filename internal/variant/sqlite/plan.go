package sqlite

import (
	"bytes"
	"cmp"
	"slices"

	"ledgerline/internal/core/record"
)

const (
	// usualShelfBytes is the most that a new shelf holds, and so about the most that
	// one merge must rewrite.
	usualShelfBytes = 32 << 20
	// A run is merged with the newer ones once they weigh runFanout times as
	// much, and a base once they weigh half as much or delete a third of it.
	runFanout = 3
	// A run under this fraction of a shelf is cheaper to rewrite than to keep apart.
	smallRunShare = 256
	// A flush rewrites up to rewriteFactor times what it brings, plus one shelf.
	// Evenly scattered writes make all shelves due at once, and this spreads
	// their merges over many flushes.
	rewriteFactor = 2
	// A listing steps over deletions one by one, so a shelf that may have this many in
	// a row is merged into its base.
	longGap = 2048
	// Neighbours become one shelf if together they are under this fraction of one.
	// Otherwise churn would leave ever more shelves of a few old inodes each.
	smallShelvesShare = 4
)

// job is what a flush does to one shelf: it merges the incoming changes with the
// newest depth runs.
type job struct {
	shelf
	incoming      []record.Batch // newest first
	incomingBytes int
	depth         int
	joined        bool // it is two shelves, whose runs must all be merged
}

func weigh(runs []*run) (weight int) {
	for _, r := range runs {
		weight += r.weight
	}
	return weight
}

func (j *job) bytes() int { return j.incomingBytes + weigh(j.runs) }

// steps returns about how many times the job will sync.
func (j *job) steps() int {
	return (j.incomingBytes + weigh(j.runs[:j.depth]) + stepBytes - 1) / stepBytes
}

func (j *job) hasLongGap() bool {
	gap := 0
	for _, r := range j.runs {
		gap += r.longestGap
	}
	return gap >= longGap
}

// join takes in the job of the next shelf. They share no key, so the order of their
// runs does not matter.
func (j *job) join(next *job) {
	j.runs, j.incoming = slices.Concat(j.runs, next.runs), append(j.incoming, next.incoming...)
	j.incomingBytes, j.depth, j.joined = j.incomingBytes+next.incomingBytes, len(j.runs), true
}

// rebases reports whether the job takes in all that the shelf holds.
func (j *job) rebases() bool { return j.depth == len(j.runs) }

// dueDepth returns how many runs are due for merging, if no more than budget
// bytes may be rewritten.
func (j *job) dueDepth(budget, smallRunBytes int) (depth int) {
	rewritten, deletions := 0, 0
	for i, r := range j.runs {
		newer := j.incomingBytes + rewritten
		if rewritten += r.weight; rewritten > budget {
			break
		}
		small := r.weight < smallRunBytes && j.incomingBytes > 0
		staleBase := i == len(j.runs)-1 && (2*newer >= r.weight || 3*deletions >= r.puts || j.hasLongGap())
		if small || staleBase || newer >= runFanout*r.weight {
			depth = i + 1
		}
		deletions += r.deletions
	}
	return depth
}

// urgency ranks shelves by how much their reads and their size suffer.
func (j *job) urgency(shelfBytes int) int {
	const gapUrgency = 16
	urgency := len(j.runs) + 4*j.bytes()/shelfBytes
	if j.hasLongGap() {
		urgency += gapUrgency
	}
	return urgency
}

func (v view) jobFor(keys span, runs []*run) *job {
	j := &job{shelf: shelf{keys.start, runs}}
	for _, d := range v.drafts {
		if part := d.within(keys); len(part) > 0 {
			j.incoming = append(j.incoming, part)
			j.incomingBytes += len(part)
		}
	}
	return j
}

// draftStarts returns where each draft begins beyond all that a job's runs hold, in order.
func (j *job) draftStarts() (starts [][]byte) {
	for _, part := range j.incoming {
		start, _ := firstKey(part)
		if !slices.ContainsFunc(j.runs, func(r *run) bool { return !precedes(r.lastKey, start) }) {
			starts = append(starts, bytes.Clone(start))
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	return starts
}

// jobsFor returns a shelf's job, and one for each new shelf that the drafts fill beyond
// its last key. So what a resync loads is written side by side, and only once.
func (v view) jobsFor(shelf, shelfBytes int) (jobs []*job) {
	keys := v.span(shelf)
	rest := v.jobFor(keys, v.shelves[shelf].runs)
	if rest.incomingBytes < shelfBytes/2 {
		return []*job{rest}
	}
	for _, cut := range rest.draftStarts() {
		before, after := v.jobFor(span{rest.start, cut}, rest.runs), v.jobFor(span{cut, keys.end}, nil)
		full := weigh(before.runs) >= shelfBytes/2 || before.bytes() >= shelfBytes/4*3
		if full && after.incomingBytes >= shelfBytes/2 {
			jobs, rest = append(jobs, before), after
		}
	}
	return append(jobs, rest)
}

// divideFlush returns jobs for all the keys, in order. It joins at most one pair.
func divideFlush(v view, shelfBytes int) (jobs []*job) {
	for i := range v.shelves {
		jobs = append(jobs, v.jobsFor(i, shelfBytes)...)
	}
	for i := 1; i < len(jobs); i++ {
		if jobs[i-1].bytes()+jobs[i].bytes() < shelfBytes/smallShelvesShare {
			jobs[i-1].join(jobs[i])
			return slices.Delete(jobs, i, i+1)
		}
	}
	return jobs
}

// planFlush returns the jobs of a flush, with their depths.
func planFlush(v view, shelfBytes int) []*job {
	jobs := divideFlush(v, shelfBytes)
	byUrgency := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.joined })
	slices.SortFunc(byUrgency, func(a, b *job) int { return cmp.Compare(b.urgency(shelfBytes), a.urgency(shelfBytes)) })
	budget, smallRunBytes := shelfBytes+rewriteFactor*draftBytes(v.drafts), shelfBytes/smallRunShare
	for i, j := range byUrgency {
		allowed := max(budget, smallRunBytes)
		if i == 0 { // however large the worst shelf has grown, its turn must come
			allowed = weigh(j.runs)
		}
		j.depth = j.dueDepth(allowed, smallRunBytes)
		budget -= weigh(j.runs[:j.depth])
	}
	return jobs
}
