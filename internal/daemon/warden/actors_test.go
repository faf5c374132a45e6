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
// hangs, ignores signals, reports a sentence, or says that its copy is durable. As a monitor it
// passes on the last of those, and as m1 it shows the warden its own reports in views.
type puppet struct {
	env       node.Env
	sentences map[string]*wire.Sentence
	holdings  map[string]*wire.Evidence
	holding   *wire.Statement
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
	p := &puppet{env: kit.Env, sentences: map[string]*wire.Sentence{}, holdings: map[string]*wire.Evidence{}}
	kit.Mux.HandleFunc("/hang", func(http.ResponseWriter, *http.Request) { kit.Post(func() { select {} }) })
	kit.Mux.HandleFunc("/ignore-signals", func(http.ResponseWriter, *http.Request) {
		signals.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT)
	})
	kit.Mux.HandleFunc("/sentence/{id}/{condemned}/{dismissed}", func(_ http.ResponseWriter, r *http.Request) {
		id := r.PathValue("id")
		sentence := &wire.Sentence{Id: id}
		sentence.Condemned, _ = strconv.ParseUint(r.PathValue("condemned"), 10, 64)
		sentence.Dismissed, _ = strconv.ParseUint(r.PathValue("dismissed"), 10, 64)
		kit.Post(func() { p.sentences[id] = sentence })
	})
	kit.Mux.HandleFunc("/hold", func(http.ResponseWriter, *http.Request) {
		kit.Post(func() {
			p.holding = node.State(p.env, wire.Statement_HOLDING, 1, wire.Number(1), make([]byte, sha256.Size))
		})
	})
	return p, nil
}

func (p *puppet) Receive(from *node.Peer, m *wire.Message) {
	if holding := m.GetStatus().GetHolding(); holding != nil {
		p.holdings[from.ID] = &wire.Evidence{Statement: holding, Certificate: from.Certificate}
	}
	if from.Kind != node.Warden {
		return
	}
	report := &wire.Custody{
		AskedAt: m.GetProcesses().AskedAt, Sentences: slices.Collect(maps.Values(p.sentences)), Holdings: slices.Collect(maps.Values(p.holdings)),
	}
	p.env.Send(from.ID, &wire.Message{Body: &wire.Message_Custody{Custody: report}})
	if p.env.Self().ID != "m1" {
		return
	}
	view := new(wire.View)
	for _, process := range m.GetProcesses().GetProcesses() {
		sentence := p.sentences[process.Id]
		view.Members = append(view.Members, &wire.Member{
			Id: process.Id, Process: process, Condemned: sentence.GetCondemned(), Dismissed: sentence.GetDismissed(),
		})
	}
	p.env.Send(from.ID, &wire.Message{Body: &wire.Message_View{View: view}})
}

func (p *puppet) Tick() {
	if p.holding == nil {
		return
	}
	for _, monitor := range []string{"m1", "m2", "m3"} {
		p.env.Send(monitor, &wire.Message{Body: &wire.Message_Status{Status: &wire.Status{Holding: p.holding}}})
	}
}

func (*puppet) Link(*node.Peer, bool) {}
func (*puppet) Flush()                {}
