package blob

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// useHelper sets up a credential_process that runs a script, and then gives the number of its runs as the token. It returns its path.
func useHelper(t *testing.T, script string, life time.Duration) string {
	forgetCredentials(t)
	helper := filepath.Join(t.TempDir(), "keys")
	text := fmt.Sprintf(`#!/bin/sh
echo >>"$0.runs"
%s
printf '{"AccessKeyId": "k", "SecretAccessKey": "s", "SessionToken": "%%s", "Expiration": "%s"}' $(wc -l <"$0.runs")
`, script, time.Now().Add(life).Format(time.RFC3339))
	gatewaytest.Must(0, errors.Join(os.WriteFile(helper, []byte(text), 0o700), os.WriteFile(helper+".config", []byte("[default]\ncredential_process = "+helper), 0o600)))
	t.Setenv("AWS_CONFIG_FILE", helper+".config")
	t.Setenv("AWS_REGION", "here")
	return helper
}

func TestKeysThatTheBucketCallsExpiredAreRenewed(t *testing.T) {
	for _, method := range []string{http.MethodHead, http.MethodDelete} {
		useHelper(t, "", time.Hour)
		var hasExpired atomic.Bool
		mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			if hasExpired.Load() && r.Header.Get("X-Amz-Security-Token") == "1" {
				w.WriteHeader(http.StatusBadRequest)
				fmt.Fprint(w, "<Error><Code>ExpiredToken</Code></Error>")
			} else if r.Method == http.MethodDelete {
				w.WriteHeader(http.StatusNoContent)
			}
		}))
		defer mock.Close()
		b := gatewaytest.Must(openBucket(t.Context(), mock.URL+"/archive"))
		hasExpired.Store(true)
		call := b.find
		if method == http.MethodDelete {
			call = b.remove
		}
		if err := call(t.Context(), "blob"); err != nil {
			t.Errorf("%s gave %v", method, err)
		}
	}
}

func TestAHelperThatHangsIsRunOnceAndNamed(t *testing.T) {
	helper := useHelper(t, `[ -p "$0.gate" ] && read _ <"$0.gate"`, -time.Hour)
	source := gatewaytest.Must(findCredentials())
	gatewaytest.Must(0, unix.Mkfifo(helper+".gate", 0o600))
	shortenStalls(t)
	for range 3 {
		_, err := source.GetWithContext(nil)
		if !errors.Is(err, errKeysSilent) || !isRefusal(err) {
			t.Errorf("asking for keys gave %v", err)
		}
	}
	gate := gatewaytest.Must(os.OpenFile(helper+".gate", os.O_WRONLY, 0)) // this waits for the helper
	if runs := len(gatewaytest.Must(os.ReadFile(helper + ".runs"))); runs != 2 {
		t.Errorf("it ran %d times", runs)
	}
	gatewaytest.Must(0, errors.Join(os.Remove(helper+".gate"), gate.Close()))
	gatewaytest.Eventually(t, "it gives keys again", func() bool {
		_, err := source.GetWithContext(nil)
		return err == nil
	})
}
