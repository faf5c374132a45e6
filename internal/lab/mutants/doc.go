// Package mutants shows that the tests can fail. It plants one bug at a time in
// trusted code, through the compiler's overlay so that the sources hold no switch
// for any, and demands that a test catch it. `make mutants` runs it.
//
// Each file in testdata is one bug. It begins with the promise that the bug breaks
// and how that shows. These sections follow, each under a line like "-- file --":
//
//	file       the source file, from the root of the repository
//	replace    text that occurs in it exactly once
//	with       what takes its place, which may be nothing
//	tests      optional: more tests to try, one a line, as a package and perhaps
//	           a pattern, such as "./test TestPowerLossOnEveryNode"
//	caught by  optional: rules of the simulator, one a line. Such a mutant tests
//	           the simulator itself, and only a breach of one of them counts
//
// The tests of the file's own package are tried first, then those that the mutant
// names, and then the simulator's seeds, if the simulator runs that package.
//
// Whoever chooses a mutant should not have written the tests. One that survives
// calls for a new test, and is not dropped. When its code is rewritten, it is
// rewritten to break the same promise.
package mutants
