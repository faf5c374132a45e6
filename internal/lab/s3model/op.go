// Package s3model says what an S3 front end over Ledgerline's namespace must answer, and checks recorded histories
// against that. The contract, with the reason for each choice, is journal/s3-model.md.

// The model is a sorted map with locks. Apply runs one call on it. A Generator makes calls, Run sends them to a
// Driver from several clients, and Check looks for an order of their steps that explains every answer.
package s3model

import "fmt"

// Kind is what a call asks for.
type Kind string

// The calls of S3, and then those of the mount.
const (
	CreateBucket  Kind = "CreateBucket" // Lock
	DeleteBucket  Kind = "DeleteBucket"
	ListBuckets   Kind = "ListBuckets"
	GetLockConfig Kind = "GetLockConfig"
	PutLockConfig Kind = "PutLockConfig" // Mode, Days
	Put           Kind = "Put"           // Body, its sums, Meta, Tags, the conditions, the locks
	Get           Kind = "Get"           // Version, Range, the conditions
	Head          Kind = "Head"          // as Get
	Copy          Kind = "Copy"          // From, Replace, and as Put without Body
	Delete        Kind = "Delete"        // Version, IfMatch, Bypass
	DeleteBatch   Kind = "DeleteBatch"   // Batch, Bypass
	ListV1        Kind = "ListV1"        // Prefix, Delimiter, After, Max
	ListV2        Kind = "ListV2"        // as ListV1
	CreateUpload  Kind = "CreateUpload"  // Meta, Tags, the locks
	PutPart       Kind = "PutPart"       // Upload, Number, Body, its sums
	ListParts     Kind = "ListParts"     // Upload
	Complete      Kind = "Complete"      // Upload, Parts, the conditions
	Abort         Kind = "Abort"         // Upload
	GetTags       Kind = "GetTags"       // Version
	PutTags       Kind = "PutTags"       // Version, Tags; with none it is DeleteObjectTagging
	GetRetention  Kind = "GetRetention"  // Version
	PutRetention  Kind = "PutRetention"  // Version, Mode, Until, Bypass
	GetHold       Kind = "GetHold"       // Version
	PutHold       Kind = "PutHold"       // Version, Hold

	MountRead   Kind = "MountRead"  // open, read all, close
	MountWrite  Kind = "MountWrite" // open with O_CREAT and without O_TRUNC, write Body at 0, close
	MountUnlink Kind = "MountUnlink"
	MountRename Kind = "MountRename" // of the file From.Key, in the same bucket
	MountMkdir  Kind = "MountMkdir"
	MountRmdir  Kind = "MountRmdir"
)

// User is who calls.
type User string

// Alice and Bob are ordinary users. The Stranger's access key is nobody's.
const (
	Alice    User = "alice"
	Bob      User = "bob"
	Operator User = "operator"
	Stranger User = "stranger"
)

// Mode is a retention's mode. A higher one is stricter.
type Mode int

// The modes.
const (
	NoRetention Mode = iota
	Governance
	Compliance
)

// Time is a wall time in milliseconds since 1970, or a length of time.
type Time int64

// Lengths of time.
const (
	Second  Time = 1000
	Day          = 86400 * Second
	forever Time = 1 << 60
)

// Span is a time of which only the bounds are known. Both belong to it.
type Span struct{ Min, Max Time }

// At is the span of a time that is known exactly.
func At(t Time) Span { return Span{t, t} }

func (s Span) String() string { return fmt.Sprint(s.Min, "..", s.Max) }

func (s Span) plus(t Time) Span { return Span{s.Min + t, s.Max + t} }

// Ref names an object.
type Ref struct{ Bucket, Key, Version string }

// Part names one part of an upload.
type Part struct {
	Number int
	ETag   string
}

// Op is one call. The comment on each Kind says which fields it reads besides User, Bucket and Key.
// ETags have no quotes, and sums are in hex.
type Op struct {
	Kind Kind
	User User
	Ref

	Body        string
	MD5, SHA256 string // what the caller claims of Body, if anything
	Meta        string // the value of one header of user metadata
	Tags        string // as in x-amz-tagging, sorted by key
	Range       string // what follows "bytes="

	IfMatch, IfNoneMatch string // an ETag or "*"

	Mode   Mode
	Until  Time
	Hold   bool
	Bypass bool
	Lock   bool
	Days   int

	From        Ref
	FromIfMatch string
	Replace     bool  // take Meta and Tags from the call, and not from the source
	Batch       []Ref // Bucket is not read, and no key comes twice

	Prefix, Delimiter string
	After             string // the marker, start-after, or the name that a continuation token stands for
	Max               int

	Upload string
	Number int
	Parts  []Part
}

// Entry is an object or a common prefix in a listing, or a bucket. Only an object has an ETag.
type Entry struct {
	Name, ETag string
	Size       int
}

// Answer is what a call returns. A refusal has only Code, and whatever a call does not return is zero.
type Answer struct {
	Code Code
	Why  string // the model's reason for a refusal, which is never compared

	ETag            string // Put, Copy, PutPart, Complete, Get, Head
	Version, Upload string // opaque: only their equality matters
	Body            string // Get, MountRead
	Offset, Size    int    // Get, Head: where the range begins, and the size of the whole object
	Meta, SHA256    string // Get, Head
	Tags            string // GetTags
	Mode            Mode   // GetRetention, GetLockConfig
	Until           Span   // GetRetention; a driver gives At(the date)
	Days            int    // GetLockConfig
	Hold            bool   // GetHold

	Entries   []Entry // objects and common prefixes merged by name, each kind in the order received
	Truncated bool
	Parts     []Part
	Codes     []Code // one for each member of Batch
}

// Code is S3's error code, or the name of the mount's errno.
type Code string

// The codes.
const (
	OK Code = ""
	// Unknown stands for no answer, any 5xx but NotImplemented, and the mount's EIO.
	Unknown Code = "Unknown"

	AccessDenied            Code = "AccessDenied"
	BadDigest               Code = "BadDigest"
	BucketAlreadyExists     Code = "BucketAlreadyExists"
	BucketAlreadyOwnedByYou Code = "BucketAlreadyOwnedByYou"
	BucketNotEmpty          Code = "BucketNotEmpty"
	EntityTooSmall          Code = "EntityTooSmall"
	InvalidAccessKeyID      Code = "InvalidAccessKeyId"
	InvalidArgument         Code = "InvalidArgument"
	InvalidBucketName       Code = "InvalidBucketName"
	InvalidBucketState      Code = "InvalidBucketState"
	InvalidDigest           Code = "InvalidDigest"
	InvalidPart             Code = "InvalidPart"
	InvalidPartOrder        Code = "InvalidPartOrder"
	InvalidRange            Code = "InvalidRange"
	InvalidRequest          Code = "InvalidRequest"
	InvalidRetentionPeriod  Code = "InvalidRetentionPeriod"
	InvalidTag              Code = "InvalidTag"
	KeyTooLong              Code = "KeyTooLongError"
	MalformedXML            Code = "MalformedXML"
	NoLockConfig            Code = "ObjectLockConfigurationNotFoundError"
	NoSuchBucket            Code = "NoSuchBucket"
	NoSuchKey               Code = "NoSuchKey"
	NoSuchRetention         Code = "NoSuchObjectLockConfiguration"
	NoSuchUpload            Code = "NoSuchUpload"
	NoSuchVersion           Code = "NoSuchVersion"
	NotImplemented          Code = "NotImplemented"
	NotModified             Code = "NotModified"
	PreconditionFailed      Code = "PreconditionFailed"

	EACCES    Code = "EACCES"
	EEXIST    Code = "EEXIST"
	EISDIR    Code = "EISDIR"
	ENOENT    Code = "ENOENT"
	ENOTDIR   Code = "ENOTDIR"
	ENOTEMPTY Code = "ENOTEMPTY"
	EPERM     Code = "EPERM"
)

// OfHead is all that a HEAD can tell of a code, since its reply has a status and no body.
// A driver gives the code here that has the status which it got.
func (c Code) OfHead() Code {
	switch c {
	case NoSuchBucket, NoSuchVersion:
		return NoSuchKey
	case InvalidAccessKeyID:
		return AccessDenied
	case KeyTooLong, InvalidBucketName:
		return InvalidArgument
	}
	return c
}

func (k Kind) isListing() bool { return k == ListV1 || k == ListV2 }

func (k Kind) isMount() bool {
	switch k {
	case MountRead, MountWrite, MountUnlink, MountRename, MountMkdir, MountRmdir:
		return true
	}
	return false
}

func (k Kind) isRead() bool {
	switch k {
	case ListBuckets, GetLockConfig, Get, Head, ListV1, ListV2, ListParts, GetTags, GetRetention, GetHold, MountRead:
		return true
	}
	return false
}

// namesAKey says whether the call reads Key.
func (k Kind) namesAKey() bool {
	switch k {
	case CreateBucket, DeleteBucket, ListBuckets, GetLockConfig, PutLockConfig, DeleteBatch, ListV1, ListV2:
		return false
	}
	return true
}

// builds says whether the call makes or prunes directories above its key, and so has them in disorder while it runs.
func (k Kind) builds() bool { return k == Put || k == Copy || k == Complete || k == Delete }

func (r Ref) path() string { return r.Bucket + "/" + r.Key }

// deletes is a batch as the independent calls that it is.
func (op Op) deletes() []Op {
	var ops []Op
	for _, r := range op.Batch {
		r.Bucket = op.Bucket
		ops = append(ops, Op{Kind: Delete, User: op.User, Ref: r, Bypass: op.Bypass})
	}
	return ops
}
