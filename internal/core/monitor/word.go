package monitor

import (
	"slices"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/monitor/rejoin"
)

// wordDir holds a file from when a monitor takes an operator's word until a leader has answered for that.
const wordDir = "word"

// words says which monitors vote on an operator's word. A leader that one of them helps to elect must leap. The
// terms that they skip tell release 0.5.0 so, but not a leader whose stale log ends within the gap or after it.
type words [rejoin.MaxMonitors + 1]bool

func (w *words) any() bool { return slices.Contains(w[:], true) }

func (j *joiner) readWord() error {
	marks, err := j.m.env.Disk().List(wordDir)
	j.words[j.m.self()] = len(marks) > 0
	return err
}

// noteWord reaches the disk before the term in which this monitor can vote does.
func (j *joiner) noteWord() {
	j.words[j.m.self()] = true
	j.m.replica.disk.Do(func() error { return touch(j.m.env.Disk(), wordDir+"/taken") }, nil)
}

// forgetWords follows a committed round of a term. If that is the present one, its leader has leapt, or needed no such vote.
func (j *joiner) forgetWords(term uint64) {
	if !j.words.any() || term != j.m.replica.term() {
		return
	}
	if j.words[j.m.self()] {
		j.m.replica.disk.Do(func() error { return j.m.env.Disk().Remove(wordDir) }, nil)
	}
	j.words = words{}
}

func touch(fs disk.FS, name string) error {
	file, err := fs.Open(name)
	if err != nil {
		return err
	}
	return file.Close()
}
