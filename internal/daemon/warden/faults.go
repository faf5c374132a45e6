//go:build faults

package warden

import (
	"os"

	"ledgerline/internal/daemon/confine"
	"ledgerline/internal/fault/control"
)

func init() {
	if dir := os.Getenv(control.Variable); dir != "" {
		widen = func(p *confine.Policy) (err error) {
			p.Variables = []string{control.Variable}
			p.Files, err = control.Share(dir)
			return err
		}
	}
}
