// Command ledgerline-executor-pagelog is the executor whose store is a log of pages. A warden starts it.
package main

import (
	"ledgerline/internal/daemon/process"
	"ledgerline/internal/variant/pagelog"
)

func main() { process.MainExecutor(pagelog.Open) }
