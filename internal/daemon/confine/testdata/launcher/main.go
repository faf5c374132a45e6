// Command launcher is the least that a launcher can be. The test's own program
// will not do: other users cannot reach it, and the race detector maps too much.
package main

import (
	"log"
	"os"

	"ledgerline/internal/daemon/confine"
)

func main() { log.Fatal(confine.Launch(os.Args[2])) }
