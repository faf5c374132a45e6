package flow

import "ledgerline/internal/core/node"

const (
	// Each sign of a shortfall is believed for a second and beliefDelays more than it has lasted, up to mostShortfall. The next takes some delays to find.
	beliefDelays  = 20
	mostShortfall = 8 * node.Second
	// The share that is always left grows to its full size over onsetTicks, from onsetShare of that.
	onsetShare = 0.25
	onsetTicks = 3 * node.Second
	// Seats that do under 1/stallFactor of what they lately did may only be stalling, and have a second to recover.
	stallFactor = 1.2
	// Seats that do nearly the rating may be working off a fault, and their clients would rather wait than be refused.
	nearly = 0.7
)

// shortfall finds out whether the two fastest seats cannot do the rated load. Its sign is a
// window that stays full at a lower pace. Seats that are held back show nothing, so it must end and be found again.
type shortfall struct {
	// pace is theirs at the last sign.
	pace float64
	// left counts down the belief in that sign, and on to -lingerTicks. lasted counts until then.
	left, lasted node.Ticks

	// full counts the ticks for which the window has been full at a pace below the rating, without growing.
	full node.Ticks
	// stalling says that the seats had lately done much more when that began.
	stalling bool
	// firstSize is the window then, and firstDone all the weight that was done a delay later.
	firstSize, firstDone float64
}

func (s *shortfall) holds() bool { return s.left > 0 }

// end is for new holders, which may be faster.
func (s *shortfall) end() { s.left, s.full = min(s.left, 0), 0 }

// sure is the pace that a share is taken of. It starts low, since what was done at the full pace during the doubt counts towards that share.
func (s *shortfall) sure() float64 {
	return s.pace * min(max(float64(s.lasted)/float64(onsetTicks), onsetShare), 1)
}

// tick is told whether a liar could be the cause of the pace, and whether refusals are near.
func (s *shortfall) tick(w *window, rated float64, blind, hurt bool) {
	s.left--
	if s.lasted > 0 && s.left > -lingerTicks {
		s.lasted++
	} else {
		s.left, s.lasted = 0, 0
	}
	enough := rated
	if !hurt && s.lasted == 0 {
		enough *= nearly
	}
	if s.isShown(w, enough, blind) {
		s.pace = w.pace
		s.left = min(node.Second+s.lasted+beliefDelays*w.delay, mostShortfall)
		s.lasted = max(s.lasted, 1)
	}
}

func (s *shortfall) isShown(w *window, enough float64, blind bool) bool {
	if blind || w.full.length == 0 || w.pace >= enough {
		s.full = 0
		return false
	}
	if s.full == 0 {
		s.stalling = w.lately > stallFactor*w.pace
	}
	// A window that is still growing has not found the seats' limit.
	if s.full == 0 || w.size() > stallFactor*s.firstSize {
		s.full, s.firstSize = 0, w.size()
	}
	if s.full <= w.delay {
		s.firstDone = w.done
	}
	// The window's pace takes a sample or two to show that seats which were held back can do more.
	speedsUp := w.done-s.firstDone > min(stallFactor*w.pace, enough)*float64(s.full-w.delay)
	s.full++
	// What is ordered cannot be taken back, so each moment of doubt adds to the arrears of a slower third.
	patience := provenTicks
	switch {
	case s.lasted > 0 && !s.holds():
		patience = sampleTicks
	case s.lasted == 0 && s.stalling:
		patience = node.Second
	}
	return s.full > max(patience, 3*w.delay) && w.full.gap == 0 && !w.probing() && !speedsUp
}
