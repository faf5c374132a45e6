// Command ledgerline-executor-bolt is the executor whose store is bbolt. A warden starts it.
package main

import (
	"ledgerline/internal/daemon/process"
	"ledgerline/internal/variant/bolt"
)

func main() { process.MainExecutor(bolt.Open) }
