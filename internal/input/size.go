package input

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"
)

// Bytes is a size, as a flag or a setting. As in GNU's tools, 1K and 1KiB are 1,024 and 1KB is 1,000.
type Bytes int64

// A comma is refused, since 1,500 is a thousand times more in one country than in another.
var sizePattern = regexp.MustCompile(`^\s*(` + number + `)\s*(?:([KMGTPE])(I?))?(B?)\s*$`)

const number = `\d+\.?\d*|\.\d+`

// scale multiplies exactly, and drops a fraction.
func scale(number string, unit int64) (product int64, fits bool) {
	exact, _ := new(big.Rat).SetString(number)
	exact.Mul(exact, big.NewRat(unit, 1))
	whole := new(big.Int).Quo(exact.Num(), exact.Denom())
	return whole.Int64(), whole.IsInt64()
}

// Set implements pflag.Value.
func (b *Bytes) Set(text string) error {
	parts := sizePattern.FindStringSubmatch(strings.ToUpper(text))
	if parts == nil {
		return errors.New("expected a number such as 500, 1.5GiB or 20T")
	}
	base := int64(1024)
	if parts[3] == "" && parts[4] == "B" {
		base = 1000
	}
	unit := int64(1)
	for range strings.Index(" KMGTPE", parts[2]) {
		unit *= base
	}
	size, fits := scale(parts[1], unit)
	if !fits {
		return errors.New("it must be below 2^63")
	}
	*b = Bytes(size)
	return nil
}

func (b Bytes) String() string {
	switch {
	case b == 0:
		return "0"
	case b%(1<<20) == 0:
		return fmt.Sprintf("%d MiB", b>>20)
	}
	return fmt.Sprintf("%d B", int64(b))
}

// Type implements pflag.Value.
func (*Bytes) Type() string { return "size" }

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error { return b.Set(string(text)) }
