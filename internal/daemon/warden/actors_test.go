package warden

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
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
		panic(confine.Launch(os.Args[2]))
	}
	if strings.Contains(os.Args[0], "ledgerline-executor-") || len(os.Args) > 1 && os.Args[1] == "node" {
		process.Main(newPuppet)
	}
	os.Exit(m.Run())
}

// puppet fails to start if its folder says so, and hangs or passes sentence
// when told to over HTTP. As m1, it shows the warden its own reports in views.
type puppet struct {
	env       node.Env
	sentences map[string]*wire.Member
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
	p := &puppet{env: kit.Env, sentences: map[string]*wire.Member{}}
	kit.Mux.HandleFunc("/hang", func(http.ResponseWriter, *http.Request) { kit.Post(func() { select {} }) })
	kit.Mux.HandleFunc("/sentence/{id}/{condemned}/{dismissed}", func(_ http.ResponseWriter, r *http.Request) {
		id, sentence := r.PathValue("id"), new(wire.Member)
		sentence.Condemned, _ = strconv.ParseUint(r.PathValue("condemned"), 10, 64)
		sentence.Dismissed, _ = strconv.ParseUint(r.PathValue("dismissed"), 10, 64)
		kit.Post(func() { p.sentences[id] = sentence })
	})
	return p, nil
}

func (p *puppet) Receive(from *node.Peer, m *wire.Message) {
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

func (*puppet) Link(*node.Peer, bool) {}
func (*puppet) Tick()                 {}
func (*puppet) Flush()                {}
