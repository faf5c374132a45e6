// Command ledgerline-executor-badger is the executor whose store is Badger. A warden starts it.
package main

import (
	"ledgerline/internal/daemon/process"
	"ledgerline/internal/variant/badger"
)

func main() { process.MainExecutor(badger.Open) }
