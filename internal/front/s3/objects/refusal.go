package objects

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3err"

	"ledgerline/meta"
)

// BadRequest is a refusal with the status 400.
func BadRequest(code, why string) error { return refusal(http.StatusBadRequest, code, why) }

// Denied is AccessDenied, with a reason.
func Denied(why string) error { return refusal(http.StatusForbidden, "AccessDenied", why) }

// NotImplemented refuses what S3 has and Ledgerline lacks.
func NotImplemented(what string) error {
	return refusal(http.StatusNotImplemented, "NotImplemented", "Ledgerline does not support "+what+".")
}

func refusal(status int, code, why string) s3err.APIError {
	return s3err.APIError{HTTPStatusCode: status, Code: code, Description: why}
}

func badState(why string) error { return refusal(http.StatusConflict, "InvalidBucketState", why) }

var (
	errNoSuchBucket  = s3err.GetAPIError(s3err.ErrNoSuchBucket)
	errNoSuchKey     = s3err.GetAPIError(s3err.ErrNoSuchKey)
	errNoSuchVersion = s3err.GetAPIError(s3err.ErrNoSuchVersion)
	errNoSuchUpload  = s3err.GetAPIError(s3err.ErrNoSuchUpload)
	errKeyTooLong    = s3err.GetAPIError(s3err.ErrKeyTooLong)
	errKeyTooDeep    = BadRequest("KeyTooLongError", "A key is a path of at most 255 names.")
	errNotEmpty      = s3err.GetAPIError(s3err.ErrBucketNotEmpty)
	errCondition     = s3err.GetAPIError(s3err.ErrPreconditionFailed)
	errBusy          = s3err.GetAPIError(s3err.ErrSlowDown)
	errNoLocks       = BadRequest("InvalidRequest", "The bucket was made without Object Lock, or the key is a directory's.")
	errPastDate      = BadRequest("InvalidArgument", "The retention's date is past.")
	errOlderRules    = refusal(http.StatusServiceUnavailable, "ServiceUnavailable", "S3 needs rules 9. An administrator must run `ledgerline switch-rules 9`.")
	errClash         = badState("A key is a path, so a and a/b cannot both be objects.")
)

// is reports whether the cell has answered with one of some codes, so that the request surely had no effect.
func is(err error, codes ...meta.Code) bool {
	return !errors.Is(err, meta.OutcomeUnknown) && slices.ContainsFunc(codes, func(code meta.Code) bool { return errors.Is(err, code) })
}

// leadsNowhere is about a path, on whose way may be a file or a symlink.
func leadsNowhere(err error) bool { return is(err, meta.NotFound, meta.NotDirectory, meta.Loop) }

// Explain gives any error in S3's terms. Only a status of 500 or 503 leaves open whether the request took effect.
func Explain(err error) s3err.S3Error {
	known, isKnown := errors.AsType[s3err.S3Error](err)
	switch {
	case isKnown:
		return known
	case is(err, meta.Retained):
		return refusal(http.StatusForbidden, "AccessDenied", "Access Denied because object protected by object lock.")
	case is(err, meta.AccessDenied, meta.NotPermitted):
		return s3err.GetAPIError(s3err.ErrAccessDenied)
	case is(err, meta.NameTooLong):
		return errKeyTooLong
	case is(err, meta.NoSpace):
		return refusal(http.StatusForbidden, "QuotaExceeded", "A quota is used up, or the cell has no room.")
	case is(err, meta.AuditFull):
		return refusal(http.StatusServiceUnavailable, "ServiceUnavailable", "The audit log is full until its archiver has caught up.")
	case is(err, meta.Overloaded, meta.SessionEnded):
		return errBusy
	case is(err, meta.NoMajority) && strings.Contains(err.Error(), "remote error: tls: bad certificate"): // package tls gives that alert no type
		return refusal(http.StatusForbidden, "AccessDenied", "The cell refuses this key's certificate, which has been revoked or has expired.")
	case errors.Is(err, meta.OutcomeUnknown), errors.Is(err, meta.NoMajority):
		return refusal(http.StatusServiceUnavailable, "ServiceUnavailable", "The cell did not answer. Try again.")
	}
	return s3err.GetAPIError(s3err.ErrInternalError)
}
