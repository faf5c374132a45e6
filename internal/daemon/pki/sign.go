package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"slices"
)

// Sign signs a message, which must begin with words that say what it is. The authority's
// endorsement follows, if it has one, for those who know only its predecessor.
func (a *Authority) Sign(message []byte) []byte {
	signature := ed25519.Sign(a.own.Key, message)
	for _, endorsement := range a.own.Chain {
		signature = append(signature, endorsement.Raw...)
	}
	return signature
}

// LossAcceptedBy is what the authority signs to let the bearer of a certificate admit monitors that may have lost rounds.
func LossAcceptedBy(administrator *x509.Certificate) []byte {
	return []byte("ledgerline accept loss " + Serial(administrator))
}

// AuthorityKey is a node.Key that accepts what the cluster's authority has signed, and nothing of a deputy's.
type AuthorityKey Trust

// Verify implements node.Key.
func (k AuthorityKey) Verify(message, signature []byte) bool {
	if len(signature) < ed25519.SignatureSize {
		return false
	}
	signers := slices.Clone(k.Authorities)
	successor, err := x509.ParseCertificate(signature[ed25519.SignatureSize:])
	if err == nil && isAuthority(successor) && Trust(k).endorses(successor) {
		signers = append(signers, successor)
	}
	return slices.ContainsFunc(signers, func(signer *x509.Certificate) bool {
		return signer.CheckSignature(x509.PureEd25519, message, signature[:ed25519.SignatureSize]) == nil
	})
}
