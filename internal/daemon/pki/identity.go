// Package pki gives every node and client of a cluster an identity: an Ed25519
// certificate from the cluster's authority. Its TLS configurations judge a
// peer by the role in its certificate, never by its address.
//
// The identity is the certificate's only URI, so that openssl can show it:
//
//	ledgerline://executor?cell=cell-0&id=e7&incarnation=3&variant=lsm
//	ledgerline://client?admin=true&gid=0&group=4&group=27&name=ada&uid=0&issued=1799161200000000000
package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"strconv"
	"strings"

	"ledgerline/meta"
)

const (
	scheme      = "ledgerline"
	clientRole  = "client"
	gatewayRole = "gateway"
)

// Node is what a node's certificate states.
type Node struct {
	Cell, ID    string
	Kind        string // a node.Kind, which clients need not import
	Variant     string // executors only
	Incarnation uint64
}

func (n Node) uri() *url.URL {
	fields := url.Values{"cell": {n.Cell}, "id": {n.ID}, "incarnation": {decimal(n.Incarnation)}}
	if n.Variant != "" {
		fields.Set("variant", n.Variant)
	}
	return &url.URL{Scheme: scheme, Host: n.Kind, RawQuery: fields.Encode()}
}

// NodeOf reads a node's certificate, which the caller must have verified.
func NodeOf(certificate *x509.Certificate) (Node, error) {
	role, fields, err := identityOf(certificate)
	if err != nil {
		return Node{}, err
	}
	if role == clientRole {
		return Node{}, errors.New("the certificate is a client's, not a node's")
	}
	incarnation, err := strconv.ParseUint(fields.Get("incarnation"), 10, 64)
	if err != nil {
		return Node{}, fmt.Errorf("the certificate's incarnation: %w", err)
	}
	return Node{Cell: fields.Get("cell"), ID: fields.Get("id"), Kind: role, Variant: fields.Get("variant"), Incarnation: incarnation}, nil
}

func callerURI(c meta.Caller) *url.URL {
	fields := url.Values{"name": {c.Name}, "uid": {decimal(c.UID)}, "gid": {decimal(c.GID)}}
	for _, group := range c.Groups {
		fields.Add("group", decimal(group))
	}
	if c.Admin {
		fields.Set("admin", "true")
	}
	if c.GivesRoots {
		fields.Set("roots", "true")
	}
	return &url.URL{Scheme: scheme, Host: clientRole, RawQuery: fields.Encode()}
}

// CallerOf reads a client's certificate, which the caller must have verified.
func CallerOf(certificate *x509.Certificate) (meta.Caller, error) {
	role, fields, err := identityOf(certificate)
	if err != nil {
		return meta.Caller{}, err
	}
	if role != clientRole {
		return meta.Caller{}, fmt.Errorf("the certificate's role is %s, not client", role)
	}
	var ids []uint32
	for _, text := range append([]string{fields.Get("uid"), fields.Get("gid")}, fields["group"]...) {
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return meta.Caller{}, fmt.Errorf("the certificate's user or group: %w", err)
		}
		ids = append(ids, uint32(id))
	}
	caller := meta.Caller{Name: fields.Get("name"), Admin: fields.Get("admin") == "true", GivesRoots: fields.Get("roots") == "true"}
	caller.UID, caller.GID = ids[0], ids[1]
	caller.Groups = append(caller.Groups, ids[2:]...)
	return caller, checkCaller(caller)
}

// Serial is the name by which a certificate is revoked.
func Serial(certificate *x509.Certificate) string { return certificate.SerialNumber.Text(16) }

// IssuedAt is when a client's certificate was made, in nanoseconds since 1970, or 0 for one of an earlier release.
// A revocation of its name bars it unless that came first.
func IssuedAt(certificate *x509.Certificate) int64 {
	_, fields, _ := identityOf(certificate)
	issued, _ := strconv.ParseInt(fields.Get("issued"), 10, 64)
	return issued
}

// maxSerialBits is the bound of RFC 5280.
const maxSerialBits = 160

// ParseSerial takes a serial number as any tool prints it in hexadecimal, and returns it as Serial does.
func ParseSerial(text string) (string, error) {
	n, ok := new(big.Int).SetString(strings.ReplaceAll(text, ":", ""), 16)
	if !ok || n.Sign() <= 0 || n.BitLen() > maxSerialBits {
		return "", fmt.Errorf("%w: %.64q is not a certificate's serial number", meta.Invalid, text)
	}
	return n.Text(16), nil
}

func checkCaller(c meta.Caller) error {
	if c.Name == "" || len(c.Name) > meta.MaxName || len(c.Groups) > meta.MaxGroups {
		return fmt.Errorf("a client has a name of 1 to %d bytes, and at most %d groups", meta.MaxName, meta.MaxGroups)
	}
	return nil
}

func identityOf(certificate *x509.Certificate) (role string, fields url.Values, err error) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != scheme {
		return "", nil, errors.New("the certificate states no Ledgerline identity")
	}
	fields, err = url.ParseQuery(certificate.URIs[0].RawQuery)
	return certificate.URIs[0].Host, fields, err
}

func decimal[T uint32 | uint64](n T) string { return strconv.FormatUint(uint64(n), 10) }
