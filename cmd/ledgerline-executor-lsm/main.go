// Command ledgerline-executor-lsm is the executor whose store is an LSM tree. A warden starts it.
package main

import (
	"ledgerline/internal/daemon/process"
	"ledgerline/internal/variant/lsm"
)

func main() { process.MainExecutor(lsm.Open) }
