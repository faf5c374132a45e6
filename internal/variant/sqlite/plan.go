package sqlite

import (
	"cmp"
	"slices"

	"ledgerline/internal/record"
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
)

// job is what a flush does to one shelf: it merges the incoming changes with the
// newest depth runs.
type job struct {
	shelf
	incoming      []record.Batch // newest first
	incomingBytes int
	depth         int
}

func weigh(runs []*run) (weight int) {
	for _, r := range runs {
		weight += r.weight
	}
	return weight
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
		staleBase := i == len(j.runs)-1 && (2*newer >= r.weight || 3*deletions >= r.puts)
		if small || staleBase || newer >= runFanout*r.weight {
			depth = i + 1
		}
		deletions += r.deletions
	}
	return depth
}

// urgency ranks shelves by how much their reads and their size suffer.
func (j *job) urgency(shelfBytes int) int {
	return len(j.runs) + 4*(j.incomingBytes+weigh(j.runs))/shelfBytes
}

// planFlush returns a job for each shelf of the view, in order.
func planFlush(v view, shelfBytes int) []*job {
	jobs := make([]*job, len(v.shelves))
	for i, s := range v.shelves {
		j := &job{shelf: s}
		for _, d := range v.drafts {
			if part := d.within(v.span(i)); len(part) > 0 {
				j.incoming = append(j.incoming, part)
				j.incomingBytes += len(part)
			}
		}
		jobs[i] = j
	}
	byUrgency := slices.Clone(jobs)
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
