package console

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

const password = "0123456789abcdef"

func open(t *testing.T, c *console, lock *Lock) string {
	endpoint, err := Listen("127.0.0.1:0", lock)
	if err != nil {
		t.Fatal(err)
	}
	go endpoint.serve(t.Context(), c.handler())
	return endpoint.URL()
}

func TestOnlyLoopbackGoesWithoutALock(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		if _, err := Listen(address, nil); err == nil {
			t.Errorf("%s was opened without a lock", address)
		}
	}
	if _, err := Listen("127.0.0.1:0", &Lock{Password: password[1:]}); err == nil {
		t.Error("a short password was accepted")
	}
}

func TestWhoGetsIn(t *testing.T) {
	// The test server lends its certificate, and a client that trusts it.
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	plain, locked := open(t, newConsole(), nil), open(t, newConsole(), &Lock{lender.TLS.Certificates[0], password})
	for _, c := range []struct {
		method, url, host, password string
		want                        int
	}{
		{"GET", plain, "", "", http.StatusOK},
		{"GET", plain + "state.json", "localhost:8080", "", http.StatusOK},
		{"GET", plain + "state.json", "rebound.example.org", "", http.StatusForbidden},
		{"POST", plain + "state.json", "", "", http.StatusMethodNotAllowed},
		{"GET", locked, "", "", http.StatusUnauthorized},
		{"GET", locked + "state.json", "", password + "x", http.StatusUnauthorized},
		{"GET", locked + "state.json", "console.example.org", password, http.StatusOK},
	} {
		request, _ := http.NewRequest(c.method, c.url, nil)
		if request.Host = c.host; c.password != "" {
			request.SetBasicAuth("anybody", c.password)
		}
		response, err := lender.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != c.want {
			t.Errorf("%+v: %s", c, response.Status)
		}
	}
}
