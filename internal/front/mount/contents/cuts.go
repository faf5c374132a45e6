package contents

import "slices"

// Cut is a size from which the kernel may zero the rest of a page.
type Cut struct {
	Size int64
	// Passed says that a program may know of a larger size, and so may have written zeros there itself.
	Passed bool
}

func isSet(b byte) bool { return b != 0 }

// NoteCut reports whether a cut would change its page. If so it counts until the page is read again, and the kernel must be made to drop that.
func (p *Pages) NoteCut(cut Cut) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	start := cut.Size - cut.Size%PageBytes
	if start == cut.Size || !slices.ContainsFunc(p.find(cut.Size), isSet) {
		return false
	}
	if p.cuts == nil {
		p.cuts = map[int64][]Cut{}
	}
	if !slices.Contains(p.cuts[start], cut) {
		p.cuts[start] = append(p.cuts[start], cut)
	}
	return true
}

// discount puts in Before the zeros that some cuts explain, and sets Unclear if a mapping may have written them as well.
func (p *MappedPage) discount(cuts []Cut) {
	if p.Before == nil {
		return
	}
	from := len(p.Now)
	for _, cut := range cuts {
		if !cut.Passed {
			from = min(from, int(cut.Size-p.Offset))
		}
	}
	var zeroed, written bool
	for i := from; i < len(p.Now); i++ {
		switch p.Now[i] {
		case p.Before[i]:
		case 0:
			zeroed = true
			p.Before[i] = 0
		default:
			written = true
		}
	}
	p.Unclear = zeroed && written || slices.ContainsFunc(cuts, p.shows)
}

// shows reports whether the first byte that a cut would change has become zero.
func (p *MappedPage) shows(cut Cut) bool {
	from := min(int(cut.Size-p.Offset), len(p.Now))
	first := slices.IndexFunc(p.Before[from:len(p.Now)], isSet)
	return first >= 0 && p.Now[from+first] == 0
}
