package deploy

import (
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"ledgerline/internal/core/revocation"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/input/s3key"
	"ledgerline/meta"
)

// IssueForS3 is Issue for a folder that an S3 front end holds, with an access key. A renewal keeps that key, unless it was revoked or is of another cluster.
func (f Folder) IssueForS3(caller meta.Caller, expiry time.Time, dir string) (*x509.Certificate, s3key.Key, error) {
	caller.GivesRoots = true
	certificate, err := f.Issue(caller, expiry, dir)
	if err != nil {
		return nil, s3key.Key{}, err
	}
	path := Folder(dir).path(s3key.FileName)
	key, err := s3key.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		key = s3key.New()
		err = key.Write(path)
	}
	return certificate, key, err
}

// dropRevokedAccessKey comes before a client's folder gets a new certificate, with which its access key would work again.
// This folder knows only of its own cluster's revocations, so a key goes too if it was another's, as before a restore.
func (f Folder) dropRevokedAccessKey(client Folder) error {
	if !client.has(s3key.FileName) {
		return nil
	}
	entries, err := f.Revoked()
	if err != nil {
		return err
	}
	trust, err := f.Trust()
	if err != nil {
		return err
	}
	var revoked revocation.List
	revoked.Add(entries...)
	former, err := pki.ReadCertificate(client.path(clientCertificate))
	isOurs := err == nil && slices.ContainsFunc(trust.Ever().Authorities, func(a *x509.Certificate) bool { return former.CheckSignatureFrom(a) == nil })
	if isOurs && !revoked.Bars(revocation.Bearer{Serial: pki.Serial(former), Name: client.clientName(), Issued: pki.IssuedAt(former)}) {
		return nil
	}
	return os.Remove(client.path(s3key.FileName))
}
