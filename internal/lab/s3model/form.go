package s3model

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"net/url"
	"regexp"
	"strings"
	"unicode/utf8"
)

const (
	maxKey         = 1024
	maxName        = 255
	maxTags        = 10
	maxTagKey      = 128
	maxTagValue    = 256
	maxBatch       = 1000
	maxPage        = 1000
	maxPartNumber  = 10000
	longestDays    = 366 // the cell's longest term, unless an operator has changed it
	reservedPrefix = ".ledgerline-"
)

var bucketName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

// malformed gives the refusals that need no state.
func malformed(op Op) Answer {
	writes := op.Kind == Put || op.Kind == Copy || op.Kind == Complete
	switch {
	case op.Kind == CreateBucket && (!bucketName.MatchString(op.Bucket) || strings.Contains(op.Bucket, "..")):
		return no(InvalidBucketName, "S3 allows no such bucket")
	case len(op.Key) > maxKey:
		return no(KeyTooLong, "the key is too long")
	case op.Kind.namesAKey() && !isPath(op.Key), op.Kind == Copy && !isPath(op.From.Key):
		return no(InvalidArgument, "no tree can hold the key")
	case isDir(op.Key) && (op.Body != "" || op.Kind == CreateUpload):
		return no(InvalidArgument, "a directory has no contents")
	case op.MD5 != "" && len(op.MD5) != 2*md5.Size:
		return no(InvalidDigest, "Content-MD5 is no MD5")
	case !validTags(op.Tags):
		return no(InvalidTag, "the tags are past a limit, or repeat a key")
	case writes && op.IfNoneMatch != "" && op.IfNoneMatch != "*":
		return no(NotImplemented, "a write's If-None-Match can only be a star")
	case op.Kind == PutLockConfig && op.Mode == NoRetention && op.Days != 0:
		return no(MalformedXML, "a default has no mode")
	case op.Kind == PutLockConfig && op.Mode != NoRetention && (op.Days < 1 || op.Days > longestDays):
		return no(InvalidRetentionPeriod, "the default's period is out of range")
	case op.Kind == PutRetention && (op.Mode == NoRetention) != (op.Until == 0):
		return no(MalformedXML, "a retention lacks its mode or its date")
	case op.Kind != PutLockConfig && (op.Mode == NoRetention) != (op.Until == 0):
		return no(InvalidArgument, "one of the two retention headers is missing")
	case op.Kind == DeleteBatch && (len(op.Batch) == 0 || len(op.Batch) > maxBatch):
		return no(MalformedXML, "the batch is empty or too long")
	case op.Max < 0:
		return no(InvalidArgument, "max-keys is negative")
	case op.Kind == PutPart && (op.Number < 1 || op.Number > maxPartNumber):
		return no(InvalidArgument, "the part's number is out of range")
	case op.Kind == Complete && len(op.Parts) == 0:
		return no(MalformedXML, "the list of parts is empty")
	}
	for i := 1; i < len(op.Parts); i++ {
		if op.Parts[i].Number <= op.Parts[i-1].Number {
			return no(InvalidPartOrder, "the parts do not ascend")
		}
	}
	return Answer{}
}

func isPath(key string) bool {
	for name := range strings.SplitSeq(strings.TrimSuffix(key, "/"), "/") {
		if name == "" || name == "." || name == ".." || len(name) > maxName || strings.HasPrefix(name, reservedPrefix) {
			return false
		}
	}
	return utf8.ValidString(key) && !strings.Contains(key, "\x00")
}

func validTags(tags string) bool {
	set, err := url.ParseQuery(tags)
	for key, values := range set {
		if key == "" || len(values) > 1 || utf8.RuneCountInString(key) > maxTagKey || utf8.RuneCountInString(values[0]) > maxTagValue {
			return false
		}
	}
	return err == nil && len(set) <= maxTags
}

// damaged refuses a body that is not the one which the caller summed.
func damaged(op Op) Answer {
	switch {
	case op.MD5 != "" && op.MD5 != md5Of(op.Body):
		return no(BadDigest, "the MD5 differs")
	case op.SHA256 != "" && op.SHA256 != sha256Of(op.Body):
		return no(BadDigest, "the checksum differs")
	}
	return Answer{}
}

func md5Of(body string) string {
	sum := md5.Sum([]byte(body))
	return hex.EncodeToString(sum[:])
}

func sha256Of(body string) string {
	sum := sha256.Sum256([]byte(body))
	return hex.EncodeToString(sum[:])
}
