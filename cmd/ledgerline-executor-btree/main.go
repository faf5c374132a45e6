// Command ledgerline-executor-btree is the executor whose store is a set of B+ trees. A warden starts it.
package main

import (
	"ledgerline/internal/daemon/process"
	"ledgerline/internal/variant/btree"
)

func main() { process.MainExecutor(btree.Open) }
