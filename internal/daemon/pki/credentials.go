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
	"syscall"

	"ledgerline/internal/input"
)

// Credentials are a key, its certificate, and whom its holder trusts.
type Credentials struct {
	Trust       Trust
	Certificate *x509.Certificate
	Key         ed25519.PrivateKey
	// Chain is shown after the certificate: that of the deputy who signed it, if
	// one did, and then the authority's endorsement, if it had a predecessor.
	Chain []*x509.Certificate

	// files are those that the credentials were read from, if any.
	files []string
}

// MarshalText encodes the trust, the certificate, the key and the chain as PEM, in that order.
func (c *Credentials) MarshalText() ([]byte, error) {
	key, err := c.keyText()
	return slices.Concat(c.Trust.text(), armour(certificateBlock, c.Certificate), key, armour(certificateBlock, c.Chain...)), err
}

func (c *Credentials) keyText() ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(c.Key)
	return pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: key}), err
}

// UnmarshalText is the inverse of MarshalText. The chain may also precede the key.
func (c *Credentials) UnmarshalText(text []byte) error {
	blocks := blocksOf(text)
	keyAt := slices.IndexFunc(blocks, func(b *pem.Block) bool { return b.Type == keyBlock })
	if keyAt < 0 {
		return errors.New("expected an authority, a certificate and a key, in PEM")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(blocks[keyAt].Bytes)
	if err != nil {
		return fmt.Errorf("the key: %w", err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	for i := keyAt - 1; ok && i >= 0; i-- {
		certificate, err := x509.ParseCertificate(blocks[i].Bytes)
		if err == nil && key.Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
			c.Certificate, c.Key = certificate, key
			return c.surround(blocks[:i], slices.Concat(blocks[i+1:keyAt], blocks[keyAt+1:]))
		}
	}
	return errors.New("the key is not the certificate's Ed25519 key")
}

func (c *Credentials) surround(trust, chain []*pem.Block) (err error) {
	c.Chain = make([]*x509.Certificate, len(chain))
	for i, block := range chain {
		if c.Chain[i], err = x509.ParseCertificate(block.Bytes); err != nil {
			return fmt.Errorf("the chain: %w", err)
		}
	}
	c.Trust, err = parseTrust(trust)
	return err
}

// ReadCredentials reads the one file of Write, or the three of WriteApart in
// the same order.
func ReadCredentials(paths ...string) (*Credentials, error) {
	var text []byte
	for _, path := range paths {
		part, err := input.ReadText(path)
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

// ReadCertificate reads the first certificate in a file.
func ReadCertificate(path string) (*x509.Certificate, error) {
	text, err := input.ReadText(path)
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
	return WritePrivate(path, armour(certificateBlock, c.Certificate))
}

// renewed returns what the files hold now, or c while they are being replaced.
func (c *Credentials) renewed() *Credentials {
	if latest, err := ReadCredentials(c.files...); err == nil {
		return latest
	}
	return c
}

// Write keeps the credentials in one file, all or nothing, durably. Root gives a new one to nobody.
func (c *Credentials) Write(path string) error {
	text, err := c.MarshalText()
	if err != nil {
		return err
	}
	return replace(path, text, func(draft *os.File) error { return keepOwner(draft, path) })
}

// WriteApart keeps the credentials in three files, as other tools expect them.
// Root leaves them to a folder's owner only if they renew what she holds.
func (c *Credentials) WriteApart(authority, certificate, key string) error {
	secret, err := c.keyText()
	if err != nil {
		return err
	}
	shown := append(armour(certificateBlock, c.Certificate), armour(certificateBlock, c.Chain...)...)
	write := WritePrivate
	if c.areNewToFoldersOwner(certificate) {
		write = writeOwn
	}
	return errors.Join(write(authority, c.Trust.text()), write(certificate, shown), write(key, secret))
}

func writeOwn(path string, data []byte) error {
	return replace(path, data, func(*os.File) error { return nil })
}

// WritePrivate replaces a file with one that only its owner may read, and follows no link in its folder.
// Root leaves it to those who had it.
func WritePrivate(path string, data []byte) error {
	return replace(path, data, func(draft *os.File) error { return handOver(draft, path) })
}

func replace(path string, data []byte, setOwner func(draft *os.File) error) error {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	// A draft that is there may be a link, and is never opened. If it stays, creating the new one fails.
	_ = syscall.Unlink(path + ".new")
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = draft.Write(data)
	if err := errors.Join(err, setOwner(draft), draft.Sync(), draft.Close()); err != nil {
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
