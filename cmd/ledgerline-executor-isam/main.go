// Command ledgerline-executor-isam is the executor whose store is an indexed sequential file. A warden starts it.
package main

import (
	"ledgerline/internal/daemon/process"
	"ledgerline/internal/variant/isam"
)

func main() { process.MainExecutor(isam.Open) }
