package client

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/BurntSushi/toml"

	"ledgerline/internal/pki"
)

// Config says where the service is and who the client is. It is the client.toml
// that `ledgerline up` writes.
type Config struct {
	// Authority, Certificate and Key are the paths of PEM files.
	Authority   string       `toml:"authority"`
	Certificate string       `toml:"certificate"`
	Key         string       `toml:"key"`
	Cells       []CellConfig `toml:"cells"`
}

// CellConfig lists the addresses of one cell's gateways.
type CellConfig struct {
	Name     string   `toml:"name"`
	Gateways []string `toml:"gateways"`
}

// LoadConfig reads a configuration. The paths in it are relative to the file.
func LoadConfig(path string) (*Config, error) {
	config := new(Config)
	if _, err := toml.DecodeFile(path, config); err != nil {
		return nil, fmt.Errorf("reading the client's configuration: %w", err)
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

// gateways returns the way to each cell, beginning with its preferred gateway.
func (c *Config) gateways(preferred int) ([]gateways, error) {
	if len(c.Cells) == 0 {
		return nil, errors.New("the configuration names no cell")
	}
	identity, err := pki.ReadCredentials(c.Authority, c.Certificate, c.Key)
	if err != nil {
		return nil, fmt.Errorf("the client's credentials: %w", err)
	}
	var cells []gateways
	for _, cell := range c.Cells {
		if len(cell.Gateways) == 0 {
			return nil, fmt.Errorf("the configuration names no gateway for %s", cell.Name)
		}
		first := uint(preferred) % uint(len(cell.Gateways))
		addresses := slices.Concat(cell.Gateways[first:], cell.Gateways[:first])
		cells = append(cells, gateways{cell: cell.Name, addresses: addresses, tls: identity.ClientConfig(cell.Name)})
	}
	return cells, nil
}
