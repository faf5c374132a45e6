package client_test

import (
	"errors"
	"slices"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestACacheGoesByTheGroupsOfARenewedCertificate(t *testing.T) {
	const staff = 50
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	admin := join(t, cell, gatewaytest.Admin, ample)
	must(admin.Mkdir(ctx, "/d", 0o755))
	must(admin.Create(ctx, "/d/f", 0o640, client.Content{}))
	must(admin.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: "/d/f", Set: meta.SetGID, GID: staff}))
	member := gatewaytest.User
	member.Groups = []uint32{staff}
	config := must(client.LoadConfig(cell.Config(member)))
	c := must(client.Dial(ctx, config, client.Options{Patience: ample}))
	defer c.Close()
	// Whoever may read the file is told that it has no such attribute.
	read := func(want meta.Code) (isHit bool) {
		hits := c.Cache().Counts().Hits
		_, err := c.Cache().Do(ctx, &meta.Request{Op: meta.OpGetXattr, Path: "/d/f", Name: "user.x"})
		if !errors.Is(err, want) {
			t.Fatalf("the cache gave %v; want %v", err, want)
		}
		return c.Cache().Counts().Hits > hits
	}
	gatewaytest.Eventually(t, "an answer from memory", func() bool { return read(meta.NoAttribute) })

	member.Groups = []uint32{staff + 1}
	must(0, cell.Credentials(member).WriteApart(config.Authority, config.Certificate, config.Key))
	cell.Gateways[0].Kill()
	cell.Gateways[0].Start()
	must(c.Stat(ctx, "/"))
	gatewaytest.Eventually(t, "the cache's use under the new certificate", func() bool {
		hits := c.Cache().Counts().Hits
		must(c.Cache().Stat(ctx, "/d/f"))
		isHit := c.Cache().Counts().Hits > hits
		read(meta.AccessDenied)
		return isHit
	})
	if !slices.Equal(c.User().Groups, member.Groups) {
		t.Errorf("the client's groups are %v", c.User().Groups)
	}
}
