package deploy

import (
	"os"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/input/s3key"
	"ledgerline/meta"
)

func TestAnAccessKeyIsKeptOnlyByTheClusterThatKnowsItsRevocations(t *testing.T) {
	config, keys := gatewaytest.Must(os.ReadFile(gatewaytest.Start(t, 1).Config(gatewaytest.Admin))), t.TempDir()
	issue := func(f Folder) s3key.Key {
		gatewaytest.Must(pki.OpenAuthority(f.path("keys", authorityName)))
		gatewaytest.Must(0, os.WriteFile(f.ClientConfig(), config, 0o600))
		_, key, err := f.IssueForS3(meta.Caller{Name: "ada"}, time.Now().Add(time.Hour), keys)
		return gatewaytest.Must(key, err)
	}
	original, restored := Folder(t.TempDir()), Folder(t.TempDir())
	first := issue(original)
	if issue(original) != first {
		t.Error("a renewal draws a new key")
	}
	rotated := gatewaytest.Must(gatewaytest.Must(original.authority()).RotateAuthority()).Retire()
	gatewaytest.Must(0, rotated.Write(original.authorityPath()))
	if issue(original) != first {
		t.Error("a renewal after a rotation draws a new key")
	}
	if issue(restored) == first {
		t.Error("another cluster keeps a key that may have been revoked")
	}
}
