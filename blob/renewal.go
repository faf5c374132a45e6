package blob

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	expiredToken = "ExpiredToken"
	// errorBytes is as much of an answer as holds its code.
	errorBytes = 4 << 10
)

// expiredCodes are Amazon's and MinIO's for temporary keys that are good no longer.
var expiredCodes = []string{expiredToken, "TokenRefreshRequired", "InvalidToken", "InvalidTokenId", "InvalidAccessKeyId"}

var errKeysExpired = errors.New("the bucket refuses the temporary keys as expired or invalid")

// renewingTransport has temporary keys renewed when the bucket calls them expired, whatever this machine's clocks say.
// The library would send them again.
type renewingTransport struct {
	http.RoundTripper
	keys *credentials.Credentials

	mu sync.Mutex
	// refused is the token that was last given up, at refusedAt.
	refused   string
	refusedAt time.Time
}

// RoundTrip fails in a way that is tried again, unless the keys that are refused are those of a renewal just now.
func (t *renewingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	token := request.Header.Get("X-Amz-Security-Token")
	if err != nil || token == "" || !saysExpired(request, response) || !t.giveUp(token) {
		return response, err
	}
	response.Body.Close()
	return nil, errKeysExpired
}

// giveUp reports whether other keys may have come since a token. It asks for those once for all the requests that had it,
// and then rests, so that a source which gives only bad keys is not asked at each request.
func (t *renewingTransport) giveUp(token string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.refusedAt) > stallTime/6 {
		t.refused, t.refusedAt = token, time.Now()
		t.keys.Expire()
	}
	return token == t.refused
}

// saysExpired leaves the body to be read again. The answer to a HEAD has none, and Amazon's then has only its status.
func saysExpired(request *http.Request, response *http.Response) bool {
	if response.StatusCode != http.StatusBadRequest && response.StatusCode != http.StatusForbidden {
		return false
	}
	if request.Method == http.MethodHead {
		code := response.Header.Get("X-Minio-Error-Code")
		isBare := code == "" && response.Header.Get("X-Amz-Bucket-Region") == ""
		return slices.Contains(expiredCodes, code) || isBare && response.StatusCode == http.StatusBadRequest
	}
	head, _ := io.ReadAll(io.LimitReader(response.Body, errorBytes)) // the library meets the same failure
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(head), response.Body), response.Body}
	var answer minio.ErrorResponse
	return xml.Unmarshal(head, &answer) == nil && slices.Contains(expiredCodes, strings.TrimSpace(answer.Code))
}
