package objects

import (
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/versity/versitygw/s3api/utils"
)

const (
	// MaxParts is S3's highest number of a part.
	MaxParts = 10000
	// maxNoteBytes keeps the parts' sizes, and their checksums, within a record.
	maxNoteBytes = 20 << 10
)

// Span is where a part lies in the object that it was made into. It has a checksum if there was room to record that.
type Span struct {
	Offset, Size int64
	Checksum     Checksum
}

func joinedSums(parts []*Part) (joined []byte) {
	for _, part := range parts {
		sum, _ := base64.StdEncoding.DecodeString(part.Checksum.Value)
		joined = append(joined, sum...)
	}
	return joined
}

// noteParts keeps their sizes as in 3x8388608_1x100, and perhaps their checksums one after the other.
func (s *Sums) noteParts(parts []*Part, withSums bool) {
	var runs []string
	for start, end := 0, 1; end <= len(parts); end++ {
		if end == len(parts) || parts[end].Content.Size != parts[start].Content.Size {
			runs = append(runs, fmt.Sprintf("%dx%d", end-start, parts[start].Content.Size))
			start = end
		}
	}
	s.partSizes = strings.Join(runs, "_")
	if len(s.partSizes) > maxNoteBytes {
		s.partSizes = "uneven"
	}
	sums := base64.RawURLEncoding.EncodeToString(joinedSums(parts))
	if withSums && len(sums) <= maxNoteBytes {
		s.partSums = sums
	}
}

// Spans are the parts in which the object came, or nil if it came whole.
func (o *Object) Spans() (spans []Span, err error) {
	if o.partSizes == "" {
		return nil, nil
	}
	var offset int64
	for run := range strings.SplitSeq(o.partSizes, "_") {
		var count, size int64
		_, err = fmt.Sscanf(run, "%dx%d", &count, &size)
		for ; err == nil && count > 0 && size >= 0 && size <= o.Size() && len(spans) < MaxParts; count-- {
			spans = append(spans, Span{Offset: offset, Size: size})
			offset += size
		}
	}
	if offset != o.Size() || spans == nil {
		return nil, NotImplemented("reading this object by its parts, whose sizes were not recorded")
	}
	sums, _ := base64.RawURLEncoding.DecodeString(o.partSums)
	each := len(sums) / len(spans)
	for i := range spans {
		spans[i].Checksum = Checksum{o.Checksum.Algorithm, utils.Base64SumString(sums[i*each:][:each])}
	}
	return spans, nil
}
