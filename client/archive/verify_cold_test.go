package archive

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestVerifyCallsAColdObjectUnchecked(t *testing.T) {
	objects := s3mem.New()
	must(0, objects.CreateBucket("archive"))
	s3 := gofakes3.New(objects).Server()
	var isCold atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("Authorization") == "":
			w.WriteHeader(http.StatusForbidden)
		case isCold.Load() && r.Method == http.MethodGet && strings.Count(r.URL.Path, "/") > 2:
			http.Error(w, "<Error><Code>InvalidObjectState</Code></Error>", http.StatusForbidden)
		default:
			s3.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	r := newRig(t)
	must(0, blob.AssignWith(t.Context(), r.client, server.URL+"/archive", blob.AssignOptions{TrustPolicy: true}))
	r.become(gatewaytest.Admin)
	r.shell("echo deed > f")
	r.put("f", "/f")
	isCold.Store(true)
	found, result, err := r.verify(Verification{}, "/f")
	r.equal("a cold object", []any{found, result.Bad, err}, []any{[]string{"unchecked /f"}, uint64(0), nil})
}
