package client

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/input/settings"
)

// Config says where the service is and who the client is. It is the client.toml
// that `ledgerline up` writes.
type Config struct {
	// Authority, Certificate and Key are the paths of PEM files.
	Authority   string `toml:"authority"`
	Certificate string `toml:"certificate"`
	Key         string `toml:"key"`
	// Cells begins with the first cell, and keeps the cluster's order. Gateways
	// tell a client of those that follow.
	Cells []CellConfig `toml:"cells"`
}

// CellConfig lists the addresses of one cell's gateways.
type CellConfig struct {
	Name     string   `toml:"name"`
	Gateways []string `toml:"gateways"`
}

// LoadConfig reads a configuration. The paths in it are relative to the file.
func LoadConfig(path string) (*Config, error) {
	config := new(Config)
	if _, err := settings.Read(path, config); err != nil {
		return nil, fmt.Errorf("reading the client's configuration %s: %w", path, err)
	}
	for _, file := range []*string{&config.Authority, &config.Certificate, &config.Key} {
		if *file == "" {
			return nil, fmt.Errorf("%s must name an authority, a certificate and a key", path)
		}
		if !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return config, nil
}

// credentials checks the configuration, and reads who the client is.
func (c *Config) credentials() (*pki.Credentials, error) {
	if len(c.Cells) == 0 {
		return nil, errors.New("the configuration names no cell")
	}
	for _, cell := range c.Cells {
		if len(cell.Gateways) == 0 {
			return nil, fmt.Errorf("the configuration names no gateway for %s", cell.Name)
		}
	}
	identity, err := pki.ReadCredentials(c.Authority, c.Certificate, c.Key)
	if err != nil {
		return nil, fmt.Errorf("the client's credentials: %w", err)
	}
	return identity, nil
}

// gateways returns the way to the cell, beginning with the preferred gateway.
func (c CellConfig) gateways(identity *pki.Credentials, preferred int) gateways {
	first := uint(preferred) % uint(len(c.Gateways))
	g := gatewaysAt(slices.Concat(c.Gateways[first:], c.Gateways[:first]))
	g.cell = c.Name
	g.tls = identity.ClientConfig(c.Name)
	return g
}
