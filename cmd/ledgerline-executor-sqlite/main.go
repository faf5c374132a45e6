// Command ledgerline-executor-sqlite is the executor whose store is SQLite. A warden starts it.
package main

import (
	"ledgerline/internal/daemon/process"
	"ledgerline/internal/variant/sqlite"
)

func main() { process.MainExecutor(sqlite.Open) }
