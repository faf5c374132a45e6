package deploy

import (
	"bytes"
	"crypto/x509"
	"time"

	"github.com/BurntSushi/toml"

	"ledgerline/client"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// ClientConfigName is the file that WriteClientConfig writes.
const ClientConfigName = "client.toml"

// adminName is in the folder's own certificate.
const adminName = "admin"

// The administrator's files, beside that one.
const (
	adminAuthority   = "admin/authority.pem"
	adminCertificate = "admin/certificate.pem"
	adminKey         = "admin/key.pem"
)

// The administrator's certificate lasts for adminTerm, and is renewed once adminRenewal of that has passed.
const (
	adminTerm    = 3 * adminRenewal
	adminRenewal = 365 * 24 * time.Hour
)

// RenewAdministrator replaces the folder's own certificate if it is due, or never expires.
func (f Folder) RenewAdministrator(now time.Time) error {
	authority, err := f.authority()
	if err != nil {
		return err
	}
	kept, err := pki.ReadCertificate(f.path(adminCertificate))
	if err != nil || !isDue(kept, now) {
		return err
	}
	return f.writeAdministrator(authority, now)
}

func isDue(certificate *x509.Certificate, now time.Time) bool {
	return certificate.NotAfter.Before(now.Add(adminTerm-adminRenewal)) || pki.NeverExpires(certificate)
}

// writeAdministrator keeps a certificate that is good, since running clients may be reading it.
func (f Folder) writeAdministrator(authority *pki.Authority, now time.Time) error {
	files := []string{f.path(adminAuthority), f.path(adminCertificate), f.path(adminKey)}
	kept, err := pki.ReadCredentials(files...)
	if err == nil && authority.Signed(kept.Certificate) && !isDue(kept.Certificate, now) {
		return authority.Trust().Write(files[0])
	}
	issued := f.stamp()
	previous, err := pki.ReadCertificate(files[1])
	if err == nil {
		// Nobody has asked for this renewal, so it must not undo a revocation of the name.
		issued = pki.IssuedAt(previous)
		err = f.record(&pki.Credentials{Certificate: previous})
		if err != nil {
			return err
		}
	}
	admin, err := authority.IssueClientAt(meta.Caller{Name: adminName, Admin: true}, issued, now.Add(adminTerm))
	if err == nil {
		err = f.record(admin)
	}
	if err != nil {
		return err
	}
	return admin.WriteApart(files[0], files[1], files[2])
}

// WriteClientConfig writes an administrator's configuration.
func WriteClientConfig(dir string, layout *cluster.Layout, authority *pki.Authority) error {
	err := Folder(dir).writeAdministrator(authority, time.Now())
	if err != nil {
		return err
	}
	config := client.Config{Authority: adminAuthority, Certificate: adminCertificate, Key: adminKey}
	for _, cell := range layout.Cells {
		config.Cells = append(config.Cells, client.CellConfig{Name: cell.Name, Gateways: cell.Gateways()})
	}
	var text bytes.Buffer
	if err := toml.NewEncoder(&text).Encode(config); err != nil {
		return err
	}
	return pki.WritePrivate(Folder(dir).ClientConfig(), text.Bytes())
}
