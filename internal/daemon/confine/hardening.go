package confine

import "slices"

// hardening lists the measures that no promise rests on. Landlock and seccomp by themselves forbid all that the first
// two would, except learning the names and sizes of files. Without equal shares an executor can only slow its neighbours.
var hardening = []string{ownRoot, ownUser, sharesNotAsked, sharesNotKnown}

// Classify divides missing measures into those that deserve an alarm and those that would only be further
// hardening. Each is listed once, in order. One that this release does not know deserves an alarm.
func Classify(missing []string) (needed, further []string) {
	for _, measure := range slices.Compact(slices.Sorted(slices.Values(missing))) {
		if slices.Contains(hardening, measure) {
			further = append(further, measure)
		} else {
			needed = append(needed, measure)
		}
	}
	return needed, further
}
