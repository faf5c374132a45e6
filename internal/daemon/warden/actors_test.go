package warden

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	signals "os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/confine"
	"ledgerline/internal/daemon/process"
)

// TestMain lets the test's own program stand in for every node's.
func TestMain(m *testing.M) {
	if len(os.Args) > 2 && os.Args[1] == confine.LauncherCommand {
		var policy confine.Policy
		_ = json.Unmarshal([]byte(os.Args[2]), &policy) // Launch reports what is wrong with it
		delayLaunch(policy.Folder)
		panic(confine.Launch(os.Args[2]))
	}
	if strings.Contains(os.Args[0], "ledgerline-executor-") || len(os.Args) > 1 && os.Args[1] == "node" {
		process.Main(newPuppet)
	}
	os.Exit(m.Run())
}

// puppet fails to start if its folder says so, and when told to over HTTP it
// hangs, ignores signals, reports a directive, or says that its copy is durable. As a monitor it
// passes on the last of those, and as m1 it shows the warden its own reports in views.
type puppet struct {
	env        node.Env
	directives map[string]*wire.Directive
	proofs     map[string]*wire.Evidence
	durability *wire.Statement
}

func newPuppet(kit *process.Kit) (node.Actor, error) {
	if _, err := os.Stat(filepath.Join(kit.Config.Dir, "damage")); err == nil {
		return nil, fmt.Errorf("as told: %w", node.ErrDamaged)
	}
	if _, err := os.Stat(filepath.Join(kit.Config.Dir, "foreign")); err == nil {
		return nil, fmt.Errorf("as told: %w", node.ErrForeign)
	}
	if _, err := os.Stat(filepath.Join(kit.Config.Dir, "crash")); err == nil {
		panic("as told")
	}
	if _, err := os.Stat(filepath.Join(kit.Config.Dir, "full")); err == nil {
		return nil, os.NewSyscallError("write", syscall.ENOSPC)
	}
	p := &puppet{env: kit.Env, directives: map[string]*wire.Directive{}, proofs: map[string]*wire.Evidence{}}
	kit.Mux.HandleFunc("/hang", func(http.ResponseWriter, *http.Request) { kit.Post(func() { select {} }) })
	kit.Mux.HandleFunc("/ignore-signals", func(http.ResponseWriter, *http.Request) {
		signals.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT)
	})
	kit.Mux.HandleFunc("/directive/{id}/{decommissioned}/{terminated}", func(_ http.ResponseWriter, r *http.Request) {
		id := r.PathValue("id")
		directive := &wire.Directive{Id: id}
		directive.Decommissioned, _ = strconv.ParseUint(r.PathValue("decommissioned"), 10, 64)
		directive.Terminated, _ = strconv.ParseUint(r.PathValue("terminated"), 10, 64)
		kit.Post(func() { p.directives[id] = directive })
	})
	kit.Mux.HandleFunc("/hold", func(http.ResponseWriter, *http.Request) {
		kit.Post(func() {
			p.durability = node.State(p.env, wire.Statement_DURABILITY, 1, wire.Number(1), make([]byte, sha256.Size))
		})
	})
	return p, nil
}

func (p *puppet) Receive(from *node.Peer, m *wire.Message) {
	if durability := m.GetStatus().GetDurability(); durability != nil {
		p.proofs[from.ID] = &wire.Evidence{Statement: durability, Certificate: from.Certificate}
	}
	if from.Kind != node.Warden {
		return
	}
	report := &wire.DisposalReport{
		AskedAt: m.GetProcesses().AskedAt, Directives: slices.Collect(maps.Values(p.directives)), DurabilityProofs: slices.Collect(maps.Values(p.proofs)),
	}
	p.env.Send(from.ID, &wire.Message{Body: &wire.Message_DisposalReport{DisposalReport: report}})
	if p.env.Self().ID != "m1" {
		return
	}
	view := new(wire.View)
	for _, process := range m.GetProcesses().GetProcesses() {
		directive := p.directives[process.Id]
		view.Members = append(view.Members, &wire.Member{
			Id: process.Id, Process: process, Decommissioned: directive.GetDecommissioned(), Terminated: directive.GetTerminated(),
		})
	}
	p.env.Send(from.ID, &wire.Message{Body: &wire.Message_View{View: view}})
}

func (p *puppet) Tick() {
	if p.durability == nil {
		return
	}
	for _, monitor := range []string{"m1", "m2", "m3"} {
		p.env.Send(monitor, &wire.Message{Body: &wire.Message_Status{Status: &wire.Status{Durability: p.durability}}})
	}
}

func (*puppet) Link(*node.Peer, bool) {}
func (*puppet) Flush()                {}
