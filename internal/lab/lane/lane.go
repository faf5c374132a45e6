// Package lane runs tests as processes on cores of their own, so that no test starves another.
package lane

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Width is how many cores a cell needs, with its load and its checker.
const Width = 4

// A Lane is a set of cores, by their numbers.
type Lane []int

// Usable returns the cores that this process may run on.
func Usable() (Lane, error) {
	var set unix.CPUSet
	err := unix.SchedGetaffinity(0, &set)
	var cores Lane
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// Split shares all the cores among as many lanes as can have width each. If there are fewer than that, they make one lane.
func (l Lane) Split(width int) []Lane {
	lanes := make([]Lane, max(1, len(l)/width))
	for i := range lanes {
		lanes[i] = l[i*len(l)/len(lanes) : (i+1)*len(l)/len(lanes)]
	}
	return lanes
}

// String lists the cores as taskset takes them.
func (l Lane) String() string {
	var numbers []string
	for _, core := range l {
		numbers = append(numbers, strconv.Itoa(core))
	}
	return strings.Join(numbers, ",")
}
