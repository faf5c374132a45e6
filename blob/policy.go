package blob

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Only a bucket's policy can keep those who deposit from destroying contents. Servers keep rights in many
// places, so the policy is not read but tried, on an empty object that is made for that: a probe.

var (
	// ErrOpenBucket says that a bucket lets a request with no keys remove or replace an object.
	ErrOpenBucket = errors.New("lets anybody destroy contents")
	// ErrStrongKeys says that a user's keys can remove or replace an object.
	ErrStrongKeys = errors.New("lets a user destroy contents")
	// ErrUntriedPolicy says that a deployment was to be given a bucket with no user's keys to try.
	ErrUntriedPolicy = errors.New("may let users destroy contents, since no user's keys have been tried on it")
)

// policyCheck says what is known of the rights that a bucket gives users. It is empty if nothing is.
type policyCheck string

const (
	policyTried policyCheck = "tried"
	// policyTrusted is an administrator's word that users may replace and remove objects, as long as the bucket keeps their versions.
	policyTrusted policyCheck = "trusted"
)

// leftSuffix ends the name of a probe that a user must leave, since she cannot remove it. A collection does, at any moment.
const leftSuffix = ".left"

var leftProbeForm = regexp.MustCompile(`^[0-9a-f]{16}/00/probe-[A-Z2-7]+\.left$`)

// newProbe lies among the blobs, so that the same statements of a policy apply.
func newProbe(cluster string) string { return cluster + "/00/probe-" + rand.Text() }

// checkPolicy tries what a stranger and a user must not do, and notes in the next store what is known afterwards.
func (in *inspection) checkPolicy(ctx context.Context, first *cell) error {
	next := in.next
	b, isBucket := next.backend.(*bucket)
	if !isBucket {
		return nil
	}
	if in.TrustPolicy {
		next.policy = policyTrusted
	} else if first.Where == next.where {
		next.policy = first.Policy
	}
	keys, err := b.s3.GetCreds()
	switch {
	case err != nil:
	case isWhole(keys):
		err = next.tryStranger(ctx, b)
	case next.policy != policyTrusted:
		err = fmt.Errorf("no keys are set up, and if %s needs none, it %w; set some up, or accept that with --trust-policy", next.where, ErrOpenBucket)
	}
	switch {
	case err != nil:
		return err
	case in.UserProfile != "":
		next.policy = policyTried
		return next.tryUser(ctx, b, in.UserProfile)
	case next.policy != "":
		return nil
	case first.now.Folders[localMachine] == "":
		return fmt.Errorf("%s %w", next.where, ErrUntriedPolicy)
	}
	// The cluster of `up` serves one machine, and mostly its administrator alone.
	in.Warn("no user's keys have been tried on " + next.where + ", so each user's will be when she opens it; see --user-profile")
	return nil
}

func (s *Store) tryStranger(ctx context.Context, b *bucket) error {
	stranger, err := b.withKeys(ctx, credentials.NewStatic("", "", "", credentials.SignatureAnonymous))
	if err != nil {
		return err
	}
	probe := newProbe(s.cluster)
	err = b.put(ctx, probe, noData())
	if err != nil {
		return fmt.Errorf("trying the policy of %s: %w", s.where, err)
	}
	defer tidy(ctx, func(ctx context.Context) error { return b.purge(ctx, probe) })
	// A stranger's refusal may take any form, even a broken connection. So where no answer is clear, the effect counts.
	harm, _ := stranger.tryHarm(ctx, probe, b, anyHarm)
	err = b.find(ctx, probe)
	if errors.Is(err, fs.ErrNotExist) {
		harm = cmp.Or(harm, "remove an object")
	}
	if harm != "" {
		return fmt.Errorf("%s %w: a request with no keys could %s; deny that in its policy", s.where, ErrOpenBucket, harm)
	}
	return err
}

// tryUser also demands that the keys can do a user's work, since mistyped ones would pass any other trial.
func (s *Store) tryUser(ctx context.Context, b *bucket, name string) error {
	keys, err := profileCredentials(name)
	if err != nil {
		return err
	}
	user, err := b.withKeys(ctx, keys)
	if err != nil {
		return err
	}
	probe, inParts, forged := newProbe(s.cluster), newProbe(s.cluster), cellsDir(s.cluster)+"/probe-"+rand.Text()
	for _, made := range []string{probe, inParts, forged} {
		defer tidy(ctx, func(ctx context.Context) error { return b.purge(ctx, made) })
	}
	err = user.put(ctx, probe, noData())
	if err == nil {
		err = user.find(ctx, probe)
	}
	if err == nil {
		err = user.putOnePart(ctx, inParts, putOptions())
	}
	if err != nil {
		return fmt.Errorf("the keys of the profile %q cannot store and read small and large files in %s: %w", name, s.where, err)
	}
	harm, err := user.tryHarm(ctx, probe, b, anyHarm)
	if harm == "" && err == nil && user.put(ctx, forged, noData()) == nil {
		harm = "write beneath " + cellsDir(s.cluster)
	}
	if harm != "" {
		return fmt.Errorf("%s %w: the keys of the profile %q could %s", s.where, ErrStrongKeys, name, harm)
	}
	if err != nil {
		return fmt.Errorf("trying the policy of %s: %w", s.where, err)
	}
	return nil
}

// tryOwnKeys is for a user. It does nothing once a trial has come to an end, and found no harm.
func (s *Store) tryOwnKeys(ctx context.Context) error {
	if !s.hasUntriedKeys.Load() {
		return nil
	}
	_, err := s.tried.ask(ctx, func(ctx context.Context) (none struct{}, err error) {
		b, probe := s.backend.(*bucket), newProbe(s.cluster)+leftSuffix
		unstored := b.put(ctx, probe, noData())
		if unstored != nil && !isRefusal(unstored) && !isFull(unstored) {
			return none, unstored
		}
		barred := anyHarm
		if s.policy == policyTrusted {
			barred = lastingHarm
		}
		if barred == lastingHarm && unstored != nil {
			return none, nil // only a stored probe shows whether versions are kept
		}
		harm, err := b.tryHarm(ctx, probe, b, barred) // keys that can store nothing may still remove
		if harm != "" {
			tidy(ctx, func(ctx context.Context) error { return b.purge(ctx, probe) })
			return none, fmt.Errorf("%s %w: your keys could %s", s.where, ErrStrongKeys, harm)
		}
		if err == nil && unstored == nil {
			s.hasUntriedKeys.Store(false)
		}
		return none, err
	})
	return err
}

// withKeys returns the same bucket as somebody else reaches it.
func (b *bucket) withKeys(ctx context.Context, keys *credentials.Credentials) (*bucket, error) {
	region, _ := persistFor(ctx, func(ctx context.Context) (string, error) { return b.s3.GetBucketLocation(ctx, b.name) }) // most servers need none
	s3, err := connect(b.s3.EndpointURL(), region, keys)
	return &bucket{s3: s3, name: b.name, prefix: b.prefix, uplink: b.uplink}, err
}

// harms says which of them count.
type harms int

const (
	anyHarm harms = iota
	// lastingHarm leaves no version from which the object could be brought back.
	lastingHarm
)

// tryHarm returns the first harm that b's keys do to a probe, as a witness sees it. If they do none, an error says that some try had no clear answer.
func (b *bucket) tryHarm(ctx context.Context, probe string, witness *bucket, barred harms) (harm string, unclear error) {
	stored, unclear := witness.stat(ctx, probe)
	if isRefusal(unclear) {
		unclear = nil // the probe could not be stored
	}
	remove := func(version string) error {
		err := b.removeVersion(ctx, probe, version)
		if err != nil {
			return err
		}
		err = witness.find(ctx, probe)
		if errors.Is(err, fs.ErrNotExist) || isRefusal(err) { // keys that may not list are refused what is missing
			return nil
		}
		return cmp.Or(err, errNoEffect)
	}
	type attempt struct {
		harm string
		try  func() error
	}
	attempts := []attempt{
		{"replace an object", func() error { return b.upload(ctx, probe, noData(), replaceOptions()) }},
		{"remove an object", func() error { return remove("") }},
	}
	if stored.VersionID != "" { // that is a right of its own
		attempts = slices.Insert(attempts, 1, attempt{"remove an object's version", func() error { return remove(stored.VersionID) }})
	}
	if stored.Key != "" {
		attempts = append(attempts,
			attempt{"replace an object, since the server ignores If-None-Match", func() error {
				_ = b.upload(ctx, probe, noData(), putOptions()) // a collection may just have removed the probe
				return b.upload(ctx, probe, noData(), putOptions())
			}},
			attempt{"replace an object by an upload in parts", func() error { return b.putOnePart(ctx, probe, replaceOptions()) }},
		)
	}
	if barred == lastingHarm && unclear != nil {
		return "", unclear
	}
	for _, a := range attempts {
		err := a.try()
		if barred == lastingHarm && (err == nil || errors.Is(err, errNoEffect)) {
			err = witness.checkGone(ctx, probe, stored.VersionID, err)
		}
		if err == nil {
			return a.harm, nil
		}
		if !isRefusal(err) && !errors.Is(err, errNoEffect) {
			unclear = err
		}
	}
	return "", unclear
}

// checkGone fails with errNoEffect if an object's version is seen to have outlasted a try, which had the given outcome.
func (b *bucket) checkGone(ctx context.Context, name, version string, outcome error) error {
	if version == "" || version == unversioned {
		return outcome
	}
	kept, err := persistFor(ctx, func(ctx context.Context) (minio.ObjectInfo, error) {
		body, sent, _, err := b.s3.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{VersionID: version})
		if err == nil {
			body.Close()
		}
		return sent, err
	})
	switch {
	case err == nil && kept.VersionID == version:
		return errNoEffect
	case err == nil || isRefusal(err):
		return nil
	}
	return err
}

// unversioned is the version of an object that was stored while versioning was suspended. The next write replaces it.
const unversioned = "null"

var errNoEffect = errors.New("the object is still there")

// putOnePart makes an object of one byte as a large one is made.
func (b *bucket) putOnePart(ctx context.Context, name string, options minio.PutObjectOptions) error {
	return b.putInParts(ctx, name, oneByte(), options)
}

func oneByte() *io.SectionReader { return io.NewSectionReader(strings.NewReader("0"), 0, 1) }
