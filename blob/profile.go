package blob

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/shlex"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"

	"ledgerline/internal/input"
)

// The library reads profiles too, but its errors do not tell one that is broken from one that is not there,
// and it runs a helper otherwise than Amazon's tools do. It is left only single sign-on.

// helperTime lets a person answer a helper that asks for a second factor.
const helperTime = time.Minute

var (
	errNoProfile  = errors.New("does not exist")
	errKeysSilent = errors.New("has no keys now: its credential_process or sign-on has not answered")
	errNoKeys     = errors.New("has no keys")
)

// profile gives the keys of a section of ~/.aws/config and ~/.aws/credentials. The library calls it under a lock that every
// request needs, and with no context. So keys are fetched aside, and all who wait for them share one limit.
type profile struct {
	name string
	// keys are the last that were fetched, and renewAt is when they must be asked for again, unless they last.
	keys    credentials.Value
	renewAt time.Time
	lasts   bool
	// fetching is nil unless a fetch is under way, or its outcome has yet to be taken.
	fetching *keyFetch
}

// keyFetch has its outcome once done is closed.
type keyFetch struct {
	began, ended time.Time
	done         chan struct{}
	keys         credentials.Value
	lasts        bool
	err          error
}

// IsExpired goes by the wall clock too, since the other stands still while a machine is suspended.
func (p *profile) IsExpired() bool {
	now := time.Now()
	return p.fetching != nil || !p.lasts && !(now.Before(p.renewAt) && now.Round(0).Before(p.renewAt))
}

func (p *profile) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

func (p *profile) RetrieveWithCredContext(asking *credentials.CredContext) (credentials.Value, error) {
	if !p.IsExpired() {
		p.keys.Expiration = time.Now() // the bucket has refused them
	}
	if p.fetching == nil || p.fetching.isStale() {
		p.fetching = p.fetch(asking)
	}
	areStillGood := time.Now().Before(p.keys.Expiration)
	patience := stallTime * 5 / 6
	switch {
	case p.keys.Expiration.IsZero():
		patience = 2 * helperTime // these are the first, for which no request waits, or they stand in a file
	case areStillGood:
		patience = stallTime / 30
	}
	f := p.fetching
	hasEnded := f.endsWithin(patience)
	switch {
	case !hasEnded && areStillGood:
		return p.keys, nil
	case !hasEnded:
		return credentials.Value{}, fmt.Errorf("the AWS profile %q %w", p.name, errKeysSilent)
	}
	p.fetching = nil
	if f.err != nil {
		return credentials.Value{}, fmt.Errorf("the AWS profile %q %w", p.name, f.err)
	}
	// Keys that stand in a file have no expiry, and are read again for each request, so that a mount takes up new ones.
	p.keys, p.lasts, p.renewAt = f.keys, f.lasts, f.ended
	if !f.keys.Expiration.IsZero() {
		p.renewAt = f.ended.Add(f.keys.Expiration.Sub(f.ended) / 5 * 4)
	}
	p.keys.SignerType = credentials.SignatureV4
	return p.keys, nil
}

func (p *profile) fetch(asking *credentials.CredContext) *keyFetch {
	f := &keyFetch{began: time.Now(), done: make(chan struct{})}
	go func() {
		defer close(f.done)
		f.keys, f.lasts, f.err = p.retrieve(asking)
		f.ended = time.Now()
	}()
	return f
}

// endsWithin waits until so long after the fetch began.
func (f *keyFetch) endsWithin(patience time.Duration) bool {
	select {
	case <-f.done:
	case <-time.After(time.Until(f.began.Add(patience))):
	}
	return f.hasEnded()
}

func (f *keyFetch) hasEnded() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

// isStale reports whether a fetch that nobody waited for has failed, or its keys have expired since.
func (f *keyFetch) isStale() bool {
	return f.hasEnded() && (f.err != nil || f.ended.Before(f.keys.Expiration) && time.Now().After(f.keys.Expiration))
}

// retrieve keeps to the order of Amazon's libraries.
func (p *profile) retrieve(asking *credentials.CredContext) (keys credentials.Value, lasts bool, err error) {
	settings, err := readProfile(p.name)
	if err != nil {
		return keys, false, err
	}
	unquoted := func(name string) string { return strings.Trim(settings[name], `"'`) }
	keys = credentials.Value{AccessKeyID: unquoted("aws_access_key_id"), SecretAccessKey: unquoted("aws_secret_access_key"), SessionToken: unquoted("aws_session_token")}
	switch {
	case settings["role_arn"] != "": // whatever else it has is only the way to that role
		err = errors.New("has a role_arn, which this program cannot assume; use one without it, whose credential_process gives the role's keys")
	case isWhole(keys):
	case keys.AccessKeyID+keys.SecretAccessKey != "":
		err = errors.New("has only one of aws_access_key_id and aws_secret_access_key")
	case settings["sso_session"]+settings["sso_start_url"]+settings["sso_account_id"]+settings["sso_role_name"] != "":
		keys, err = credentials.NewFileAWSCredentials("", p.name).GetWithContext(asking)
		if err != nil {
			err = fmt.Errorf("cannot sign on: %v", err)
		}
	case settings["credential_process"] != "":
		keys, err = runHelper(settings["credential_process"])
		lasts = err == nil && keys.Expiration.IsZero()
	default:
		err = errNoKeys
	}
	return keys, lasts, err
}

// readProfile returns a profile's settings from both files. It fails with errNoProfile only if nothing is wrong with either.
func readProfile(name string) (map[string]string, error) {
	var settings map[string]string
	var missing error
	for _, file := range []struct{ variable, usual string }{{"AWS_CONFIG_FILE", "config"}, {"AWS_SHARED_CREDENTIALS_FILE", "credentials"}} {
		named := os.Getenv(file.variable)
		if named+os.Getenv("HOME") == "" {
			continue // as in a service without a home
		}
		path := cmp.Or(named, filepath.Join(os.Getenv("HOME"), ".aws", file.usual))
		found, err := readSection(path, name)
		if errors.Is(err, fs.ErrNotExist) {
			_, noLink := os.Lstat(path)
			if named != "" || noLink == nil {
				missing = errors.New(err.Error()) // it must not pass for a blob that is missing
			}
			continue
		}
		if err != nil {
			return nil, err
		}
		if settings == nil {
			settings = found
		}
		maps.Copy(settings, found)
	}
	if settings == nil {
		return nil, cmp.Or(missing, errNoProfile)
	}
	return settings, nil
}

// readSection returns nil if a file has none for a profile.
func readSection(path, name string) (map[string]string, error) {
	text, err := input.ReadText(path)
	if err != nil {
		return nil, fmt.Errorf("cannot be read: %w", err)
	}
	file, err := ini.LoadSources(ini.LoadOptions{InsensitiveKeys: true, PreserveSurroundedQuote: true, SpaceBeforeInlineComment: true}, text)
	if err != nil {
		reason, _, _ := strings.Cut(err.Error(), ":") // the parser goes on to quote a line, which may hold a key
		return nil, fmt.Errorf("is broken: %s: %s", path, reason)
	}
	var settings map[string]string
	for _, section := range file.Sections() {
		title := strings.Join(strings.Fields(section.Name()), " ")
		if title == name || title == "profile "+name {
			settings = section.KeysHash()
		}
	}
	return settings, nil
}

// runHelper splits a credential_process into words as a shell would, and expands nothing.
func runHelper(line string) (credentials.Value, error) {
	words, err := shlex.Split(line)
	if err != nil || len(words) == 0 {
		return credentials.Value{}, errors.New("is broken: its credential_process names no program, or lacks a closing quote")
	}
	ctx, cancel := context.WithTimeout(context.Background(), helperTime)
	defer cancel()
	var printed, complaint bytes.Buffer
	helper := exec.CommandContext(ctx, words[0], words[1:]...)
	helper.Stdout, helper.Stderr = &printed, &complaint
	helper.WaitDelay = time.Second // it may leave an agent running, which holds its output open
	err = helper.Run()
	if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		// The cause is not wrapped, since a program that is missing must not pass for a blob that is.
		reason := strings.Join(strings.Fields(fmt.Sprint(cmp.Or(ctx.Err(), err), " ", complaint.String())), " ")
		return credentials.Value{}, fmt.Errorf("is broken: its credential_process failed: %.400s", reason)
	}
	var keys credentials.Value // the helper's fields have the same names
	err = json.Unmarshal(printed.Bytes(), &keys)
	if err != nil || !isWhole(keys) {
		return credentials.Value{}, errors.New("is broken: its credential_process printed no JSON with AccessKeyId, SecretAccessKey and, if any, an Expiration in RFC 3339")
	}
	return keys, nil
}
