package input

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"
)

const (
	day = 24 * time.Hour
	// Years are rounded up to whole days, so that no run of calendar years is longer.
	year = 365*day + day/4
)

// units has no month, since months differ in length.
var units = map[string]time.Duration{
	"ns": time.Nanosecond, "us": time.Microsecond, "µs": time.Microsecond, "μs": time.Microsecond, "ms": time.Millisecond,
	"s": time.Second, "sec": time.Second, "second": time.Second, "seconds": time.Second,
	"m": time.Minute, "min": time.Minute, "minute": time.Minute, "minutes": time.Minute,
	"h": time.Hour, "hour": time.Hour, "hours": time.Hour,
	"d": day, "day": day, "days": day,
	"w": 7 * day, "week": 7 * day, "weeks": 7 * day,
	"y": year, "year": year, "years": year,
}

var (
	termPattern = regexp.MustCompile(`^(` + number + `)\s*(\pL+)\s*`)

	errDuration = errors.New("expected a time such as 90s, 10min, 12h, 30d or 10y; give months in days")
	errMonths   = errors.New(`"m" could mean minutes or months; write minutes as in 6min, and months in days, as in 183d`)
	errTooLong  = errors.New("it must be under 292 years")
)

// parseDuration also returns the names of the units that the text has.
func parseDuration(text string) (sum time.Duration, named map[string]bool, err error) {
	named = map[string]bool{}
	text = strings.TrimSpace(text)
	if text == "0" {
		return 0, named, nil
	}
	for text != "" || len(named) == 0 {
		term := termPattern.FindStringSubmatch(text)
		if term == nil || units[term[2]] == 0 {
			return 0, nil, errDuration
		}
		unit := units[term[2]]
		nanos, fits := scale(term[1], int64(unit))
		if !fits || time.Duration(nanos) > math.MaxInt64-day-sum {
			return 0, nil, errTooLong
		}
		length := time.Duration(nanos)
		if unit == year {
			length = (length + day - 1).Truncate(day)
		}
		sum += length
		named[term[2]] = true
		text = text[len(term[0]):]
	}
	return sum, named, nil
}

// Duration is a length of time, as a flag or a setting. It is never negative.
type Duration time.Duration

// Set implements pflag.Value.
func (d *Duration) Set(text string) error {
	length, _, err := parseDuration(text)
	*d = Duration(length)
	return err
}

func (d Duration) String() string {
	length := time.Duration(d)
	switch {
	case length == 0:
		return "0"
	case length%day == 0:
		return fmt.Sprintf("%dd", length/day)
	}
	return length.String()
}

// Type implements pflag.Value.
func (*Duration) Type() string { return "duration" }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }

// Period is a Duration that may well be months long. So it takes "m" for minutes only beside hours or seconds.
type Period time.Duration

// Set implements pflag.Value.
func (p *Period) Set(text string) error {
	length, named, err := parseDuration(text)
	if named["m"] && !named["h"] && !named["s"] {
		return errMonths
	}
	*p = Period(length)
	return err
}

func (p Period) String() string { return Duration(p).String() }

// Type implements pflag.Value.
func (*Period) Type() string { return "period" }

// Date reads a time in RFC 3339, or a day, which stands for its start in UTC.
func Date(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02 15:04:05Z07:00", time.DateOnly} {
		date, err := time.Parse(layout, strings.TrimSpace(text))
		if err == nil {
			return date, nil
		}
	}
	return time.Time{}, errors.New("expected a day such as 2040-01-01, or a time with its zone such as 2040-01-01T00:00:00Z")
}
