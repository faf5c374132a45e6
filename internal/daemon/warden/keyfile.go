package warden

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/pki"
)

var errDamagedKey = errors.New("the key's file is damaged")

// readKey returns a node's key only if it is as some warden wrote it, which may be another cluster's.
// Much of the file still parses with a bit flipped, so the signatures decide.
func readKey(path string, own pki.Trust) (*pki.Credentials, error) {
	key, err := pki.ReadCredentials(path)
	_, isTheSystems := errors.AsType[syscall.Errno](err)
	if isTheSystems && !disk.IsUnreadable(err) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamagedKey, err)
	}
	chain := slices.Concat([]*x509.Certificate{key.Certificate}, key.Chain)
	err = key.Trust.Ever().Verify(chain)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamagedKey, err)
	}
	if !own.SameCluster(key.Trust) && own.Ever().Verify(chain) == nil {
		return nil, fmt.Errorf("%w in its copy of the authority", errDamagedKey)
	}
	return key, nil
}
