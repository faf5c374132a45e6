package deptest

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// A module that trusted code links is trusted too. Whoever adds one here should
// have read it, and must name it in docs/concepts/SECURITY.md.
const (
	// everyNode is what the executors' host links, and so what all variants share.
	everyNode = `
		google.golang.org/protobuf golang.org/x/sys golang.org/x/sync golang.org/x/time golang.org/x/text github.com/klauspost/compress
		github.com/prometheus/client_golang github.com/prometheus/client_model github.com/prometheus/common
		github.com/prometheus/procfs github.com/beorn7/perks github.com/cespare/xxhash/v2 github.com/munnerz/goautoneg`
	monitorOnly = ` go.etcd.io/raft/v3`
	gatewayOnly = ` google.golang.org/grpc google.golang.org/genproto/googleapis/rpc golang.org/x/net`
	wardenOnly  = `
		github.com/BurntSushi/toml gopkg.in/natefinch/lumberjack.v2
		github.com/landlock-lsm/go-landlock kernel.org/pub/linux/libs/security/libcap/psx
		github.com/elastic/go-seccomp-bpf golang.org/x/net
		github.com/KimMachineGun/automemlimit github.com/pbnjay/memory`
)

func TestTrustedCodeLinksOnlyPinnedModules(t *testing.T) {
	visitSources(t)
	for trusted, pinned := range map[string]string{
		"internal/daemon/process": everyNode,
		"internal/core/monitor":   everyNode + monitorOnly,
		"internal/daemon/gateway": everyNode + gatewayOnly,
		"internal/daemon/warden":  everyNode + wardenOnly + monitorOnly, // it reads its monitors' logs, to refuse an older cell
		"cmd/ledgerlined":         everyNode + monitorOnly + gatewayOnly + wardenOnly,
	} {
		for _, module := range modulesOf(t, "ledgerline/"+trusted) {
			if module != "ledgerline" && !slices.Contains(strings.Fields(pinned), module) {
				t.Errorf("%s links %s, which could then lie for it", trusted, module)
			}
		}
	}
}

// maxTrustedLines leaves room for ordinary work. It is there to catch an import that brings a whole
// subsystem with it. Whoever raises it should renew the figure in docs/concepts/SECURITY.md.
const maxTrustedLines = 57_000

// TestTrustedCodeStaysSmall counts every line of ours, but for generated ones, that the compiler
// reads for a release of the daemon and of the executors' host.
func TestTrustedCodeStaysSmall(t *testing.T) {
	visitSources(t)
	const ourFiles = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.ImportPath}} {{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	lines := map[string]int{}
	for line := range strings.Lines(listDeps(t, ourFiles, daemon, host)) {
		importPath, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		lines[importPath] += writtenLines(t, file)
	}
	total := 0
	for _, importPath := range slices.Sorted(maps.Keys(lines)) {
		t.Logf("%6d %s", lines[importPath], importPath)
		total += lines[importPath]
	}
	t.Logf("%6d in all, and %d other modules", total, len(modulesOf(t, daemon, host))-1)
	for _, part := range []string{"quorum", "voter", "monitor", "executor"} {
		if lines[core+"/"+part] == 0 {
			t.Errorf("the count leaves out core/%s", part)
		}
	}
	if total > maxTrustedLines {
		t.Errorf("%d lines can make the service lie, which is over %d", total, maxTrustedLines)
	}
}

// writtenLines is the length of a Go file, or 0 if it is generated.
func writtenLines(t *testing.T, path string) int {
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	head, err := parser.ParseFile(token.NewFileSet(), path, source, parser.PackageClauseOnly|parser.ParseComments)
	if err != nil {
		t.Fatal(err)
	}
	if ast.IsGenerated(head) {
		return 0
	}
	return bytes.Count(source, []byte("\n"))
}

func modulesOf(t *testing.T, importPaths ...string) []string {
	return slices.Compact(slices.Sorted(strings.FieldsSeq(listDeps(t, "{{with .Module}}{{.Path}}{{end}}", importPaths...))))
}

// listDeps describes some packages and all that a release of them links.
func listDeps(t *testing.T, format string, importPaths ...string) string {
	list := exec.Command("go", append([]string{"list", "-deps", "-f", format}, importPaths...)...)
	list.Env = append(os.Environ(), "CGO_ENABLED=0")
	out, err := list.Output()
	if err != nil || len(out) == 0 {
		t.Fatal("go list: ", err)
	}
	return string(out)
}
