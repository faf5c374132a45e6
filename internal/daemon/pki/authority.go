package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io/fs"
	"net"
	"net/url"
	"strconv"
	"time"

	"ledgerline/meta"
)

// A node's certificate is valid at any time: any one clock may be wrong, and must
// not cut its node off. Its key is retired by a higher incarnation or series
// instead. A client's may expire, which gateways judge by the cell's agreed time.
var (
	validFrom  = time.Unix(0, 0)
	validUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// NeverExpires is true of nodes' certificates, and of the administrator's that earlier releases wrote.
func NeverExpires(certificate *x509.Certificate) bool {
	return !certificate.NotAfter.Before(validUntil)
}

// Authority signs a cluster's certificates.
type Authority struct {
	own *Credentials
	// marks has the one that Marking gave it, if any.
	marks []string
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	own, err := certify(authorityTemplate(0), nil)
	if err != nil {
		return nil, err
	}
	return &Authority{own: own}, nil
}

// authorityTemplate leaves room below for a successor and its deputy.
func authorityTemplate(series uint64) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: "Ledgerline authority", SerialNumber: decimal(series)},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLen: 2,
		KeyUsage: x509.KeyUsageCertSign,
	}
}

// isAuthority tells an authority's certificate, or an endorsement, from a deputy's and a peer's.
func isAuthority(certificate *x509.Certificate) bool {
	return certificate.IsCA && certificate.MaxPathLen > 0
}

// OpenAuthority reads the authority kept in a file, or makes one and keeps it there.
func OpenAuthority(path string) (*Authority, error) {
	own, err := ReadCredentials(path)
	if err == nil {
		return &Authority{own: own}, nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	a, err := NewAuthority()
	if err != nil {
		return nil, err
	}
	return a, a.own.Write(path)
}

// IssueNode makes a key and a certificate for a node. The hosts serve only
// tools that insist on checking a gateway's address, such as grpcurl.
func (a *Authority) IssueNode(n Node, hosts ...string) (*Credentials, error) {
	return certify(a.nodeTemplate(n, hosts), a.own)
}

func (a *Authority) nodeTemplate(n Node, hosts []string) *x509.Certificate {
	template := leaf(n.ID, n.uri(), x509.ExtKeyUsageClientAuth)
	if n.Kind == gatewayRole {
		// Links go by the role and ignore this. Other TLS libraries check it even when they are told to skip the host.
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	template.Subject.Locality = a.marks
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// IssueClient makes a key for a client, and a certificate that never expires.
func (a *Authority) IssueClient(c meta.Caller) (*Credentials, error) {
	return a.IssueClientUntil(c, validUntil)
}

// IssueClientUntil makes a key for a client, and a certificate that expires.
func (a *Authority) IssueClientUntil(c meta.Caller, expiry time.Time) (*Credentials, error) {
	return a.IssueClientAt(c, time.Now().UnixNano(), expiry)
}

// IssueClientAt is IssueClientUntil for a certificate whose IssuedAt is given.
func (a *Authority) IssueClientAt(c meta.Caller, issued int64, expiry time.Time) (*Credentials, error) {
	if err := checkCaller(c); err != nil {
		return nil, err
	}
	identity := callerURI(c)
	identity.RawQuery += "&issued=" + strconv.FormatInt(issued, 10)
	template := leaf(c.Name, identity, x509.ExtKeyUsageClientAuth)
	template.NotAfter = expiry
	return certify(template, a.own)
}

func leaf(name string, identity *url.URL, uses ...x509.ExtKeyUsage) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, URIs: []*url.URL{identity},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: uses,
	}
}

// certify makes a key, and a certificate for it that the issuer signs, or the
// key itself if there is no issuer.
func certify(template *x509.Certificate, issuer *Credentials) (*Credentials, error) {
	_, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return certifyKey(template, key, issuer)
}

func certifyKey(template *x509.Certificate, key ed25519.PrivateKey, issuer *Credentials) (_ *Credentials, err error) {
	c := &Credentials{Certificate: template, Key: key}
	if issuer == nil {
		c.Certificate, err = sign(template, key, c)
		c.Trust.Authorities = []*x509.Certificate{c.Certificate}
		return c, err
	}
	if c.Trust, c.Chain = issuer.Trust, issuer.Chain; issuer.isDeputy() {
		c.Chain = append([]*x509.Certificate{issuer.Certificate}, issuer.Chain...)
	}
	template.Subject.SerialNumber = decimal(c.Trust.Series.Newest)
	c.Certificate, err = sign(template, key, issuer)
	return c, err
}

func sign(template *x509.Certificate, key ed25519.PrivateKey, issuer *Credentials) (*x509.Certificate, error) {
	template.NotBefore, template.NotAfter = validFrom, cmp.Or(template.NotAfter, validUntil)
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Certificate, key.Public(), issuer.Key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}
