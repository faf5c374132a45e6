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
	"strconv"
	"time"

	"github.com/BurntSushi/toml"

	"ledgerline/client"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

const (
	issuedDir         = "issued"
	clientCertificate = "certificate.pem"
	// revokedName holds the latest time of issue that a revocation has barred.
	revokedName = "revoked-until"
)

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

// IssueAfter has later certificates escape a revocation, even if this machine's clock is slower than the one that dated it.
func (f Folder) IssueAfter(barred int64) error {
	return pki.WritePrivate(f.path(revokedName), strconv.AppendInt(nil, max(barred, f.barred()), 10))
}

func (f Folder) barred() int64 {
	text, _ := os.ReadFile(f.path(revokedName))
	barred, _ := strconv.ParseInt(string(text), 10, 64)
	return barred
}

// stamp is the pki.IssuedAt of a new certificate.
func (f Folder) stamp() int64 { return max(time.Now().UnixNano(), f.barred()+1) }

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
	err = Folder(dir).checkFreeFor(caller.Name)
	if err == nil {
		err = f.dropRevokedAccessKey(Folder(dir))
	}
	if err != nil {
		return nil, err
	}
	issued, err := authority.IssueClientAt(caller, f.stamp(), expiry)
	if err != nil {
		return nil, err
	}
	if err := f.record(issued); err != nil {
		return nil, err
	}
	config.Authority, config.Certificate, config.Key = "authority.pem", clientCertificate, "key.pem"
	if err := issued.WriteApart(filepath.Join(dir, config.Authority), filepath.Join(dir, config.Certificate), filepath.Join(dir, config.Key)); err != nil {
		return nil, err
	}
	var text bytes.Buffer
	if err := toml.NewEncoder(&text).Encode(config); err != nil {
		return nil, err
	}
	return issued.Certificate, pki.WritePrivate(filepath.Join(dir, ClientConfigName), text.Bytes())
}

// checkFreeFor refuses a folder that is a cluster's or another client's. A running
// client takes up whatever is written to its folder, and would act as the new name.
func (f Folder) checkFreeFor(name string) error {
	_, err := f.authority()
	if err == nil {
		return fmt.Errorf("%s holds an authority: a client needs a folder of its own", f)
	}
	if f.has(layoutName) || f.has(LocalLayoutName) && f.has("admin") {
		return fmt.Errorf("%s holds a cluster's layout: a client needs a folder of its own", f)
	}
	holder := f.clientName()
	if holder != "" && holder != name {
		return fmt.Errorf("%s holds the certificate of %q: give %q a folder of its own, or empty this one", f, holder, name)
	}
	return nil
}

// clientName is the name in the folder's certificate, or "" if it has none.
func (f Folder) clientName() string {
	// The folder may be a user's, who can leave a link or a pipe there.
	file, err := os.Lstat(f.path(clientCertificate))
	if err != nil || !file.Mode().IsRegular() {
		return ""
	}
	certificate, err := pki.ReadCertificate(f.path(clientCertificate))
	if err != nil {
		return ""
	}
	caller, err := pki.CallerOf(certificate)
	if err != nil {
		return ""
	}
	return caller.Name
}

func (f Folder) record(issued *pki.Credentials) error {
	return issued.WriteCertificate(f.path(issuedDir, pki.Serial(issued.Certificate)+".pem"))
}

// Issued returns the certificates that Issue made and the administrator's own, the soonest to expire first.
func (f Folder) Issued() (issued []*x509.Certificate, err error) {
	names, err := osdisk.Dir(f).List(issuedDir)
	admin, adminErr := pki.ReadCertificate(f.path(adminCertificate))
	if err != nil && (adminErr != nil || !errors.Is(err, fs.ErrNotExist)) {
		return nil, err
	}
	if adminErr == nil && !slices.Contains(names, pki.Serial(admin)+".pem") {
		issued = append(issued, admin)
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
