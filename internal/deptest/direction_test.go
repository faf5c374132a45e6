package deptest

import (
	"os"
	"strings"
	"testing"
)

const (
	core    = "ledgerline/internal/core"
	daemons = "ledgerline/internal/daemon"
	tools   = "ledgerline/internal/tools"
	fronts  = "ledgerline/internal/front"
	labs    = "ledgerline/internal/lab"

	// daemon is the program of the trusted nodes, and host what every executor's program wraps around its variant.
	daemon = "ledgerline/cmd/ledgerlined"
	host   = daemons + "/process"
)

// forbidden lists what the packages in a folder may not link, directly or through others. Their tests may.
var forbidden = []struct{ from, to, reason string }{
	{core, daemons, "the simulator could not stand in for that I/O"},
	{core, tools, "a tool would become trusted code"},
	{core, fronts, "a front end would become trusted code"},
	{core, labs, "the lab's code would be in a release"},
	{daemons, tools, "a tool would become trusted code"},
	{daemons, fronts, "a front end would become trusted code"},
	{daemons, labs, "the lab's code would be in a release"},
	{tools, labs, "the lab's code would be in a release"},
	{fronts, labs, "the lab's code would be in a release"},
	{fronts, tools, "a front end is a thin layer over the client"},
	{daemon, fronts, "its init functions would run in the voter"},
	{daemon, tools, "its init functions would run in the voter"},
	{daemon, labs, "the lab's code would be in a release"},
	{daemon, "ledgerline/client", "no node is a client, so it would be trusted for nothing"},
	{daemon, "ledgerline/blob", "nodes never touch files' contents, and it brings the S3 library"},
	{"ledgerline/cmd/ledgerline", labs, "the lab's code would be in a release"},
}

func TestImportsRunOneWay(t *testing.T) {
	packages := list(t)
	for _, rule := range forbidden {
		covered := false
		for _, p := range packages {
			if !within(p.ImportPath, rule.from) {
				continue
			}
			covered = true
			if p.links(rule.to) {
				t.Errorf("%s links %s: %s", p.ImportPath, rule.to, rule.reason)
			}
		}
		if !covered {
			t.Errorf("there is no package in %s", rule.from)
		}
	}
}

// The S3 front end is a module of its own, so that its libraries and theirs can reach no other program.
func TestThisModuleLacksTheS3FrontEndsLibraries(t *testing.T) {
	required, err := os.ReadFile("../../go.mod")
	if err != nil {
		t.Fatal(err)
	}
	for _, module := range []string{fronts + "/s3", "github.com/versity/", "github.com/gofiber/", "github.com/valyala/fasthttp"} {
		if strings.Contains(string(required), module) {
			t.Errorf("go.mod names %s, which a trusted program could then link", module)
		}
	}
}
