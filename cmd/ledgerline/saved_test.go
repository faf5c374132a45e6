package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/lab/workload"
	"ledgerline/internal/tools/planner"
)

func TestFilesReadAlikeAsWindowsSavesThem(t *testing.T) {
	for name, form := range map[string]encoding.Encoding{
		"UTF-8": unicode.UTF8, "UTF-8 with a mark": unicode.UTF8BOM,
		"UTF-16LE": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "UTF-16BE": unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		t.Run(name, func(t *testing.T) {
			save := func(path, text string) string {
				must(0, os.WriteFile(path, must(form.NewEncoder().Bytes([]byte(strings.ReplaceAll(text, "\n", "\r\n")))), 0o600))
				return path
			}
			dir := t.TempDir()
			configPath := gatewaytest.Start(t, 1).Config(gatewaytest.Admin)
			t.Setenv(configVariable, configPath)
			config := must(client.LoadConfig(configPath))
			for _, path := range []string{configPath, config.Authority, config.Certificate, config.Key} {
				save(path, string(must(os.ReadFile(path))))
			}
			err := runLine(t, io.Discard, "stat /")
			if err != nil {
				t.Errorf("a client's folder: %v", err)
			}
			must(pki.ReadTrust(config.Authority))
			must(pki.ReadCertificate(config.Certificate))

			console := consoleOptions{passwordFile: save(filepath.Join(dir, "password"), "sésame\n"), certificate: config.Certificate, key: config.Key}
			if password := must(console.lock()).Password; password != "sésame" {
				t.Errorf("the console's password is %q", password)
			}
			plan := must(planner.ReadPlan(save(filepath.Join(dir, "plan"), "rotate_every = \"2d\"\n[[machines]]\nhost = \"a\"\ncores = 4\n")))
			if plan.Hosts[0].Address != "a" || plan.RotateEvery.String() != "2d" {
				t.Errorf("the cluster file gave %+v", plan)
			}
			load := must(workload.Load(save(filepath.Join(dir, "load"), string(must(os.ReadFile("../../workloads/leases.json"))))))
			if load.Name != "leases" {
				t.Errorf("the workload is named %q", load.Name)
			}
		})
	}
}
