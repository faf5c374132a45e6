package client_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestSparesKeepNoClientOut(t *testing.T) {
	const most, spares = 32, 24
	cell := gatewaytest.Start(t, 2)
	small := cell.Gateways[1]
	small.Kill()
	small.MostConnections = most
	small.Start()
	config := must(client.LoadConfig(cell.Config(gatewaytest.Admin)))
	await := func(what string, holds func() bool) {
		t.Helper()
		for deadline := time.Now().Add(ample); !holds(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("still waiting for ", what)
			}
		}
	}

	var holders []*client.Client
	for len(holders) < spares {
		c := dial(t, cell, ample)
		await("a spare or its refusal", func() bool { return client.HasLink(c, 1) || !client.AskForSpare(c, 1) })
		if client.HasLink(c, 1) {
			holders = append(holders, c)
		}
	}
	late := dial(t, cell, ample)
	await("a refused client to stop asking", func() bool { return !client.AskForSpare(late, 1) })

	config.Cells[0].Gateways = []string{small.Address}
	var needy *client.Client
	for range most - 4 {
		needy = must(client.Dial(t.Context(), config, client.Options{Patience: ample}))
		t.Cleanup(needy.Close)
	}
	for _, c := range holders {
		await("a spare to be given back", func() bool { return !client.HasLink(c, 1) && client.HasLink(c, 0) })
	}
	await("the alarm", func() bool {
		status, err := needy.Status(t.Context())
		return err == nil && slices.ContainsFunc(status.Cells[0].Alarms, func(alarm string) bool { return strings.Contains(alarm, "short of connections") })
	})
}
