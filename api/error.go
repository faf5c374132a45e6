package api

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/protoadapt"
	"google.golang.org/protobuf/types/known/durationpb"

	"ledgerline/meta"
)

const errorDomain = "ledgerline"

// grpcCodes holds the nearest gRPC code, where that is not FailedPrecondition.
var grpcCodes = map[meta.Code]codes.Code{
	meta.NotFound:        codes.NotFound,
	meta.NoAttribute:     codes.NotFound,
	meta.Exists:          codes.AlreadyExists,
	meta.AccessDenied:    codes.PermissionDenied,
	meta.NotPermitted:    codes.PermissionDenied,
	meta.Invalid:         codes.InvalidArgument,
	meta.NameTooLong:     codes.InvalidArgument,
	meta.NoSpace:         codes.ResourceExhausted,
	meta.AuditFull:       codes.ResourceExhausted,
	meta.Overloaded:      codes.ResourceExhausted,
	meta.VersionMismatch: codes.Aborted,
	meta.Conflict:        codes.Aborted,
	meta.CursorExpired:   codes.OutOfRange,
	meta.NoMajority:      codes.Unavailable,
	// Not Unavailable, which gRPC libraries take as leave to send the call again.
	meta.OutcomeUnknown: codes.Unknown,
}

// StatusError turns an error that wraps a meta.Code into a gRPC status that
// names it. Any other error counts as meta.Invalid.
func StatusError(err error) error {
	code := meta.Invalid
	if !errors.As(err, &code) {
		err = fmt.Errorf("%w: %v", code, err)
	}
	nearest, ok := grpcCodes[code]
	if !ok {
		nearest = codes.FailedPrecondition
	}
	plain := status.New(nearest, err.Error())
	details := []protoadapt.MessageV1{&errdetails.ErrorInfo{Domain: errorDomain, Reason: code.String()}}
	if refusal := new(meta.Refusal); errors.As(err, refusal) {
		details = append(details, &errdetails.RetryInfo{RetryDelay: durationpb.New(refusal.Wait)})
	}
	detailed, err := plain.WithDetails(details...)
	if err != nil {
		return plain.Err()
	}
	return detailed.Err()
}

// CodeError undoes StatusError. It returns nil if err names no meta.Code, as
// when it comes from the connection and not from a gateway.
func CodeError(err error) error {
	s := status.Convert(err)
	for _, detail := range s.Details() {
		info, _ := detail.(*errdetails.ErrorInfo)
		for code := meta.OK + 1; code <= meta.LastCode; code++ {
			if info.GetDomain() == errorDomain && info.GetReason() == code.String() {
				return fmt.Errorf("%w%s", code, strings.TrimPrefix(s.Message(), code.String()))
			}
		}
	}
	return nil
}
