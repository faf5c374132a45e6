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
	err := pki.MakeFolderLike(f.path(revokedDir), f.authorityPath())
	if err != nil {
		return err
	}
	text := []byte(strings.Join(entries, "\n") + "\n")
	return pki.WritePrivate(f.path(revokedDir, fmt.Sprintf("%.16x%s", sha256.Sum256(text), revokedSuffix)), text)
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

// Superseded returns the folder's earlier certificates of its own that never expire, and are not yet revoked.
func (f Folder) Superseded() ([]*x509.Certificate, error) {
	present, presentErr := pki.ReadCertificate(f.path(adminCertificate))
	issued, issuedErr := f.Issued()
	revoked, revokedErr := f.Revoked()
	err := errors.Join(presentErr, issuedErr, revokedErr)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(issued, func(c *x509.Certificate) bool {
		caller, _ := pki.CallerOf(c)
		isOwn := caller.Admin && caller.Name == adminName
		return !isOwn || !pki.NeverExpires(c) || c.Equal(present) || slices.Contains(revoked, pki.Serial(c))
	}), nil
}
