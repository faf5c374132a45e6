package test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// Each test here forces the timing of a failure that once came by chance.

// A seat that lags is spared the reads of settled rounds. Beside one that votes
// but withholds its replies, those reads then get a single ballot.
func TestAWithholderBesideALaggingSeatCostsNoRefusal(t *testing.T) {
	r := start(t, setup{})
	actives := r.actives()
	withholding := r.inject(cell.On(fault.WithholdReplies, actives[0].ID))
	r.inject(cell.On(cell.Pause, actives[1].ID).Lasting(shortPause))
	r.awaitEjection(withholding, "late")
	r.serve()
	r.expectNoErrors()
	r.expectEjectedOnly(actives[0].ID)
}

// A gateway that has just started, or whose site has just returned, may hear the
// monitors before the executors have dialled it.
func TestAGatewayWithNoLinkToAnySeatRefusesNobody(t *testing.T) {
	r := start(t, setup{up: []string{"--gateways", "1"}})
	status := r.awaitWhole()
	gateway := status.With("serving")[0]
	var executors []string
	for _, n := range slices.Concat(status.With("active"), status.With("standby")) {
		executors = append(executors, n.ID)
	}
	var cuts []int
	for _, kind := range []fault.Kind{fault.Mute, fault.Deaf} {
		cut := cell.On(kind, gateway.ID)
		cut.Peers = executors
		cuts = append(cuts, r.inject(cut))
	}
	r.awaitRestart(r.inject(cell.On(cell.Kill, gateway.ID)))
	r.serve()
	time.Sleep(lateness)
	r.heal(cuts...)
	r.serve()
	r.expectNoErrors()
	r.expectEjectedOnly()
}

// A keepalive that is cut short and repeated may find its session ended. That is
// the whole truth about it, and no unknown outcome. A drain cuts requests short
// when it moves a gateway.
func TestARepeatedKeepaliveOfAnEndedSessionHasAKnownOutcome(t *testing.T) {
	r := start(t, setup{})
	patient, err := client.Dial(r.patiently(), r.config, client.Options{Patience: patience})
	r.must(err)
	defer patient.Close()
	session := r.do(meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis}).Session
	_, err = patient.Do(r.patiently(), &meta.Request{Op: meta.OpCloseSession, Session: session})
	r.must(err)
	gateways := r.awaitWhole().With("serving")
	for _, gateway := range gateways {
		r.inject(cell.On(cell.Pause, gateway.ID))
	}
	ended := make(chan error)
	ctx := r.patiently()
	go func() {
		_, err := patient.Do(ctx, &meta.Request{Op: meta.OpKeepAlive, Session: session})
		ended <- err
	}()
	time.Sleep(shortPause)
	for _, gateway := range gateways {
		r.inject(cell.On(cell.Kill, gateway.ID))
	}
	err = <-ended
	if !errors.Is(err, meta.SessionEnded) {
		t.Errorf("the keepalive ended with %v", err)
	}
}
