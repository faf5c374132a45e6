package blob

import (
	"errors"
	"fmt"
	"net/http"
	"syscall"

	"github.com/minio/minio-go/v7"
)

// ErrCold says that a bucket has an object, and gives it only once it has been restored. That says nothing of its contents.
var ErrCold = errors.New("the object is in a cold storage class, so it must be restored in the bucket before it can be read")

// conditionOf returns the error for an answer which says that a bucket is full or an object cold, and nil for any other.
// Servers give those all kinds of status, and no further try would help.
func conditionOf(err error) error {
	answer := minio.ToErrorResponse(err)
	switch answer.Code {
	case "InvalidObjectState":
		return ErrCold
	case "XMinioStorageFull", "XMinioAdminBucketQuotaExceeded", "QuotaExceeded", "InsufficientCapacity", "InsufficientStorage":
	default:
		if answer.StatusCode != http.StatusInsufficientStorage {
			return nil
		}
	}
	return fmt.Errorf("%w: the bucket says: %v", syscall.ENOSPC, err)
}

// isFull reports whether a folder or a bucket has refused a write for want of room.
func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
