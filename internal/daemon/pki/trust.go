package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"ledgerline/internal/input"
)

// Trust is whose word a holder of credentials takes. It holds no secret and no time.
type Trust struct {
	// Authorities are the present one and, during its rotation, the one before.
	Authorities []*x509.Certificate
	// Retired authorities vouch for nobody. Old evidence needs them. The first authority is last.
	Retired []*x509.Certificate
	Series  Series
}

// Series number the rotations of the nodes' keys, from 0. Neither ever falls,
// and they differ only during a rotation.
type Series struct {
	// Newest is the series in which keys are made, and Oldest the least that is accepted.
	Newest, Oldest uint64
}

// seriesOf returns the series in which a certificate was issued.
func seriesOf(certificate *x509.Certificate) uint64 {
	series, _ := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64)
	return series
}

// Verify checks a peer's certificate, which its deputy's and then an endorsement
// may follow. It looks at no clock.
func (t Trust) Verify(shown []*x509.Certificate) error {
	options := x509.VerifyOptions{
		Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(),
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}, CurrentTime: validFrom,
	}
	for _, authority := range t.Authorities {
		options.Roots.AddCert(authority)
	}
	if last := len(shown) - 1; last > 0 && isAuthority(shown[last]) {
		if t.endorses(shown[last]) {
			options.Roots.AddCert(shown[last])
		}
		shown = shown[:last]
	}
	if len(shown) == 0 || len(shown) > 2 {
		return errors.New("a peer shows its certificate, and at most a deputy's and an endorsement")
	}
	for _, deputy := range shown[1:] {
		options.Intermediates.AddCert(deputy)
	}
	chains, err := shown[0].Verify(options)
	if err != nil {
		return err
	}
	if err := checkChain(chains[0]); err != nil {
		return err
	}
	return t.checkSeries(chains[0])
}

func (t Trust) endorses(successor *x509.Certificate) bool {
	return slices.ContainsFunc(t.Authorities, func(a *x509.Certificate) bool { return successor.CheckSignatureFrom(a) == nil })
}

// checkSeries goes by what the authority itself signed, since an old deputy
// could claim any series for its nodes.
func (t Trust) checkSeries(chain []*x509.Certificate) error {
	if _, err := NodeOf(chain[0]); err != nil {
		return nil // clients' certificates expire instead
	}
	if series := seriesOf(chain[len(chain)-2]); series < t.Series.Oldest {
		return fmt.Errorf("the key of %s is of series %d, which is retired", chain[0].Subject.CommonName, series)
	}
	return nil
}

// Ever accepts all that t has ever accepted. It is for judging the past, never a peer.
func (t Trust) Ever() Trust { return Trust{Authorities: slices.Concat(t.Authorities, t.Retired)} }

// Fingerprint names the cluster by its first authority, so that no rotation changes it.
func (t Trust) Fingerprint() [sha256.Size]byte {
	all := t.Ever().Authorities
	return sha256.Sum256(armour(certificateBlock, all[len(all)-1]))
}

// Pass is the server's name in a client's hello. Nobody learns it from a gateway, so strangers'
// handshakes can be rationed apart from those of clients. It proves nothing else.
func (t Trust) Pass() string {
	sum := sha256.Sum256(fmt.Appendf(nil, "pass %x", t.Fingerprint()))
	return fmt.Sprintf("%x.ledgerline", sum[:16])
}

// SameCluster reports whether two trusts are one cluster's, at any two times.
func (t Trust) SameCluster(other Trust) bool { return t.Fingerprint() == other.Fingerprint() }

// The types of PEM blocks. Other tools skip the last two, and so take a trust for a bundle of authorities.
const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
	retiredBlock     = "LEDGERLINE RETIRED AUTHORITY"
	seriesBlock      = "LEDGERLINE SERIES"
)

func armour(kind string, certificates ...*x509.Certificate) (text []byte) {
	for _, certificate := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: certificate.Raw})...)
	}
	return text
}

func blocksOf(text []byte) (blocks []*pem.Block) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	return blocks
}

func (t Trust) text() []byte {
	text := slices.Concat(armour(certificateBlock, t.Authorities...), armour(retiredBlock, t.Retired...))
	if t.Series != (Series{}) {
		series := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, t.Series.Newest), t.Series.Oldest)
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: seriesBlock, Bytes: series})...)
	}
	return text
}

// parseTrust stops at the first block that is no part of a trust.
func parseTrust(blocks []*pem.Block) (t Trust, err error) {
	for _, block := range blocks {
		if block.Type == seriesBlock {
			if _, err := binary.Decode(block.Bytes, binary.BigEndian, &t.Series); err != nil {
				return t, fmt.Errorf("the series: %w", err)
			}
			continue
		}
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil || !isAuthority(authority) || !bytes.Equal(authority.RawIssuer, authority.RawSubject) {
			break
		}
		if block.Type == retiredBlock {
			t.Retired = append(t.Retired, authority)
		} else {
			t.Authorities = append(t.Authorities, authority)
		}
	}
	if len(t.Authorities) == 0 {
		return t, errors.New("expected an authority's certificate, in PEM")
	}
	return t, nil
}

// ReadTrust reads what Trust.Write wrote, or the beginning of any file of credentials.
func ReadTrust(path string) (Trust, error) {
	text, err := input.ReadText(path)
	if err != nil {
		return Trust{}, err
	}
	t, err := parseTrust(blocksOf(text))
	if err != nil {
		return t, fmt.Errorf("reading %s: %w", path, err)
	}
	return t, nil
}

// Write keeps the trust in a file, all or nothing, durably.
func (t Trust) Write(path string) error { return WritePrivate(path, t.text()) }
