package objects

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"net/url"
	"strings"

	"ledgerline/meta"
)

const (
	// recordXattr has all that S3 knows of an object and the tree does not. On a directory it is the mark.
	recordXattr = "user.s3"
	// etagXattr repeats the first line of a record that is too long to come with listings.
	etagXattr = "user.s3.etag"
	// bornXattr has the mode, owner and group with which a write made a directory.
	bornXattr = "user.s3.born"
	// smallXattrBytes is the specification's SmallXattrBytes.
	smallXattrBytes = 256
	// unmarked is the record of a directory whose mark was deleted.
	unmarked = "implicit"

	emptyETag = "d41d8cd98f00b204e9800998ecf8427e"
)

// Description is what a writer says of an object. Headers has its metadata too, by names in lower case.
type Description struct{ Headers, Tags map[string]string }

func (d Description) equal(other Description) bool {
	return maps.Equal(d.Headers, other.Headers) && maps.Equal(d.Tags, other.Tags)
}

// addTo and descriptionOf use a query, which unlike JSON keeps bytes that are not UTF-8.
func (d Description) addTo(fields url.Values) {
	for name, value := range d.Headers {
		fields.Set("h."+name, value)
	}
	for name, value := range d.Tags {
		fields.Set("t."+name, value)
	}
}

func descriptionOf(fields url.Values) Description {
	d := Description{map[string]string{}, map[string]string{}}
	for field, values := range fields {
		kind, name, _ := strings.Cut(field, ".")
		switch kind {
		case "h":
			d.Headers[name] = values[0]
		case "t":
			d.Tags[name] = values[0]
		}
	}
	return d
}

// Checksum is one of S3's, in base 64. That of the parts' checksums ends in their number.
type Checksum struct{ Algorithm, Value string }

// Type is S3's word for how it was made.
func (c Checksum) Type() string {
	if strings.Contains(c.Value, "-") {
		return composite
	}
	return fullObject
}

const (
	composite  = "COMPOSITE"
	fullObject = "FULL_OBJECT"
)

// Sums describe an object's bytes. The ETag has no quotes.
type Sums struct {
	ETag     string
	Checksum Checksum
	// partSizes and partSums are as noteParts gives them, for an object that came in parts.
	partSizes, partSums string
}

// record is stored as a line with the fingerprint and the ETag, and then a query.
type record struct {
	// fingerprint is that of the contents which the sums and headers describe. Other programs change contents, and leave the record.
	fingerprint string
	Sums
	Description
}

func (r record) firstLine() string { return r.fingerprint + " " + r.ETag }

func (r record) encode() string {
	fields := url.Values{}
	r.addTo(fields)
	if r.Checksum.Algorithm != "" {
		fields.Set("sum", r.Checksum.Algorithm+"."+r.Checksum.Value)
	}
	if r.partSizes != "" {
		fields.Set("parts", r.partSizes+"."+r.partSums)
	}
	return r.firstLine() + "\n" + fields.Encode()
}

// parseRecord takes any text, since any writer of the file can set it.
func parseRecord(text string) record {
	_, query, _ := strings.Cut(text, "\n")
	fields, _ := url.ParseQuery(query)
	r := parseFirstLine(text)
	r.Description = descriptionOf(fields)
	r.partSizes, r.partSums, _ = strings.Cut(fields.Get("parts"), ".")
	r.Checksum.Algorithm, r.Checksum.Value, _ = strings.Cut(fields.Get("sum"), ".")
	return r
}

func parseFirstLine(text string) (r record) {
	line, _, _ := strings.Cut(text, "\n")
	r.fingerprint, r.ETag, _ = strings.Cut(line, " ")
	return r
}

// xattrs are in the order in which to set them, so that the ETag finds room among the small ones.
func (r record) xattrs() []meta.Xattr {
	whole := meta.Xattr{Name: recordXattr, Value: r.encode()}
	if len(whole.Name)+len(whole.Value) <= smallXattrBytes {
		return []meta.Xattr{whole}
	}
	return []meta.Xattr{{Name: etagXattr, Value: r.firstLine()}, whole}
}

// sumsFor returns the record's if they still describe a file. Otherwise the ETag's ending tells tools that it is no MD5.
func (r record) sumsFor(file *meta.Attr) Sums {
	switch {
	case r.describes(file):
		return r.Sums
	case sizeOf(file) == 0:
		return Sums{ETag: emptyETag}
	}
	return Sums{ETag: fingerprintOf(file.Size, file.Digest) + "-1"}
}

// describes reports whether a file still has the contents that the record was written for.
func (r record) describes(file *meta.Attr) bool {
	return r.fingerprint == fingerprintOf(uint64(sizeOf(file)), file.Digest)
}

func fingerprintOf(size uint64, digest meta.Digest) string {
	if size == 0 || digest == (meta.Digest{}) { // only zeros, with a digest or without
		digest = sha256.Sum256(binary.BigEndian.AppendUint64(nil, size))
	}
	return hex.EncodeToString(digest[:16])
}

func sizeOf(entry *meta.Attr) int64 {
	if entry.Type == meta.TypeDirectory {
		return 0
	}
	return int64(entry.Size)
}
