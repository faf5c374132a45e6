package deploy

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/BurntSushi/toml"

	"ledgerline/client"
	"ledgerline/internal/daemon/disk"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

const issuedDir = "issued"

// authorityPath is where a deployment's folder, or that of `up`, has its authority.
func (f Folder) authorityPath() string {
	if _, err := os.Stat(f.path("keys", authorityName)); !errors.Is(err, fs.ErrNotExist) {
		return f.path("keys", authorityName)
	}
	return f.path(authorityName)
}

func (f Folder) authority() (*pki.Authority, error) {
	authority, err := pki.ReadAuthority(f.authorityPath())
	if err == nil || errors.Is(err, fs.ErrPermission) {
		return authority, err
	}
	return nil, fmt.Errorf("%s holds no authority: name the folder that `up` or `deploy` wrote", f)
}

// Trust returns what the cluster's authority accepts.
func (f Folder) Trust() (pki.Trust, error) {
	authority, err := f.authority()
	if err != nil {
		return pki.Trust{}, err
	}
	return authority.Trust(), nil
}

// Issue writes all that a client needs to a folder of its own. It first keeps a
// copy of the certificate, so that none exists that an operator cannot revoke.
func (f Folder) Issue(caller meta.Caller, expiry time.Time, dir string) (*x509.Certificate, error) {
	authority, err := f.authority()
	if err != nil {
		return nil, err
	}
	config, err := client.LoadConfig(f.path(ClientConfigName))
	if err != nil {
		return nil, err
	}
	if _, err := Folder(dir).authority(); err == nil {
		return nil, fmt.Errorf("%s holds an authority: a client needs a folder of its own", dir)
	}
	if Folder(dir).has(layoutName) || Folder(dir).has(LocalLayoutName) && Folder(dir).has("admin") {
		return nil, fmt.Errorf("%s holds a cluster's layout: a client needs a folder of its own", dir)
	}
	issued, err := authority.IssueClientUntil(caller, expiry)
	if err != nil {
		return nil, err
	}
	if err := issued.WriteCertificate(f.path(issuedDir, pki.Serial(issued.Certificate)+".pem")); err != nil {
		return nil, err
	}
	config.Authority, config.Certificate, config.Key = "authority.pem", "certificate.pem", "key.pem"
	if err := issued.WriteApart(filepath.Join(dir, config.Authority), filepath.Join(dir, config.Certificate), filepath.Join(dir, config.Key)); err != nil {
		return nil, err
	}
	var text bytes.Buffer
	if err := toml.NewEncoder(&text).Encode(config); err != nil {
		return nil, err
	}
	return issued.Certificate, pki.WritePrivate(filepath.Join(dir, ClientConfigName), text.Bytes())
}

// Issued returns the certificates that Issue made, the soonest to expire first.
func (f Folder) Issued() (issued []*x509.Certificate, err error) {
	names, err := disk.Dir(f).List(issuedDir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		certificate, err := pki.ReadCertificate(f.path(issuedDir, name))
		if err != nil {
			return nil, err
		}
		issued = append(issued, certificate)
	}
	slices.SortStableFunc(issued, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return issued, nil
}
