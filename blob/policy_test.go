package blob_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// trust sets a store as --trust-policy does, since the fake bucket lets any keys do anything.
func (a *archive) trust(where string) error {
	return blob.AssignWith(a.Context(), a.client, where, blob.AssignOptions{TrustPolicy: true})
}

func TestABucketInWhichAnybodyCanDestroyIsRefused(t *testing.T) {
	for allowed, want := range map[string]error{http.MethodDelete: blob.ErrOpenBucket, http.MethodPut: blob.ErrOpenBucket, http.MethodGet: nil} {
		a, bucket := newArchive(t, t.TempDir()), newFakeBucket(t)
		bucket.allowedUnsigned.Store(allowed)
		a.fails(a.trust(bucket.where), want, "a bucket that takes an unsigned "+allowed)
		if bucket.shows("", "probe") > 0 {
			t.Error("the probe is left")
		}
	}
}

func TestABucketInWhichAnybodyCanDeleteVersionsIsRefused(t *testing.T) {
	a, bucket := newArchive(t, t.TempDir()), newFakeBucket(t)
	must(0, bucket.objects.SetVersioningConfiguration("archive", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
	bucket.allowedUnsigned.Store(http.MethodDelete + ofAVersion)
	a.fails(a.trust(bucket.where), blob.ErrOpenBucket, "a bucket whose versions need no keys")
	bucket.allowedUnsigned.Store("")
	a.fails(a.trust(bucket.where), nil, "a closed bucket with versions")
}

// actionOf returns the right that S3 demands for a request, and the values of the two keys by which a policy can tell writes apart.
func actionOf(r *http.Request) (action string, keys map[string]string) {
	query := r.URL.Query()
	keys = map[string]string{
		"Null s3:if-none-match":           fmt.Sprint(r.Header.Get("If-None-Match") == ""),
		"Bool s3:ObjectCreationOperation": fmt.Sprint(!query.Has("uploads") && !query.Has("partNumber")),
	}
	switch {
	case query.Has("location"):
		return "s3:GetBucketLocation", nil
	case query.Has("delete"), r.Method == http.MethodDelete && !query.Has("uploadId") && !query.Has("versionId"):
		return "s3:DeleteObject", nil
	case strings.Trim(r.URL.Path, "/") == "archive":
		return "s3:ListBucket", nil
	case r.Method == http.MethodDelete && query.Has("versionId"):
		return "s3:DeleteObjectVersion", nil
	case r.Method == http.MethodDelete:
		return "s3:AbortMultipartUpload", nil
	case r.Method == http.MethodPut, r.Method == http.MethodPost:
		return "s3:PutObject", keys
	}
	return "s3:GetObject", nil
}

// manualsPolicy returns what the policy for users in the manual allows, by the rules that Amazon documents.
func manualsPolicy() (allows func(*http.Request) bool) {
	var policy struct {
		Statement []struct {
			Effect, Resource string
			Action           []string
			Condition        map[string]map[string]string
		}
	}
	text := regexp.MustCompile("(?s)```json(.*?)```").FindSubmatch(must(os.ReadFile("../docs/operating/STORE.md")))[1]
	must(0, json.Unmarshal(text, &policy))
	return func(r *http.Request) (allowed bool) {
		action, keys := actionOf(r)
		for _, s := range policy.Statement {
			resource := regexp.MustCompile("^" + strings.ReplaceAll(s.Resource, "*", ".*") + "$")
			applies := resource.MatchString("arn:aws:s3:::"+strings.Trim(r.URL.Path, "/")) && (slices.Contains(s.Action, action) || s.Action[0] == "s3:*")
			for test, wanted := range s.Condition {
				for key, value := range wanted {
					applies = applies && keys[test+" "+key] == value
				}
			}
			if applies && s.Effect == "Deny" {
				return false
			}
			allowed = allowed || applies
		}
		return allowed
	}
}

// limitUser gives the profile "user" keys that can do only some things.
func (b *fakeBucket) limitUser(t *testing.T, allows func(*http.Request) bool) {
	path := t.TempDir() + "/credentials"
	must(0, os.WriteFile(path, []byte("[user]\naws_access_key_id = user\naws_secret_access_key = secret\n"), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	b.refuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool {
		return strings.Contains(r.Header.Get("Authorization"), "Credential=user/") && !allows(r)
	})
}

func (a *archive) tryUser(where string) error {
	return blob.AssignWith(a.Context(), a.client, where, blob.AssignOptions{UserProfile: "user"})
}

// openAsUser opens the store with a user's certificate and keys.
func (a *archive) openAsUser() (*blob.Store, error) {
	a.Setenv("AWS_ACCESS_KEY_ID", "user")
	defer a.Setenv("AWS_ACCESS_KEY_ID", "key")
	return blob.Open(a.Context(), a.dial(gatewaytest.User), "")
}

func TestTheManualsPolicyLetsAUserSaveAndDestroyNothing(t *testing.T) {
	a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
	b.limitUser(t, manualsPolicy())
	a.fails(a.assign(b.where), blob.ErrUntriedPolicy, "a deployment's bucket with no user's keys")
	must(0, a.tryUser(b.where))
	a.fails(a.assign(b.where), nil, "the same bucket again")
	if b.shows("", "probe") > 0 {
		t.Error("a probe is left")
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "user")
	a.Store = must(blob.Open(t.Context(), a.dial(gatewaytest.User), ""))
	for _, text := range []string{"short", textInParts(t)} {
		a.holds(a.save("f", text), text)
	}
	if probes := b.shows("", "probe"); probes != 1 {
		t.Errorf("her opening and her saves have left %d probes", probes)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	a.collects(1, "after her saves")
	if b.shows("", "probe") > 0 {
		t.Error("the collection has left her probe")
	}
}

func TestABucketInWhichAUserCanDestroyIsRefused(t *testing.T) {
	policy := manualsPolicy()
	also := func(right string, only func(*http.Request) bool) func(*http.Request) bool {
		return func(r *http.Request) bool {
			action, _ := actionOf(r)
			return policy(r) || action == right && only(r)
		}
	}
	always := func(*http.Request) bool { return true }
	for name, allows := range map[string]func(*http.Request) bool{
		"removing":           also("s3:DeleteObject", always),
		"removing versions":  also("s3:DeleteObjectVersion", always),
		"replacing":          also("s3:PutObject", isPut),
		"replacing in parts": also("s3:PutObject", func(r *http.Request) bool { return r.Method == http.MethodPost }),
		"an ignored condition": func(r *http.Request) bool {
			defer r.Header.Del("If-None-Match")
			return policy(r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
			must(0, b.objects.SetVersioningConfiguration("archive", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
			b.limitUser(t, allows)
			a.fails(a.tryUser(b.where), blob.ErrStrongKeys, "setting it")

			b.limitUser(t, policy)
			must(0, a.tryUser(b.where))
			b.limitUser(t, allows)
			_, err := a.openAsUser()
			a.fails(err, blob.ErrStrongKeys, "opening it once the policy has changed")

			must(0, a.trust(b.where))
			_, err = a.openAsUser()
			a.fails(err, map[string]error{"removing versions": blob.ErrStrongKeys}[name], "opening it on the administrator's word")
		})
	}
}

func TestATrustedPolicyLetsNoUserDestroyForGood(t *testing.T) {
	a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
	b.limitUser(t, func(r *http.Request) bool { return r.Method != http.MethodDelete || !r.URL.Query().Has("versionId") })
	must(0, a.trust(b.where))
	_, err := a.openAsUser()
	a.fails(err, blob.ErrStrongKeys, "opening a bucket with no versions")
	must(0, b.objects.SetVersioningConfiguration("archive", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
	_, err = a.openAsUser()
	a.fails(err, nil, "opening one whose versions she cannot remove")
	must(0, b.objects.SetVersioningConfiguration("archive", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningSuspended}))
	_, err = a.openAsUser()
	a.fails(err, blob.ErrStrongKeys, "opening one that has suspended them")
}

func TestAUsersKeysMustDoHerWorkAndNoMore(t *testing.T) {
	policy := manualsPolicy()
	a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
	for name, allows := range map[string]func(*http.Request) bool{
		"nothing":        func(*http.Request) bool { return false },
		"no large files": func(r *http.Request) bool { return policy(r) && !r.URL.Query().Has("uploads") },
		"forging marks":  func(r *http.Request) bool { return policy(r) || strings.Contains(r.URL.Path, "/cells/") },
	} {
		b.limitUser(t, allows)
		if a.tryUser(b.where) == nil {
			t.Errorf("keys that allow %s were accepted", name)
		}
	}
}

func TestKeysThatCouldNotBeTriedAreTriedBeforeTheFirstSave(t *testing.T) {
	a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
	b.limitUser(t, manualsPolicy())
	must(0, a.tryUser(b.where))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	file := a.save("f", "text")
	b.limitUser(t, func(r *http.Request) bool { return r.Method == http.MethodGet || r.Method == http.MethodHead })
	a.Store = must(a.openAsUser())
	a.holds(file, "text")
	b.serveWith(b.s3.ServeHTTP)
	_, err := a.Put(t.Context(), file, strings.NewReader("hers"), 4)
	a.fails(err, blob.ErrStrongKeys, "a save once her keys allow everything")
}

func TestABucketThatNeedsNoKeysIsRefused(t *testing.T) {
	a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
	open := httptest.NewServer(b.s3)
	defer open.Close()
	blob.ForgetCredentials(t)
	a.fails(a.assign(open.URL+"/archive"), blob.ErrOpenBucket, "setting it")
	a.fails(a.trust(open.URL+"/archive"), nil, "setting it on the administrator's word")
}

func TestAReadOnlyOpeningWritesNothingButItsTrace(t *testing.T) {
	a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
	b.limitUser(t, manualsPolicy())
	must(0, a.tryUser(b.where))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	file, before := a.save("f", "text"), b.shows("", "<Key>")
	traces := b.shows("", "/opened-")
	must(blob.OpenUnnoticed(t.Context(), a.client, ""))
	a.Store = must(blob.OpenReadOnly(t.Context(), a.dial(gatewaytest.User), ""))
	a.holds(file, "text")
	if after := b.shows("", "<Key>"); after != before+1 || b.shows("", "/opened-") != traces+1 {
		t.Errorf("%d objects have become %d", before, after)
	}
}

func TestABucketThatRefusesWritesOrIsDownFailsItsTrial(t *testing.T) {
	a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
	must(0, a.trust(b.where))
	var trial blob.Trial
	try := func(want error, what string) {
		_, err := trial.TrySaving(t.Context(), a.client)
		a.fails(err, want, what)
	}
	before := b.shows("", "<Key>")
	try(nil, "a sound bucket")
	if b.shows("", "<Key>") != before {
		t.Error("the trial has left an object")
	}
	readOnly := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead && r.Method != http.MethodGet {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		b.s3.ServeHTTP(w, r)
	}))
	defer readOnly.Close()
	t.Setenv(blob.AddressVariable, strings.Replace(b.where, must(url.Parse(b.where)).Host, readOnly.Listener.Addr().String(), 1))
	try(blob.ErrTakesNoSaves, "one that is read-only")
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer down.Close()
	t.Setenv(blob.AddressVariable, down.URL+"/archive")
	try(blob.ErrTakesNoSaves, "one that is down")
}

func TestTrialsOfABucketKeepTheirKeysAndMissNoLoss(t *testing.T) {
	a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
	must(0, a.trust(b.where))
	var trial blob.Trial
	must(trial.TrySaving(t.Context(), a.client))
	t.Setenv("AWS_SECRET_ACCESS_KEY", "") // so that to seek keys again would fail
	_, err := trial.TrySaving(t.Context(), a.client)
	a.fails(err, nil, "a second trial")

	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b.serveWith(func(w http.ResponseWriter, r *http.Request) { refuse(w, r, http.StatusNotFound, "NoSuchBucket") })
	_, err = trial.TrySaving(t.Context(), a.client)
	a.fails(err, blob.ErrTakesNoSaves, "a bucket that is gone")
}

func TestAFullBucketThatLetsAnUploadBeginFailsItsTrial(t *testing.T) {
	for _, takesParts := range []bool{true, false} {
		a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
		must(0, a.trust(b.where))
		before := b.shows("", "<Key>")
		for _, want := range []error{nil, blob.ErrTakesNoSaves} {
			b.serveWith(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.Method == http.MethodPost && r.URL.Query().Has("uploads") && !takesParts:
					refuse(w, r, http.StatusNotImplemented, "NotImplemented")
				case r.Method == http.MethodPut && want != nil:
					refuse(w, r, http.StatusBadRequest, "XMinioAdminBucketQuotaExceeded")
				default:
					b.s3.ServeHTTP(w, r)
				}
			})
			_, err := new(blob.Trial).TrySaving(t.Context(), a.client)
			a.fails(err, want, fmt.Sprint("a bucket that takes parts: ", takesParts))
		}
		if b.shows("", "<Key>") != before {
			t.Error("the trials have left an object")
		}
	}
}

// The folder has its marker and room, so only a write meets the file that stands where it would go.
func TestATrialOfAFolderWrites(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	must(new(blob.Trial).TrySaving(t.Context(), a.client))
	probes := must(filepath.Glob(where + "/*/00"))[0]
	must(0, os.Remove(probes))
	must(0, os.WriteFile(probes, nil, 0o600))
	_, err := new(blob.Trial).TrySaving(t.Context(), a.client)
	a.fails(err, blob.ErrTakesNoSaves, "a folder that takes no write")
}

func TestABucketThatLacksTheLatestWitnessIsACopy(t *testing.T) {
	a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
	must(0, a.trust(b.where))
	s := must(blob.Open(t.Context(), a.client, ""))
	must(0, s.LeaveWitness(t.Context()))
	if s.Locate(t.Context()); s.IsCopy() {
		t.Error("the bucket passes for a copy")
	}
	b.refuseIf(http.StatusNotFound, "NoSuchKey", func(r *http.Request) bool { return strings.Contains(r.URL.Path, "/witness-") })
	if s.Locate(t.Context()); !s.IsCopy() {
		t.Error("an older copy passes for the bucket")
	}
}

func TestTrialsOfABucketFollowWhetherItIsACopy(t *testing.T) {
	a, b := newArchive(t, t.TempDir()), newFakeBucket(t)
	must(0, a.trust(b.where))
	must(0, must(blob.Open(t.Context(), a.client, "")).LeaveWitness(t.Context()))
	b.refuseIf(http.StatusNotFound, "NoSuchKey", func(r *http.Request) bool { return strings.Contains(r.URL.Path, "/witness-") })
	var trial blob.Trial
	_, err := trial.TrySaving(t.Context(), a.client)
	if err == nil {
		t.Error("a bucket that was rolled back passes its trial")
	}
	must(0, a.trust(b.where))
	_, err = trial.TrySaving(t.Context(), a.client)
	a.fails(err, nil, "a trial once it has been set")
}
