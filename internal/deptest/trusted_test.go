package deptest

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// A module that trusted code links is trusted too. Whoever adds one here should
// have read it, and must name it in docs/SECURITY.md.
const (
	// everyNode is what the executors' host links, and so what all variants share.
	everyNode = `
		google.golang.org/protobuf golang.org/x/sys golang.org/x/sync golang.org/x/time golang.org/x/text
		github.com/prometheus/client_golang github.com/prometheus/client_model github.com/prometheus/common
		github.com/prometheus/procfs github.com/beorn7/perks github.com/cespare/xxhash/v2 github.com/munnerz/goautoneg`
	monitorOnly = ` go.etcd.io/raft/v3`
	gatewayOnly = ` google.golang.org/grpc google.golang.org/genproto/googleapis/rpc golang.org/x/net`
	wardenOnly  = `
		github.com/BurntSushi/toml gopkg.in/natefinch/lumberjack.v2
		github.com/landlock-lsm/go-landlock kernel.org/pub/linux/libs/security/libcap/psx
		github.com/elastic/go-seccomp-bpf golang.org/x/net`
	// commandsOnly serve the command line and the mount. No node calls them, but their init functions run.
	commandsOnly = `
		github.com/spf13/cobra github.com/spf13/pflag golang.org/x/term github.com/dustin/go-humanize github.com/hanwen/go-fuse/v2
		github.com/minio/minio-go/v7 github.com/minio/crc64nvme github.com/minio/md5-simd github.com/google/uuid
		github.com/klauspost/compress github.com/klauspost/cpuid/v2 github.com/klauspost/crc32
		github.com/philhofer/fwd github.com/tinylib/msgp github.com/rs/xid github.com/zeebo/xxh3
		go.yaml.in/yaml/v3 gopkg.in/ini.v1 golang.org/x/crypto`
)

func TestTrustedCodeLinksOnlyPinnedModules(t *testing.T) {
	visitSources(t)
	for trusted, pinned := range map[string]string{
		"internal/daemon/process": everyNode,
		"internal/core/monitor":   everyNode + monitorOnly,
		"internal/daemon/gateway": everyNode + gatewayOnly,
		"internal/daemon/warden":  everyNode + wardenOnly,
		"cmd/ledgerline":          everyNode + monitorOnly + gatewayOnly + wardenOnly + commandsOnly,
	} {
		for _, module := range modulesOf(t, "ledgerline/"+trusted) {
			if module != "ledgerline" && !slices.Contains(strings.Fields(pinned), module) {
				t.Errorf("%s links %s, which could then lie for it", trusted, module)
			}
		}
	}
}

func modulesOf(t *testing.T, importPath string) []string {
	list := exec.Command("go", "list", "-deps", "-f", "{{with .Module}}{{.Path}}{{end}}", importPath)
	list.Env = append(os.Environ(), "CGO_ENABLED=0")
	out, err := list.Output()
	if err != nil || len(out) == 0 {
		t.Fatal("go list: ", err)
	}
	return slices.Compact(slices.Sorted(strings.FieldsSeq(string(out))))
}
