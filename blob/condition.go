package blob

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"

	"github.com/minio/minio-go/v7"
)

// ErrCold says that a bucket has an object, and gives it only once it has been restored. That says nothing of its contents.
var ErrCold = errors.New("the object is in a cold storage class, so it must be restored in the bucket before it can be read")

// fullCodes are MinIO's and Ceph's for a full disk or a quota.
var fullCodes = []string{"XMinioStorageFull", "XMinioAdminBucketQuotaExceeded", "QuotaExceeded", "InsufficientCapacity"}

// conditionOf returns the error for an answer which says that a bucket is full or an object cold, and nil for any other.
// Servers give those all kinds of status, and no further try would help.
func conditionOf(err error) error {
	answer := minio.ToErrorResponse(err)
	switch {
	case answer.Code == "InvalidObjectState":
		return ErrCold
	case answer.StatusCode == http.StatusInsufficientStorage, slices.Contains(fullCodes, answer.Code),
		answer.Code == minio.InternalError && strings.Contains(answer.Message, syscall.ENOSPC.Error()): // MinIO's, if a part fills its disk
		return fmt.Errorf("%w: the bucket says: %v", syscall.ENOSPC, err)
	}
	return nil
}

// isFull reports whether a folder or a bucket has refused a write for want of room.
func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
