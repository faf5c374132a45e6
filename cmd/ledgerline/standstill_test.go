package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/tools/deploy"
)

// No warden runs, so the cell can afford none of the moves that the drain asks for.
func TestDeployWritesWhatNodesWaitForWhileNoneMayMove(t *testing.T) {
	folder, file := deploy.Folder(t.TempDir()), filepath.Join(t.TempDir(), "machines.toml")
	run := func(lastHost string, drain bool) error {
		var plan string
		for i, host := range []string{"127.251.0.1", "127.251.0.2", "127.251.0.3", lastHost} {
			plan += fmt.Sprintf("[[machines]]\nname = \"db%d\"\nhost = %q\ncores = 8\ndrain = %v\n", i, host, drain && i == 0)
		}
		if drain { // the monitor of db0 needs a machine to itself
			plan += "[[machines]]\nname = \"spare\"\nhost = \"127.251.0.5\"\ncores = 8\n"
		}
		gatewaytest.Must(0, os.WriteFile(file, []byte(plan), 0o600))
		return (&deployOptions{dir: string(folder)}).run(endedCommand(), file)
	}
	expectFolders := func(when, host string) {
		t.Helper()
		layout := gatewaytest.Must(folder.Layout())
		for _, m := range layout.Machines {
			given, err := orders.Read(folder.Machine(m.Name))
			if err != nil || !reflect.DeepEqual(given.Layout, layout) {
				t.Fatalf("%s, the folder of %s is not that of the layout (%v)", when, m.Name, err)
			}
		}
		text := fmt.Sprint(layout.Cells[0].Nodes)
		if !strings.Contains(text, host) || !strings.Contains(text, "db0") {
			t.Errorf("%s, the nodes are %s", when, text)
		}
	}
	gatewaytest.Must(0, run("127.251.0.99", false))
	if err := run("127.251.0.99", true); err == nil || !strings.Contains(err.Error(), "nothing was written") || strings.Contains(err.Error(), "new --dir") {
		t.Errorf("with nothing that it could write, and no gateway to ask, deploy says: %v", err)
	}

	gatewaytest.Must(0, os.RemoveAll(folder.Machine("db2")))
	err := run("127.251.0.99", true)
	expectFolders(fmt.Sprint("after a run that was cut short (", err, ")"), "127.251.0.99")
	err = run("127.251.0.4", true)
	expectFolders(fmt.Sprint("after a host was corrected (", err, ")"), "127.251.0.4")
}
