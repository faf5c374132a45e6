package test

import (
	"testing"
	"time"

	"ledgerline/internal/core/revocation"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/tools/deploy"
)

// The notes stand for revocations whose rounds the cell has lost.
func TestAnAdmissionRepeatsTheRevocationsThatTheFolderHasNoted(t *testing.T) {
	r := start(t, setup{machines: 3})
	var revoked []*pki.Credentials
	for _, name := range []string{"mallory", "eve"} {
		config, _ := r.issue(name, "1h")
		revoked = append(revoked, r.credentials(config.Authority, config.Certificate, config.Key))
	}
	folder := deploy.Folder(r.inCell())
	r.must(folder.NoteRevoked(revocation.Until(revocation.OfName("mallory", time.Now().UnixNano()), 0)))
	r.must(folder.NoteRevoked(revocation.Until(pki.Serial(revoked[1].Certificate), revoked[1].Certificate.NotAfter.Unix())))
	monitors := r.monitors()
	off := r.switchOff(cell.Kill, monitors...)
	r.heal(off[1:]...)
	r.awaitWaiting(2, monitors[0].Machine, "`ledgerline admit`")
	r.admit("--accept-loss")
	r.serve()
	r.heal(off[0])
	r.awaitWhole()
	for _, credentials := range revoked {
		r.expectBarred("a certificate whose revocation was noted", credentials)
	}
}
