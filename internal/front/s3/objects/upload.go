package objects

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/blob"
	"ledgerline/client/archive"
	"ledgerline/internal/core/access"
	"ledgerline/meta"
)

// An upload is a hidden directory at the top of its bucket, which lasts while it has its record. Each of its parts is a blob.Part,
// whose anchor and note are there. The note is named by the part's number, and then by its anchor if a hold keeps an earlier one in place.
const (
	uploadPrefix = archive.UploadPrefix
	uploadXattr  = "user.s3.upload"
	anchorPrefix = "anchor-"
	partPrefix   = "part-"
)

// uploadForm is the time of its beginning and a random part, so that IDs sort by age.
var uploadForm = regexp.MustCompile(`^[0-9a-f]{32}$`)

// Upload is an object that arrives in parts.
type Upload struct {
	ID string
	// Write has no conditions, which come with Complete.
	Write
	// Algorithm and ChecksumType are those of the object's checksum, if it is to have one.
	Algorithm, ChecksumType string
	Began                   time.Time
	Owner                   uint32

	bucket *Bucket
	place  place
	inode  uint64
}

// place is a directory that has a bucket's uploads, each under a prefix and its ID.
type place struct {
	dir    uint64
	prefix string
}

func (b *Bucket) home() place { return place{b.dir.Inode, uploadPrefix} }

// places are in the order in which an upload can move, so a search in that order misses none.
func (b *Bucket) places() []place { return []place{b.home(), b.aside()} }

// Part is one that an upload has.
type Part struct {
	Number   int       `json:"-"`
	Modified time.Time `json:"-"`
	ETag     string
	Checksum Checksum
	blob.Part
	// named is the version of its note. Of those with one number, the last to be named counts.
	named uint64
}

func (u *Upload) encode() string {
	fields := url.Values{
		"key": {u.Key}, "algorithm": {u.Algorithm}, "type": {u.ChecksumType}, "hold": {strconv.FormatBool(u.Lock.Hold)},
		"mode": {strconv.Itoa(int(u.Lock.Mode))}, "until": {u.Lock.Until.Format(time.RFC3339Nano)},
	}
	u.addTo(fields)
	return fields.Encode()
}

// uploadIn returns nil for a directory that is none, or one that has ended.
func (b *Bucket) uploadIn(ctx context.Context, at place, id string, dir *meta.Attr) (*Upload, error) {
	if dir == nil || dir.Type != meta.TypeDirectory || at != b.home() && dir.UID != b.dir.UID { // anybody can make a name at the top
		return nil, nil
	}
	text, err := b.xattrOf(ctx, dir, at.prefix+id, uploadXattr)
	if err != nil && !is(err, meta.NotFound) {
		return nil, err
	}
	fields, _ := url.ParseQuery(text)
	if CheckPath(fields.Get("key")) != nil {
		return nil, nil
	}
	u := &Upload{ID: id, Algorithm: fields.Get("algorithm"), ChecksumType: fields.Get("type"), Began: time.Unix(0, dir.Atime).UTC(), Owner: dir.UID, bucket: b, place: at, inode: dir.Inode}
	u.Key, u.Description, u.Lock.Hold = fields.Get("key"), descriptionOf(fields), fields.Get("hold") == "true"
	mode, _ := strconv.Atoi(fields.Get("mode"))
	u.Lock.Mode = meta.RetainMode(mode)
	u.Lock.Until, _ = time.Parse(time.RFC3339Nano, fields.Get("until"))
	return u, nil
}

// BeginUpload returns the ID of a new one.
func (b *Bucket) BeginUpload(ctx context.Context, u Upload) (string, error) {
	if len(u.Key) > maxKeyBytes { // once its path had gone, nobody could abort it
		return "", errKeyTooLong
	}
	err := b.CheckLock(u.Key, u.Lock)
	if err != nil {
		return "", err
	}
	id := fmt.Sprintf("%016x%s", time.Now().UnixNano(), randomHex(8))
	err = b.within(ctx, "", func() error {
		_, err := b.writeInOrder(ctx,
			&meta.Request{Op: meta.OpMkdir, At: b.dir.Inode, Path: uploadPrefix + id, Mode: b.directoryMode(), As: b.maker()},
			&meta.Request{Op: meta.OpSetXattr, At: b.dir.Inode, Path: uploadPrefix + id, Name: uploadXattr, Value: u.encode()})
		return err
	})
	return id, err
}

// FindUpload returns one of the user's.
func (b *Bucket) FindUpload(ctx context.Context, key, id string) (*Upload, error) {
	if !uploadForm.MatchString(id) {
		return nil, errNoSuchUpload
	}
	for _, at := range b.places() {
		dir, err := b.entryAt(ctx, at.dir, at.prefix+id)
		if err != nil {
			return nil, err
		}
		u, err := b.uploadIn(ctx, at, id, dir)
		if err == nil && u != nil && at != b.home() {
			err = b.checkStillThere(ctx, b.dir.Inode)
		}
		switch {
		case err != nil:
			return nil, err
		case u == nil || u.Key != key:
		case !access.Owns(b.client.User(), dir):
			return nil, Denied("The upload is another user's.")
		default:
			return u, nil
		}
	}
	return nil, b.whyGone(ctx, errNoSuchUpload)
}

func (b *Bucket) eachUploadIn(ctx context.Context, at place, visit func(at place, id string, dir *meta.Attr) error) error {
	offer := func(name string, dir *meta.Attr) (bool, error) {
		id, isUpload := strings.CutPrefix(name, at.prefix)
		if !isUpload {
			return false, nil
		}
		return true, visit(at, id, dir)
	}
	if at.dir != meta.Root {
		return b.eachEntry(ctx, at.dir, at.prefix, atOnce, offer)
	}
	for e, err := range b.client.ListRootOf(ctx, meta.CellOf(b.dir.Inode), at.prefix) { // the whole root would need every cell
		goesOn := false
		if err == nil {
			goesOn, err = offer(e.Name, &e.Attr)
		}
		if err != nil || !goesOn {
			return err
		}
	}
	return nil
}

// UploadPage is a page of uploads, by key and then by age.
type UploadPage struct {
	Uploads         []*Upload
	Prefixes        []string
	LastKey, LastID string
	Truncated       bool
}

// ListUploads returns a page of the bucket's. With afterID it also has the later uploads of the key After.
func (b *Bucket) ListUploads(ctx context.Context, q Query, afterID string) (*UploadPage, error) {
	var all []*Upload
	gather := func(at place, id string, dir *meta.Attr) error {
		u, err := b.uploadIn(ctx, at, id, dir)
		if u != nil && strings.HasPrefix(u.Key, q.Prefix) {
			all = append(all, u)
		}
		// One that is only beginning has no record yet either, but nor has it entries.
		if err == nil && u == nil && (dir.Size > 0 && at == b.home() || time.Since(time.Unix(0, dir.Ctime)) > deadAfter) {
			b.clearUpload(ctx, at.dir, at.prefix+id, dir.Inode) // a crash or a hold has kept it; a user who only reads leaves it to the next
		}
		return err
	}
	for _, at := range b.places() {
		err := b.eachUploadIn(ctx, at, gather)
		if err != nil && (at == b.home() || !is(err, meta.AccessDenied)) { // an operator may have closed the top to listings
			return nil, b.whyGone(ctx, err)
		}
	}
	err := b.checkStillThere(ctx, b.dir.Inode) // or else its deletion may have removed some that were yet to be found
	if err != nil {
		return nil, err
	}
	slices.SortFunc(all, func(a, b *Upload) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.ID, b.ID)) })
	all = slices.CompactFunc(all, func(a, b *Upload) bool { return a.ID == b.ID }) // it was set aside meanwhile
	page := new(UploadPage)
	for _, u := range all {
		prefix, isRolled := q.rollUp(u.Key)
		switch {
		case isRolled && (prefix <= q.After || prefix == page.LastKey):
		case u.Key < q.After, u.Key == q.After && (afterID == "" || u.ID <= afterID):
		case len(page.Uploads)+len(page.Prefixes) == q.Limit:
			page.Truncated = true
		case isRolled:
			page.Prefixes, page.LastKey, page.LastID = append(page.Prefixes, prefix), prefix, ""
		default:
			page.Uploads, page.LastKey, page.LastID = append(page.Uploads, u), u.Key, u.ID
		}
	}
	return page, nil
}

// PutPart stores a part, in place of any with that number.
func (u *Upload) PutPart(ctx context.Context, number int, body *Body) (*Part, error) {
	b := u.bucket
	body.Checksum.Algorithm = cmp.Or(body.Checksum.Algorithm, u.Algorithm)
	if u.Algorithm != "" && body.Checksum.Algorithm != u.Algorithm {
		return nil, BadRequest("InvalidRequest", "The upload was begun with the checksum "+u.Algorithm+", and the part has another.")
	}
	err := body.load()
	if err != nil {
		return nil, err
	}
	name := anchorPrefix + randomHex(8)
	anchor, err := b.write(ctx, &meta.Request{Op: meta.OpSymlink, Flags: meta.Abandon, At: u.inode, Path: name, Value: blob.AnchorText, As: b.maker()})
	if err != nil {
		return nil, u.endedOr(ctx, err)
	}
	part, err := u.notePart(ctx, name+".new", anchor.Attr.Inode, body)
	if err != nil {
		b.write(ctx, &meta.Request{Op: meta.OpUnlink, At: u.inode, Path: name}) // or else it goes with the upload
		return nil, u.endedOr(ctx, err)
	}
	part.Number = number
	naming := &meta.Request{Op: meta.OpRename, At: u.inode, Path: name + ".new", ToAt: u.inode, ToPath: fmt.Sprintf("%s%05d", partPrefix, number)}
	_, err = b.write(ctx, naming)
	if is(err, meta.Retained) {
		naming.ToPath += "." + name
		_, err = b.write(ctx, naming)
	}
	if err != nil {
		return nil, u.endedOr(ctx, err)
	}
	return part, nil
}

// notePart saves a part under a name that is not yet its number, so that it replaces none unless the store has it.
func (u *Upload) notePart(ctx context.Context, name string, anchor uint64, body *Body) (*Part, error) {
	b := u.bucket
	content, err := b.storeBody(ctx, blob.ForPart(anchor), body)
	if err != nil {
		return nil, err
	}
	part := &Part{Modified: time.Now().UTC(), ETag: body.sums.ETag, Checksum: body.sums.Checksum, Part: blob.Part{Content: content, Anchor: anchor}}
	text, err := json.Marshal(part)
	if err != nil {
		return nil, err
	}
	_, err = b.store.Save(ctx, content, func() (*meta.Attr, error) {
		note, err := b.write(ctx, &meta.Request{Op: meta.OpSymlink, Flags: meta.Abandon, At: u.inode, Path: name, Value: string(text), As: b.maker()})
		if err != nil {
			return nil, err
		}
		saved := part.File()
		saved.Ctime = note.Attr.Ctime
		return saved, nil
	})
	return part, err
}

// CopyPart is PutPart for a range of an object.
func (u *Upload) CopyPart(ctx context.Context, number int, from Source, offset, length int64) (*Part, error) {
	contents, err := from.Bucket.Contents(ctx, from.Object, offset, length)
	if err != nil {
		return nil, err
	}
	defer contents.Close()
	return u.PutPart(ctx, number, &Body{Reader: contents, Size: length})
}

// endedOr is NoSuchUpload if the upload has ended by now, and otherwise the given error, which may be nil.
func (u *Upload) endedOr(ctx context.Context, otherwise error) error {
	_, err := u.bucket.FindUpload(ctx, u.Key, u.ID)
	return cmp.Or(err, otherwise)
}

// Parts returns all, by number.
func (u *Upload) Parts(ctx context.Context) ([]*Part, error) {
	parts, _, err := u.bucket.readParts(ctx, u.inode)
	return parts, u.endedOr(ctx, err)
}

// readParts also returns all the entries of the upload's directory.
func (u *User) readParts(ctx context.Context, upload uint64) (parts []*Part, entries []meta.Entry, err error) {
	isAnchor := map[uint64]bool{}
	err = u.eachEntry(ctx, upload, "", 0, func(name string, found *meta.Attr) (bool, error) {
		entries = append(entries, meta.Entry{Name: name, Attr: *found})
		isAnchor[found.Inode] = found.Type == meta.TypeSymlink
		digits, isPart := strings.CutPrefix(name, partPrefix)
		digits, _, _ = strings.Cut(digits, ".")
		part := &Part{Modified: time.Unix(0, found.Mtime).UTC(), named: found.Version}
		part.Number, _ = strconv.Atoi(digits)
		// Anchors sort first. Without that test, a made-up symlink could have the front end read any blob whose locator was known.
		if isPart && json.Unmarshal([]byte(found.Text), part) == nil && isAnchor[part.Anchor] {
			parts = append(parts, part)
		}
		return true, nil
	})
	slices.SortFunc(parts, func(a, b *Part) int { return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(b.named, a.named)) })
	return slices.CompactFunc(parts, func(a, b *Part) bool { return a.Number == b.Number }), entries, err
}

// Abort ends the upload.
func (u *Upload) Abort(ctx context.Context) error {
	_, err := u.bucket.write(ctx, &meta.Request{Op: meta.OpRemoveXattr, At: u.inode, Name: uploadXattr})
	if is(err, meta.NoAttribute, meta.NotFound) {
		return u.bucket.whyGone(ctx, errNoSuchUpload)
	}
	if err == nil {
		u.bucket.clearUpload(ctx, u.place.dir, u.place.prefix+u.ID, u.inode) // it has ended, and a listing of uploads sweeps what is left
	}
	return err
}

// clearUpload removes an upload's directory. It leaves the blobs of its parts to a collection, since a backup may name them.
func (u *User) clearUpload(ctx context.Context, parent uint64, name string, inode uint64) error {
	_, entries, err := u.readParts(ctx, inode)
	if err != nil {
		return err
	}
	var running errgroup.Group
	running.SetLimit(atOnce)
	for _, e := range entries {
		running.Go(func() error {
			_, err := u.write(ctx, &meta.Request{Op: meta.OpUnlink, At: inode, Path: e.Name, IfInode: e.Attr.Inode, IfVersion: e.Attr.Version})
			return err
		})
	}
	err = running.Wait()
	if err == nil {
		_, err = u.write(ctx, &meta.Request{Op: meta.OpRmdir, At: parent, Path: name, IfInode: inode})
	}
	return err
}
