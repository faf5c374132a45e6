package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

func administer(t *testing.T, config *client.Config) client.Admin {
	c := must(client.Dial(t.Context(), config, client.Options{Patience: time.Minute}))
	t.Cleanup(c.Close)
	return must(c.Admin(""))
}

func TestOnlyTheAuthorityLetsAnAdministratorAcceptALoss(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	config := must(client.LoadConfig(cell.Config(gatewaytest.Admin)))
	admin, own := administer(t, config), must(pki.ReadCertificate(config.Certificate))
	another := cell.Credentials(gatewaytest.Admin).Certificate
	for name, c := range map[string]struct {
		signature []byte
		counts    bool
	}{
		"none":                {},
		"for another":         {signature: cell.Sign(pki.LossAcceptedBy(another))},
		"for her certificate": {signature: cell.Sign(pki.LossAcceptedBy(own)), counts: true},
	} {
		must(0, admin.AdmitRevoking(t.Context(), &api.AdmitRequest{AcceptLoss: true, AuthoritySignature: c.signature}))
		if orders := cell.Commands(); orders[len(orders)-1].AcceptLoss != c.counts {
			t.Errorf("with the signature %q, the monitors are told %v", name, orders[len(orders)-1])
		}
	}
	must(0, admin.AdmitAcceptingLoss(t.Context()))
	if orders := cell.Commands(); orders[len(orders)-1].AcceptLoss {
		t.Error("the call that has no signature accepts a loss")
	}
}

func TestOneAdmissionBringsAFullListOfRevocations(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	request := new(api.AdmitRequest)
	for i := range revocation.MaxEntries / 3 {
		name := fmt.Sprintf("%05d", i) + strings.Repeat("x", meta.MaxName-5)
		request.Revocations = append(request.Revocations, &api.RevokeRequest{Name: name, IssuedBy: 1 << 62, Expires: 1 << 39})
	}
	must(0, administer(t, must(client.LoadConfig(cell.Config(gatewaytest.Admin)))).AdmitRevoking(t.Context(), request))
	if orders := cell.Commands(); len(orders) != 1 || len(orders[0].Revoked) != 2*len(request.Revocations) {
		t.Errorf("the monitors got %d orders, and %d entries with the first", len(orders), len(orders[0].Revoked))
	}

	request.Revocations, request.Staged = nil, 1
	_, err := api.NewCellClient(dial(t, cell, gatewaytest.Admin)).AdmitRevoking(t.Context(), request)
	expect(t, err, meta.NoMajority)
}
