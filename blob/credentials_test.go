package blob

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// forgetCredentials leaves no source of keys, so that no test asks any but its own.
func forgetCredentials(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("HOME", t.TempDir())
}

func TestNoRoleIsSoughtUnlessTheEnvironmentNamesOne(t *testing.T) {
	forgetCredentials(t)
	if role := findRole(new(http.Client)); role != nil {
		t.Errorf("keys would be sought at %q", role.Endpoint)
	}
}

func TestWhereKeysComeFrom(t *testing.T) {
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost:
			fmt.Fprint(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>`+
				`<AccessKeyId>pod</AccessKeyId><SecretAccessKey>s</SecretAccessKey></Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`)
		case r.Method == http.MethodPut || strings.HasSuffix(r.URL.Path, "/"):
			fmt.Fprint(w, "instance")
		default:
			fmt.Fprintf(w, `{"Code":"Success","AccessKeyId":%q,"SecretAccessKey":"s"}`, filepath.Base(r.URL.Path))
		}
	}))
	defer mock.Close()
	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	const profiles, refused = "AWS_SHARED_CREDENTIALS_FILE=", "an error"
	sound := profiles + file("[default]\naws_access_key_id=profile\naws_secret_access_key=SECRET\n")
	instance := "AWS_EC2_METADATA_SERVICE_ENDPOINT=" + mock.URL
	for name, c := range map[string]struct {
		want      string
		variables []string
	}{
		"nothing":            {"", nil},
		"no home":            {"", []string{"HOME="}},
		"an empty file":      {"", []string{profiles + os.DevNull}},
		"the environment":    {"key", []string{"AWS_ACCESS_KEY_ID=key", "AWS_SECRET_ACCESS_KEY=SECRET", sound}},
		"a profile":          {"profile", []string{sound, instance}},
		"an instance":        {"instance", []string{instance}},
		"a container":        {"container", []string{"AWS_CONTAINER_CREDENTIALS_FULL_URI=" + mock.URL + "/container"}},
		"a pod":              {"pod", []string{"AWS_WEB_IDENTITY_TOKEN_FILE=" + file("token"), "AWS_ENDPOINT_URL_STS=" + mock.URL}},
		"half of the keys":   {refused, []string{"AWS_SECRET_ACCESS_KEY=SECRET"}},
		"a mistyped profile": {refused, []string{sound, "AWS_PROFILE=other", instance}},
		"a mistyped file":    {refused, []string{sound + "-missing"}},
		"a mistyped key":     {refused, []string{profiles + file("[default]\nsecret=SECRET\n")}},
		"a broken line":      {refused, []string{profiles + file("[default]\naws_secret_access_key SECRET\n")}},
	} {
		t.Run(name, func(t *testing.T) {
			forgetCredentials(t)
			if findRole(new(http.Client)) != nil {
				t.Fatal("it would ask another server than the mock")
			}
			for _, variable := range c.variables {
				name, value, _ := strings.Cut(variable, "=")
				t.Setenv(name, value)
			}
			source, err := findCredentials()
			if (err != nil) != (c.want == refused) || err != nil && strings.Contains(err.Error(), "aws_secret_access_key SECRET") {
				t.Fatalf("got the error %v", err)
			}
			if err != nil {
				return
			}
			keys, err := source.GetWithContext(nil)
			if err != nil || keys.AccessKeyID != c.want {
				t.Errorf("got the key %q (%v)", keys.AccessKeyID, err)
			}
		})
	}
}
