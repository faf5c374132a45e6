package pki

import (
	"crypto/x509"
	"encoding/pem"
	"net/url"
	"reflect"
	"testing"

	"ledgerline/meta"
)

var (
	sampleNode   = Node{Cell: "cell-0", ID: "e7", Kind: "executor", Variant: "lsm", Incarnation: 3}
	sampleCaller = meta.Caller{Name: "ada", Admin: true, User: meta.User{UID: 1, GID: 2, Groups: []uint32{4, 27}}}
)

// FuzzIdentity demands that no URI be both a node and a client, and that each mean what it would be issued as.
func FuzzIdentity(f *testing.F) {
	f.Add(sampleNode.uri().String())
	f.Add(callerURI(sampleCaller).String())
	stating := func(uri *url.URL) *x509.Certificate { return &x509.Certificate{URIs: []*url.URL{uri}} }

	f.Fuzz(func(t *testing.T, text string) {
		uri, err := url.Parse(text)
		if err != nil {
			return
		}
		n, notNode := NodeOf(stating(uri))
		caller, notCaller := CallerOf(stating(uri))
		if notNode == nil && notCaller == nil {
			t.Errorf("both %+v and %+v", n, caller)
		}
		if again, err := NodeOf(stating(n.uri())); notNode == nil && (err != nil || again != n) {
			t.Errorf("%+v became %+v: %v", n, again, err)
		}
		if again, err := CallerOf(stating(callerURI(caller))); notCaller == nil && (err != nil || !reflect.DeepEqual(again, caller)) {
			t.Errorf("%+v became %+v: %v", caller, again, err)
		}
	})
}

// FuzzCredentials puts any bytes in the place of a certificate and its key. No
// certificate may pass for the authority's but the one that it issued.
func FuzzCredentials(f *testing.F) {
	issued := must(must(NewAuthority()).IssueNode(sampleNode))
	key := must(x509.MarshalPKCS8PrivateKey(issued.Key))
	authority := issued.Trust.Authorities[0].Raw
	f.Add(issued.Certificate.Raw, key, []byte(nil))
	f.Add(authority, key, must(issued.MarshalText()))
	rotated := must(must(must(NewAuthority()).RotateAuthority()).Retire().IssueNode(sampleNode))
	f.Add(rotated.Certificate.Raw, key, must(rotated.MarshalText()))
	block := func(kind string, der []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}

	f.Fuzz(func(t *testing.T, certificate, key, rest []byte) {
		for _, text := range []string{string(rest), block(certificateBlock, authority) + block(certificateBlock, certificate) + block(keyBlock, key) + string(rest)} {
			var c Credentials
			if c.UnmarshalText([]byte(text)) != nil {
				continue
			}
			if _, err := c.MarshalText(); err != nil {
				t.Errorf("read what cannot be written: %v", err)
			}
			n, err := NodeOf(c.Certificate)
			if issued.Trust.Verify(shownBy(&c)) == nil && (err != nil || n != sampleNode) {
				t.Errorf("verified %+v: %v", n, err)
			}
		}
	})
}
