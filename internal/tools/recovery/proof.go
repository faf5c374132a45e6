package recovery

import (
	"crypto/ed25519"
	"crypto/x509"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
)

// A liar's folder can cost only so many checks of certificates, and of signatures that fail.
const (
	maxKeysTried       = 64
	maxFalseSignatures = 256
)

// claim is that some round was committed, or some checkpoint certified: a digest of that.
type claim string

func roundClaim(r *wire.JournalEntry) claim      { return claim(wire.SignedRound(0, r.Number, r.Hash)) }
func certificateClaim(c *wire.Certificate) claim { return claim(c.Signed()) }

// prover says which of the executors' claims are true even if one variant lies.
type prover struct {
	// keys are those that the cluster's authority has ever given to the cell's monitors.
	keys    []node.Ed25519
	trusted []string
	// firstHolder is the variant that was first seen to hold each claim.
	firstHolder     map[claim]string
	proven          map[claim]bool
	falseSignatures map[*Folder]int
	// signatures has a true one for each certificate that has shown any.
	signatures map[claim][]byte
}

func newProver(trust pki.Trust, cell string, executors []*Folder, trusted []string) *prover {
	p := &prover{trusted: trusted, firstHolder: map[claim]string{}, proven: map[claim]bool{}, falseSignatures: map[*Folder]int{}}
	p.signatures = map[claim][]byte{}
	for _, f := range executors {
		shown := f.Kept.GetMonitors()
		for _, certificate := range shown[:min(len(shown), maxKeysTried)] {
			p.addKey(trust.Ever(), cell, certificate)
		}
		for _, c := range f.Certificates {
			p.hold(f, certificateClaim(c))
		}
		for _, r := range f.Rounds {
			p.hold(f, roundClaim(r))
		}
	}
	return p
}

// addKey ignores all but a true certificate of one of the cell's monitors.
func (p *prover) addKey(trust pki.Trust, cell string, certificate []byte) {
	chain, err := x509.ParseCertificates(certificate)
	if err != nil || trust.Verify(chain) != nil {
		return
	}
	signer, err := pki.NodeOf(chain[0])
	if err != nil || signer.Cell != cell || signer.Kind != string(node.Monitor) {
		return
	}
	key, ok := chain[0].PublicKey.(ed25519.PublicKey)
	if ok && !slices.ContainsFunc(p.keys, func(known node.Ed25519) bool { return slices.Equal(known, node.Ed25519(key)) }) {
		p.keys = append(p.keys, node.Ed25519(key))
	}
}

func (p *prover) hold(f *Folder, c claim) {
	first, held := p.firstHolder[c]
	if !held {
		p.firstHolder[c] = f.Variant
	}
	if held && !quorum.SameVariant(first, f.Variant) || slices.Contains(p.trusted, f.Name) {
		p.proven[c] = true
	}
}

func (p *prover) provesRound(f *Folder, r *wire.JournalEntry) bool {
	recoveredAt, signature := wire.SplitRoundSignature(r.Signature)
	return p.proves(f, roundClaim(r), wire.SignedRound(recoveredAt, r.Number, r.Hash), signature)
}

func (p *prover) provesCertificate(f *Folder, c *wire.Certificate) bool {
	return p.proves(f, certificateClaim(c), c.Signed(), c.Signature)
}

func (p *prover) noteSignature(f *Folder, c *wire.Certificate) {
	if p.signatures[certificateClaim(c)] == nil && p.signed(f, c.Signed(), c.Signature) {
		p.signatures[certificateClaim(c)] = c.Signature
	}
}

// proves reports whether a claim is true, which a folder holds with a signature of a message.
func (p *prover) proves(f *Folder, c claim, message, signature []byte) bool {
	if !p.proven[c] {
		p.proven[c] = p.signed(f, message, signature)
	}
	return p.proven[c]
}

func (p *prover) signed(f *Folder, message, signature []byte) bool {
	if len(signature) == 0 || p.falseSignatures[f] >= maxFalseSignatures {
		return false
	}
	for _, key := range p.keys {
		if key.Verify(message, signature) {
			return true
		}
	}
	p.falseSignatures[f]++
	return false
}
