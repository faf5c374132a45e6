// Package incarnation says how a node's incarnations are numbered. Certificates state
// the numbers and monitors judge by them, so it imports nothing.
package incarnation

// Generation is how many incarnations a node may have on one machine. A node
// that moves begins the next generation, which supersedes every key that the
// machine it left could make.
const Generation = 1_000_000
