package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/lab/celltest"
)

const (
	alertsPath = "../../monitoring/alerts.yml"
	guidePath  = "../../docs/operating/ALERTS.md"
)

// TestWatchingARealCell runs the examples, and then looks for their traces in the metrics and the console.
func TestWatchingARealCell(t *testing.T) {
	bin, dir := celltest.Released(t), t.TempDir()
	program, consoleAddress := filepath.Join(bin, "ledgerline"), freeAddress(t)
	t.Setenv(configVariable, filepath.Join(dir, "client.toml"))
	startUp(t, program, "--dir", dir, "--gateways", "2", "--standbys", "0", "--executor-memory", "256MiB", "--console", consoleAddress)
	runExample := func(t *testing.T) {
		mustHold(t, output(t, buildExample(t)), "the feed says that admin made deed-")
	}

	t.Run("the Go example", runExample)
	t.Run("the Node example", func(t *testing.T) {
		if _, err := os.Stat("../../examples/node/node_modules"); err != nil {
			t.Skip("it needs Node, and `npm ci --prefix examples/node`")
		}
		mustHold(t, output(t, "node", "../../examples/node/main.js"), "a new request got EXISTS", "holds 1962.txt")
	})
	t.Run("the Python example", func(t *testing.T) {
		const python = "/usr/bin/python3" // one that is earlier in the PATH would not see Debian's packages
		_, err := exec.LookPath("grpc_python_plugin")
		if err != nil || exec.Command(python, "-c", "import grpc").Run() != nil {
			t.Skip("it needs Debian's python3-grpcio, protobuf-compiler-grpc and libprotobuf-dev")
		}
		mustHold(t, output(t, python, "../../examples/python/main.py"), "a new request got EXISTS", "holds 1962.txt")
	})
	t.Run("metrics", func(t *testing.T) {
		var targets []target
		if err := json.Unmarshal([]byte(output(t, program, "targets")), &targets); err != nil {
			t.Fatal(err)
		}
		var scraped string
		gatewaytest.Eventually(t, "the console has read the trash's figures", func() bool {
			scraped = get(t, "http://"+consoleAddress+"/metrics")
			return strings.Contains(scraped, "ledgerline_trash_")
		})
		for _, node := range targets {
			scraped += get(t, "http://"+node.Targets[0]+"/metrics")
		}
		for _, name := range regexp.MustCompile(`ledgerline_[a-z_]*[a-z]\b`).FindAllString(read(t, alertsPath)+read(t, guidePath), -1) {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(scraped) {
				t.Errorf("no node has the metric %s", name)
			}
		}
		for _, risen := range []string{"monitor_leads", "monitor_votes_total", "executor_seated", "executor_votes_total", `gateway_wait_seconds_count{class="write"}`} {
			if !regexp.MustCompile(`ledgerline_` + regexp.QuoteMeta(risen) + ` [1-9]`).MatchString(scraped) {
				t.Errorf("%s is 0 on every node", risen)
			}
		}
		mustHold(t, scraped, `ledgerline_cell_standbys{variant="btree"} 0`)
	})
	t.Run("console", func(t *testing.T) {
		for deadline := time.Now().Add(time.Minute); !strings.Contains(get(t, "http://"+consoleAddress+"/state.json"), "write_p99_ms"); {
			if time.Now().After(deadline) {
				t.Fatal("the console never saw a write's wait")
			}
			runExample(t)
			time.Sleep(200 * time.Millisecond)
		}
	})
}

func TestAlertRules(t *testing.T) {
	guide := read(t, guidePath)
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(t, alertsPath), -1) {
		mustHold(t, guide, "### "+alert[1]+"\n")
	}
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("evaluating the rules needs promtool, from Prometheus")
	}
	output(t, "promtool", "test", "rules", "../../monitoring/alerts_test.yml")
}

func mustHold(t *testing.T, text string, parts ...string) {
	t.Helper()
	if i := slices.IndexFunc(parts, func(part string) bool { return !strings.Contains(text, part) }); i >= 0 {
		t.Errorf("%q is not in:\n%.2000s", parts[i], text)
	}
}

func output(t *testing.T, program string, args ...string) string {
	t.Helper()
	printed, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", program, err, printed)
	}
	return string(printed)
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func get(t *testing.T, url string) string {
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s, %v: %s", url, response.Status, err, body)
	}
	return string(body)
}

func freeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return fmt.Sprint(listener.Addr())
}
