package archive

import (
	"cmp"
	"errors"
	"fmt"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/input"
	"ledgerline/meta"
)

// Condition is a way to narrow a query by a text that somebody has typed.
type Condition struct {
	Name, Help string
	Add        func(q *Query, text string) error
}

// Conditions are those of `ledgerline find`.
var Conditions = []Condition{
	{"name", "its name matches a shell `PATTERN`", byName(false)},
	{"iname", "its name matches a `PATTERN` in either case", byName(true)},
	{"type", "it is of one of the `TYPES` f, d, l, p, s, c and b, as in f,l", byType},
	{"size", "its size is more than +`SIZE`, less than -SIZE or exactly SIZE, as in +100KiB", bySize},
	{"user", "it belongs to a `USER`, by number or by this machine's name", byOwner(uidOf, func(a *meta.Attr) uint32 { return a.UID })},
	{"group", "it belongs to a `GROUP`", byOwner(gidOf, func(a *meta.Attr) uint32 { return a.GID })},
	{"modified-after", "it was modified at or after a `TIME`: a date, or so long ago, as in 30d", byTime(false, -1, modified)},
	{"modified-before", "it was modified before a `TIME`", byTime(true, -1, modified)},
	{"changed-after", "its inode changed at or after a `TIME`, as it does on deposit", byTime(false, -1, changed)},
	{"changed-before", "its inode last changed before a `TIME`", byTime(true, -1, changed)},
	{"retention-ends-after", "it has a retention that ends at or after a `TIME`: a date, or so long from now", byTime(false, 1, retainedUntil)},
	{"retention-ends-before", "it has a retention that ends, or ended, before a `TIME`", byTime(true, 1, retainedUntil)},
	{"retention", "the retention in force is of a `MODE`: compliance, governance, any or none", byRetention},
	{"hold", "it is under the legal hold of that `NAME`", byHold},
	{"xattr", "it has an extended attribute, given as `NAME` or NAME=VALUE", byXattr},
}

func (q *Query) demand(test func(name string, a *meta.Attr) bool) { q.Tests = append(q.Tests, test) }

func byName(ignoreCase bool) func(*Query, string) error {
	return func(q *Query, text string) error {
		pattern, err := Glob(text, ignoreCase)
		if err == nil {
			q.demand(func(name string, _ *meta.Attr) bool { return pattern.MatchString(name) })
		}
		return err
	}
}

func byHold(q *Query, name string) error {
	q.holds = append(q.holds, name)
	return nil
}

var typeLetters = map[string]meta.Type{
	"f": meta.TypeFile, "d": meta.TypeDirectory, "l": meta.TypeSymlink, "p": meta.TypeFIFO,
	"s": meta.TypeSocket, "c": meta.TypeCharDevice, "b": meta.TypeBlockDevice,
}

func byType(q *Query, text string) error {
	var types []meta.Type
	for word := range strings.SplitSeq(text, ",") {
		word = strings.TrimSpace(word)
		kind := typeLetters[word]
		for named, name := range TypeNames {
			if name == word {
				kind = named
			}
		}
		if kind == 0 {
			return errors.New("expected f, d, l, p, s, c or b, or several with commas")
		}
		types = append(types, kind)
	}
	q.demand(func(_ string, a *meta.Attr) bool { return slices.Contains(types, a.Type) })
	return nil
}

// bySize compares exact bytes, where GNU find rounds up to the unit. A directory has no size in bytes, and never matches.
func bySize(q *Query, text string) error {
	text = strings.TrimSpace(text)
	text, isMore := strings.CutPrefix(text, "+")
	wanted := 0
	if isMore {
		wanted = 1
	} else if strings.HasPrefix(text, "-") {
		wanted, text = -1, text[1:]
	}
	var size input.Bytes
	err := size.Set(strings.TrimSuffix(text, "c")) // GNU find's unit for bytes
	if err == nil {
		q.demand(func(_ string, a *meta.Attr) bool {
			return a.Type != meta.TypeDirectory && cmp.Compare(a.Size, uint64(size)) == wanted
		})
	}
	return err
}

func uidOf(name string) (string, error) {
	found, err := user.Lookup(name)
	if err != nil {
		return "", err
	}
	return found.Uid, nil
}

func gidOf(name string) (string, error) {
	found, err := user.LookupGroup(name)
	if err != nil {
		return "", err
	}
	return found.Gid, nil
}

func byOwner(lookUp func(string) (string, error), of func(*meta.Attr) uint32) func(*Query, string) error {
	return func(q *Query, text string) error {
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			text, err = lookUp(text)
			if err != nil {
				return err
			}
			id, err = strconv.ParseUint(text, 10, 32)
		}
		q.demand(func(_ string, a *meta.Attr) bool { return of(a) == uint32(id) })
		return err
	}
}

func modified(a *meta.Attr) (nanos int64, has bool)      { return a.Mtime, true }
func changed(a *meta.Attr) (nanos int64, has bool)       { return a.Ctime, true }
func retainedUntil(a *meta.Attr) (nanos int64, has bool) { return a.RetainUntil, a.RetainMode != 0 }

// ParseMoment reads a date, or a length of time from now in a direction, which is 1 or -1.
func ParseMoment(text string, direction time.Duration) (time.Time, error) {
	at, err := input.Date(text)
	if err == nil {
		return at, nil
	}
	var length input.Period
	lengthErr := length.Set(text)
	if lengthErr != nil {
		return at, fmt.Errorf("%w; or else %w", err, lengthErr)
	}
	return time.Now().Add(direction * time.Duration(length)), nil
}

func byTime(before bool, direction time.Duration, of func(*meta.Attr) (int64, bool)) func(*Query, string) error {
	return func(q *Query, text string) error {
		at, err := ParseMoment(text, direction)
		if err != nil {
			return err
		}
		q.demand(func(_ string, a *meta.Attr) bool {
			nanos, has := of(a)
			return has && time.Unix(0, nanos).Before(at) == before
		})
		return nil
	}
}

func byRetention(q *Query, text string) error {
	modes, known := map[string][]meta.RetainMode{
		"none": {0}, "any": {meta.Governance, meta.Compliance}, "governance": {meta.Governance}, "compliance": {meta.Compliance},
	}[strings.ToLower(text)]
	if !known {
		return errors.New("expected compliance, governance, any or none")
	}
	now := time.Now().UnixNano()
	q.demand(func(_ string, a *meta.Attr) bool {
		if a.RetainUntil <= now {
			return modes[0] == 0
		}
		return slices.Contains(modes, a.RetainMode)
	})
	return nil
}

func byXattr(q *Query, text string) error {
	name, value, hasValue := strings.Cut(text, "=")
	if name == "" || len(name) > meta.MaxName {
		return errors.New("expected a name such as user.md5, perhaps with =VALUE")
	}
	test := XattrTest{Name: name}
	if hasValue {
		test.Value = &value
	}
	q.Xattrs = append(q.Xattrs, test)
	return nil
}
