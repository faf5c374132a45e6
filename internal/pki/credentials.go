package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// Credentials are a key, its certificate, and the authority that its holder trusts.
type Credentials struct {
	Authority   *x509.Certificate
	Certificate *x509.Certificate
	Key         ed25519.PrivateKey
	// Deputy signed the certificate. It is nil if the authority did.
	Deputy *x509.Certificate

	// files are those that the credentials were read from, if any.
	files []string
}

// MarshalText encodes the authority, the certificate, the key and any deputy as PEM, in that order.
func (c *Credentials) MarshalText() ([]byte, error) {
	blocks, err := c.blocks()
	text := slices.Concat(blocks[:]...)
	if c.Deputy != nil {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Deputy.Raw})...)
	}
	return text, err
}

func (c *Credentials) blocks() ([3][]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(c.Key)
	return [3][]byte{
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Authority.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Certificate.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	}, err
}

// UnmarshalText is the inverse of MarshalText.
func (c *Credentials) UnmarshalText(text []byte) (err error) {
	var blocks [3]*pem.Block
	for i := range blocks {
		if blocks[i], text = pem.Decode(text); blocks[i] == nil {
			return errors.New("expected an authority, a certificate and a key, in PEM")
		}
	}
	if c.Authority, err = x509.ParseCertificate(blocks[0].Bytes); err != nil {
		return fmt.Errorf("the authority: %w", err)
	}
	if c.Certificate, err = x509.ParseCertificate(blocks[1].Bytes); err != nil {
		return fmt.Errorf("the certificate: %w", err)
	}
	if deputy, _ := pem.Decode(text); deputy != nil {
		if c.Deputy, err = x509.ParseCertificate(deputy.Bytes); err != nil {
			return fmt.Errorf("the deputy: %w", err)
		}
	}
	key, err := x509.ParsePKCS8PrivateKey(blocks[2].Bytes)
	if err != nil {
		return fmt.Errorf("the key: %w", err)
	}
	var ok bool
	if c.Key, ok = key.(ed25519.PrivateKey); !ok || !c.Key.Public().(ed25519.PublicKey).Equal(c.Certificate.PublicKey) {
		return errors.New("the key is not the certificate's Ed25519 key")
	}
	return nil
}

// ReadCredentials reads the one file of Write, or the three of WriteApart in
// the same order.
func ReadCredentials(paths ...string) (*Credentials, error) {
	var text []byte
	for _, path := range paths {
		part, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		text = append(append(text, part...), '\n')
	}
	c := &Credentials{files: paths}
	if err := c.UnmarshalText(text); err != nil {
		return nil, fmt.Errorf("reading %q: %w", paths, err)
	}
	return c, nil
}

// ReadCertificate reads the first certificate in a file. In one that Write made, that is the authority's.
func ReadCertificate(path string) (*x509.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no certificate in PEM", path)
	}
	return x509.ParseCertificate(block.Bytes)
}

// WriteCertificate keeps the certificate alone.
func (c *Credentials) WriteCertificate(path string) error {
	return writePrivate(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Certificate.Raw}))
}

// renewed returns what the files hold now, or c while they are being replaced.
func (c *Credentials) renewed() *Credentials {
	if latest, err := ReadCredentials(c.files...); err == nil {
		return latest
	}
	return c
}

// Write keeps the credentials in one file, all or nothing, durably.
func (c *Credentials) Write(path string) error {
	text, err := c.MarshalText()
	if err != nil {
		return err
	}
	return writePrivate(path, text)
}

// WriteApart keeps the credentials in three files, as other tools expect them.
func (c *Credentials) WriteApart(authority, certificate, key string) error {
	blocks, err := c.blocks()
	if err != nil {
		return err
	}
	return errors.Join(writePrivate(authority, blocks[0]), writePrivate(certificate, blocks[1]), writePrivate(key, blocks[2]))
}

// writePrivate replaces a file with one that only its owner may read.
func writePrivate(path string, data []byte) error {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = draft.Write(data)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
