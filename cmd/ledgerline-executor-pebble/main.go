// Command ledgerline-executor-pebble is the executor whose store is an LSM tree. A warden starts it.
package main

import (
	"ledgerline/internal/daemon/process"
	"ledgerline/internal/variant/pebble"
)

func main() { process.MainExecutor(pebble.Open) }
