package node

import "crypto/ed25519"

// Key checks the signatures that a node's Env makes.
type Key interface {
	Verify(message, signature []byte) bool
}

// Ed25519 is the key in a real node's certificate.
type Ed25519 ed25519.PublicKey

// Verify implements Key.
func (k Ed25519) Verify(message, signature []byte) bool {
	return ed25519.Verify(ed25519.PublicKey(k), message, signature)
}
