package warm

import "iter"

// Abreast is how many items take a stage together. Even a hint has to wait for its address to be translated, and only hints that are close together overlap in that.
const Abreast = 8

// Stages yields each stage, and each item that is to take it, before the item at a position is used.
// Over the positions from 0 up to count, every item takes every stage once, in order, and before its use.
func Stages(stages, position, count int) iter.Seq2[int, int] {
	return func(yield func(stage, item int) bool) {
		if position%Abreast != 0 {
			return
		}
		for stage := range stages {
			end := position + (stages-stage+1)*Abreast
			first := end - Abreast
			if position == 0 {
				first = 0
			}
			for item := first; item < min(end, count); item++ {
				goesOn := yield(stage, item)
				if !goesOn {
					return
				}
			}
		}
	}
}
