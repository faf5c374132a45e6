package client

import (
	"os"
	"path/filepath"
	"testing"
)

// FuzzConfig demands that a configuration be refused, or name files that do not depend on the working directory.
func FuzzConfig(f *testing.F) {
	f.Add("authority = \"a.pem\"\ncertificate = \"/c.pem\"\nkey = \"k.pem\"\n[[cells]]\nname = \"cell-0\"\ngateways = [\"[::1]:7000\"]\n")
	path := filepath.Join(f.TempDir(), "client.toml")

	f.Fuzz(func(t *testing.T, text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		c, err := LoadConfig(path)
		if err == nil && !(filepath.IsAbs(c.Authority) && filepath.IsAbs(c.Certificate) && filepath.IsAbs(c.Key)) {
			t.Errorf("accepted %+v", c)
		}
	})
}
