package s3

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/versity/versitygw/auth"

	"ledgerline/client"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/front/s3/objects"
	"ledgerline/internal/input/s3key"
)

const (
	// The folder of keys is read again this often while requests come, and sooner for a key that is not known.
	rereadEvery    = time.Second
	rereadIfAbsent = 20 * time.Millisecond
)

var errAdministrator = errors.New("it is an administrator's key, which only an instance with --operators may hold")

// keyring has the access keys of a folder, which has a subfolder from `cert issue --s3` for each.
// The library asks it only for secrets. What a key may do is for the cell to say.
type keyring struct {
	auth.IAMServiceSingle
	options Options

	mu      sync.Mutex
	readAt  time.Time
	readFor time.Duration
	holders map[string]*holder
	// complaint is what the last reading found wrong, so that it is logged once.
	complaint string
}

// holder is one access key, and its connection once it has been used.
type holder struct {
	key    s3key.Key
	config *client.Config

	mu       sync.Mutex
	user     *objects.User
	failure  error
	failedAt time.Time
	isClosed bool
}

// reread needs mu. It leaves out each subfolder that is wrong, and returns what is wrong with them.
func (k *keyring) reread() error {
	k.readAt = time.Now()
	defer func() { k.readFor = time.Since(k.readAt) }()
	folders, problems := os.ReadDir(k.options.Keys)
	found := map[string]*holder{}
	for _, folder := range folders {
		path := filepath.Join(k.options.Keys, folder.Name())
		h, err := k.readHolder(path)
		switch {
		case errors.Is(err, fs.ErrNotExist): // it is being written, or is not for S3
		case err != nil:
			problems = errors.Join(problems, fmt.Errorf("%s: %w", path, err))
		case found[h.key.ID] != nil:
			problems = errors.Join(problems, fmt.Errorf("%s: another folder has the same access key", path))
		case k.holders[h.key.ID] != nil && k.holders[h.key.ID].key == h.key && k.holders[h.key.ID].config.Certificate == h.config.Certificate:
			found[h.key.ID] = k.holders[h.key.ID]
		default:
			found[h.key.ID] = h
		}
	}
	for id, h := range k.holders {
		if found[id] != h {
			go h.close()
		}
	}
	k.holders = found
	return problems
}

func (k *keyring) readHolder(folder string) (*holder, error) {
	config, err := client.LoadConfig(filepath.Join(folder, "client.toml"))
	if err != nil {
		return nil, err
	}
	certificate, err := pki.ReadCertificate(config.Certificate)
	if err != nil {
		return nil, err
	}
	caller, err := pki.CallerOf(certificate)
	if err != nil {
		return nil, err
	}
	if caller.Admin && !k.options.Operators {
		return nil, errAdministrator
	}
	key, err := s3key.Read(filepath.Join(folder, s3key.FileName))
	return &holder{key: key, config: config}, err
}

// refresh needs mu.
func (k *keyring) refresh(after time.Duration) {
	if time.Since(k.readAt) < max(after, 10*k.readFor) { // or else made-up keys could keep a large folder under the lock
		return
	}
	complaint := fmt.Sprint(k.reread())
	if complaint != k.complaint && complaint != fmt.Sprint(nil) {
		log.Print("some keys are not served: ", complaint)
	}
	k.complaint = complaint
}

func (k *keyring) find(id string) *holder {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.refresh(rereadEvery)
	if k.holders[id] == nil {
		k.refresh(rereadIfAbsent)
	}
	return k.holders[id]
}

func (k *keyring) all() []*holder {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.refresh(rereadEvery)
	return slices.Collect(maps.Values(k.holders))
}

// GetUserAccount gives the secret with which to check a signature.
func (k *keyring) GetUserAccount(id string) (auth.Account, error) {
	h := k.find(id)
	if h == nil {
		return auth.Account{}, auth.ErrNoSuchUser
	}
	return auth.Account{Access: h.key.ID, Secret: h.key.Secret}, nil
}

// connect dials at the first use. Requests that have waited for a failed try share its error.
func (h *holder) connect(ctx context.Context, options Options) (*objects.User, error) {
	asked := time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.isClosed:
		return nil, objects.Denied("The access key has been withdrawn.")
	case h.user == nil && h.failedAt.Before(asked):
		h.user, h.failure = objects.Dial(ctx, h.config, options.Store, options.LongestTerm)
		h.failedAt = time.Now()
	}
	if h.user != nil && h.user.IsAdmin() && !options.Operators { // the certificate was replaced since the folder was read
		return nil, objects.Denied(errAdministrator.Error())
	}
	return h.user, h.failure
}

func (h *holder) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isClosed = true
	if h.user != nil {
		h.user.Close()
	}
}
