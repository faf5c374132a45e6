package deploy

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"ledgerline/internal/daemon/pki"
)

// revokedDir has a file for each revocation that a command with this folder has made, so that no loss of a cell's rounds undoes one.
const (
	revokedDir    = "revoked"
	revokedSuffix = ".txt"
)

// NoteRevoked keeps the entries (package revocation) of one revocation.
func (f Folder) NoteRevoked(entries []string) error {
	text := []byte(strings.Join(entries, "\n") + "\n")
	return pki.WriteLike(f.authorityPath(), f.path(revokedDir, fmt.Sprintf("%.16x%s", sha256.Sum256(text), revokedSuffix)), text)
}

// Revoked returns all that NoteRevoked has kept.
func (f Folder) Revoked() (entries []string, err error) {
	files, err := os.ReadDir(f.path(revokedDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), revokedSuffix) {
			continue // a draft
		}
		text, err := os.ReadFile(f.path(revokedDir, file.Name()))
		if err != nil {
			return nil, err
		}
		entries = append(entries, strings.Fields(string(text))...)
	}
	return entries, nil
}

// LetAcceptLoss returns the authority's word for an administrator's admission. Only this folder knows of every revocation.
func (f Folder) LetAcceptLoss(administrator *x509.Certificate) ([]byte, error) {
	authority, err := f.authority()
	if err != nil {
		return nil, err
	}
	return authority.Sign(pki.LossAcceptedBy(administrator)), nil
}

// Superseded returns the folder's earlier certificates of its own that never expire, and are not yet revoked.
func (f Folder) Superseded() ([]*x509.Certificate, error) {
	issued, err := f.Issued()
	endless := slices.DeleteFunc(issued, func(c *x509.Certificate) bool {
		caller, _ := pki.CallerOf(c)
		return !caller.Admin || caller.Name != adminName || !pki.NeverExpires(c)
	})
	if len(endless) == 0 {
		return nil, err
	}
	present, err := pki.ReadCertificate(f.path(adminCertificate))
	if err != nil {
		return nil, err
	}
	revoked, err := f.Revoked()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(endless, func(c *x509.Certificate) bool {
		return c.Equal(present) || slices.Contains(revoked, pki.Serial(c))
	}), nil
}
