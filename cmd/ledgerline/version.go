package main

import (
	"fmt"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/link"
	"ledgerline/internal/daemon/release"
)

// The stores' formats are missing, since this program links no variant.
const versionText = `ledgerline %s
rules               %v
link protocol       %v
node configuration  %v
layout              %v
log format          %d
resync format       %d
backup format       %d
`

func init() {
	own := release.Own()
	root.Version = own.Name
	root.SetVersionTemplate(fmt.Sprintf(versionText,
		own.Name, own.Rules, link.Versions(), own.Configs, cluster.Versions, wal.Format, checkpoint.ResyncFormat, format.Version))
}
