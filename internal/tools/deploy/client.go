package deploy

import (
	"bytes"
	"path/filepath"

	"github.com/BurntSushi/toml"

	"ledgerline/client"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/disk"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// ClientConfigName is the file that WriteClientConfig writes.
const ClientConfigName = "client.toml"

// The administrator's files, beside that one.
const (
	adminAuthority   = "admin/authority.pem"
	adminCertificate = "admin/certificate.pem"
	adminKey         = "admin/key.pem"
)

// WriteClientConfig writes an administrator's configuration. It keeps a
// certificate that the authority signed, since running clients may be reading it.
func WriteClientConfig(dir string, layout *cluster.Layout, authority *pki.Authority) error {
	config := client.Config{Authority: adminAuthority, Certificate: adminCertificate, Key: adminKey}
	files := []string{filepath.Join(dir, config.Authority), filepath.Join(dir, config.Certificate), filepath.Join(dir, config.Key)}
	if kept, err := pki.ReadCredentials(files...); err == nil && authority.Signed(kept.Certificate) {
		if err := authority.Trust().Write(files[0]); err != nil {
			return err
		}
	} else {
		admin, err := authority.IssueClient(meta.Caller{Name: "admin", Admin: true})
		if err != nil {
			return err
		}
		if err := admin.WriteApart(files[0], files[1], files[2]); err != nil {
			return err
		}
	}
	for _, cell := range layout.Cells {
		config.Cells = append(config.Cells, client.CellConfig{Name: cell.Name, Gateways: cell.Gateways()})
	}
	var text bytes.Buffer
	if err := toml.NewEncoder(&text).Encode(config); err != nil {
		return err
	}
	return disk.Replace(disk.Dir(dir), ClientConfigName, text.Bytes())
}
