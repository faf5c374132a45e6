package blob

import (
	"context"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// maxTries ends an operation whose tries all fail at once, as at a mistyped address, after about six seconds.
const maxTries = 10

// persist repeats an operation on a bucket after faults that may pass. Every request goes through
// it, and the library's own retries are off, so that one limit covers all tries.
func persist(ctx context.Context, try func(context.Context) error) error {
	return newWatchdog().persist(ctx, try)
}

// persistFor is persist for an operation with a result.
func persistFor[T any](ctx context.Context, try func(context.Context) (T, error)) (result T, err error) {
	err = persist(ctx, func(ctx context.Context) (err error) {
		result, err = try(ctx)
		return err
	})
	return result, err
}

func (w *watchdog) persist(ctx context.Context, try func(context.Context) error) error {
	return w.repeat(ctx, func() error { return w.watch(ctx, try) })
}

func (w *watchdog) repeat(ctx context.Context, watched func() error) error {
	for {
		err := watched()
		condition := conditionOf(err)
		if condition != nil {
			return condition
		}
		tries, left := w.spent()
		pause := min(w.limit/1000<<tries, w.limit/30)
		pause -= rand.N(pause / 4)
		if err == nil || isRefusal(err) || tries >= maxTries || left <= pause {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
}

// isRefusal reports whether an error is the bucket's considered answer, which another try would get too.
func isRefusal(err error) bool {
	answer := minio.ToErrorResponse(err)
	switch answer.Code {
	case conditionalConflict, "OperationAborted", // a try has met an earlier one
		"RequestTimeout", "IncompleteBody", "BadDigest", // it was damaged on its way
		"SlowDown", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled",
		expiredToken,                                            // renewingTransport has had the keys renewed
		minio.AuthorizationHeaderMalformed, minio.InvalidRegion: // the library learns the region
		return false
	case minio.AccessDenied: // it has no status if it is about one object of several
		return true
	}
	switch answer.StatusCode {
	case http.StatusRequestTimeout, http.StatusTooManyRequests, statusClientClosed:
		return false
	case http.StatusNotImplemented:
		return true
	}
	isMisaddressed := errors.Is(err, http.ErrSchemeMismatch) || errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, new(xml.UnmarshalError))
	return isMisaddressed || errors.Is(err, errKeysSilent) || answer.StatusCode >= http.StatusMultipleChoices && answer.StatusCode < http.StatusInternalServerError
}

const (
	conditionalConflict = "ConditionalRequestConflict"
	// statusClientClosed is what some proxies say of a connection that broke.
	statusClientClosed = 499
)

// tidy gives a moment to removing what a collection would remove otherwise, even if the caller has given up.
func tidy(ctx context.Context, remove func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stallTime/10)
	defer cancel()
	_ = remove(ctx)
}
