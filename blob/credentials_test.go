package blob

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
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
	helper := filepath.Join(t.TempDir(), "my keys")
	writeHelper(t, helper, "")
	config := func(text string) string { return "AWS_CONFIG_FILE=" + file(text) }
	process := func(line string) string { return config("[default]\ncredential_process = " + line + "\n") }
	instance := "AWS_EC2_METADATA_SERVICE_ENDPOINT=" + mock.URL
	for name, c := range map[string]struct {
		want      string
		variables []string
	}{
		"nothing":             {"", nil},
		"no home":             {"", []string{"HOME="}},
		"an empty file":       {"", []string{profiles + os.DevNull}},
		"the environment":     {"key", []string{"AWS_ACCESS_KEY_ID=key", "AWS_SECRET_ACCESS_KEY=SECRET", sound}},
		"a profile":           {"profile", []string{sound, instance}},
		"an instance":         {"instance", []string{instance}},
		"a container":         {"container", []string{"AWS_CONTAINER_CREDENTIALS_FULL_URI=" + mock.URL + "/container"}},
		"a pod":               {"pod", []string{"AWS_WEB_IDENTITY_TOKEN_FILE=" + file("token"), "AWS_ENDPOINT_URL_STS=" + mock.URL}},
		"only a region":       {"instance", []string{config("[default]\nregion = here\n"), instance}},
		"a named profile":     {"named", []string{config("[profile mine]\naws_access_key_id = named ; old\naws_secret_access_key = \"SECRET\"\n"), sound, "AWS_PROFILE=mine"}},
		"from Windows":        {"k", []string{profiles + file(utf16("[default]\r\naws_access_key_id=k\r\naws_secret_access_key=SECRET\r\n"))}},
		"a quoted helper":     {"helper", []string{process(`"` + helper + `"`)}},
		"quoted arguments":    {"a b", []string{process(`"` + helper + `" "a b"`)}},
		"a missing helper":    {refused, []string{process(helper + "-missing --json"), instance}},
		"a failing helper":    {refused, []string{process("false"), instance}},
		"a silent helper":     {refused, []string{process("true"), instance}},
		"an open quote":       {refused, []string{process(`"` + helper)}},
		"no sign-on yet":      {refused, []string{config("[default]\nsso_start_url = " + mock.URL + "\nsso_account_id = 1\nsso_role_name = r\n"), instance}},
		"a role to assume":    {refused, []string{config("[default]\nrole_arn = r\nsource_profile = other\n"), instance}},
		"a role and keys":     {refused, []string{config("[default]\nrole_arn = r\nsource_profile = default\n"), sound}},
		"a role and a helper": {refused, []string{process(`"` + helper + "\"\nrole_arn = r")}},
		"a mistyped config":   {refused, []string{config("") + "-missing", instance}},
		"half of the keys":    {refused, []string{"AWS_SECRET_ACCESS_KEY=SECRET"}},
		"a mistyped profile":  {refused, []string{sound, "AWS_PROFILE=other", instance}},
		"a mistyped file":     {refused, []string{sound + "-missing"}},
		"a mistyped key":      {refused, []string{profiles + file("[default]\nsecret=SECRET\n")}},
		"a broken line":       {refused, []string{profiles + file("[default]\naws_secret_access_key SECRET\n")}},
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

func utf16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

// writeHelper makes a credential_process whose key is its first argument. It notes each run in a file beside it.
func writeHelper(t *testing.T, path, moreFields string) {
	script := `#!/bin/sh
echo >>"$0.runs"
printf '{"Version": 1, "AccessKeyId": "%s", "SecretAccessKey": "SECRET"` + moreFields + `}' "${1:-helper}"
`
	if err := os.WriteFile(path, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
}

func TestAHelperRunsAgainOnlyWhenItsKeysExpire(t *testing.T) {
	expiring := func(in time.Duration) string {
		return `, "Expiration": "` + time.Now().Add(in).Format(time.RFC3339) + `"`
	}
	for fields, want := range map[string]int{"": 1, expiring(time.Hour): 1, expiring(-time.Hour): 3} {
		forgetCredentials(t)
		helper := filepath.Join(t.TempDir(), "keys")
		writeHelper(t, helper, fields)
		t.Setenv("AWS_CONFIG_FILE", helper+".config")
		if err := os.WriteFile(helper+".config", []byte("[default]\ncredential_process = "+helper), 0o600); err != nil {
			t.Fatal(err)
		}
		source, err := findCredentials()
		for range 2 {
			if err == nil {
				_, err = source.GetWithContext(nil)
			}
		}
		runs, _ := os.ReadFile(helper + ".runs")
		if err != nil || len(runs) != want {
			t.Errorf("with %q it ran %d times (%v)", fields, len(runs), err)
		}
	}
}
