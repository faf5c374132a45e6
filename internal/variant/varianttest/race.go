//go:build race

package varianttest

// raceDetector leaves out the large tests of serial code, which it would slow
// tenfold and has nothing to find in.
const raceDetector = true
