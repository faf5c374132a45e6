package main

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/confine"
	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/highwater"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/process"
)

// runNode runs a monitor or a gateway for the warden that started it. It returns only an error.
func runNode(kind string) error {
	err := confine.GiveUpLaunchersRights()
	if err != nil {
		return err
	}
	switch node.Kind(kind) {
	case node.Monitor:
		process.Main(buildMonitor)
	case node.Gateway:
		process.Main(buildGateway)
	}
	return fmt.Errorf("%q is neither %s nor %s", kind, node.Monitor, node.Gateway)
}

func buildMonitor(kit *process.Kit) (node.Actor, error) {
	kit.Config.Cell.Authority = pki.AuthorityKey(kit.Config.Credentials.Trust)
	earlier, mayBeLow, keeper := resumeHighWater(kit)
	if mayBeLow {
		earlier = nil // a monitor's mark serves only to show that nothing is lost
	}
	return monitor.NewMarked(kit.Env, &kit.Config.Cell, kit.Note, earlier, keeper.Keep)
}

func resumeHighWater(kit *process.Kit) (earlier []byte, mayBeLow bool, _ *highwater.Keeper) {
	go highwater.Tidy()
	c := kit.Config
	self := highwater.Node{Cluster: c.Credentials.Trust.Fingerprint(), Cell: c.Cell.Name, ID: kit.Env.Self().ID, Moves: kit.Env.Self().Incarnation / incarnation.Generation}
	return highwater.Resume(self, c.Dir, highwater.LastRun{Instance: c.PreviousInstance, NotedAt: c.PreviousNotedAt}, c.Instance)
}

func buildGateway(kit *process.Kit) (node.Actor, error) {
	c := kit.Config
	actor, err := gateway.New(kit.Env, kit.Post, kit.Clients, &gateway.Setting{Credentials: c.Credentials, Cell: c.Cell.Name, Cells: c.Cells, Directories: kit.Directories, Added: c.Cell.Added, Loop: kit.Loop})
	if err != nil {
		return nil, err
	}
	earlier, _, keeper := resumeHighWater(kit)
	gateway.KeepHighWater(actor, earlier, keeper.Keep)
	go leaveOnRequest(actor)
	return actor, nil
}

// leaveOnRequest lets a gateway take leave of its clients before SIGTERM ends it.
func leaveOnRequest(actor node.Actor) {
	requests := make(chan os.Signal, 1)
	signal.Notify(requests, syscall.SIGTERM)
	<-requests
	signal.Reset(syscall.SIGTERM)
	gateway.Leave(actor)
	_ = syscall.Kill(os.Getpid(), syscall.SIGTERM) // a process can always signal itself
}
