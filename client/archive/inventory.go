package archive

import (
	"context"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"ledgerline/meta"
)

// TypeNames and RetainModeNames are the words that people and scripts are shown.
var (
	TypeNames = map[meta.Type]string{
		meta.TypeFile: "file", meta.TypeDirectory: "directory", meta.TypeSymlink: "symlink", meta.TypeFIFO: "fifo",
		meta.TypeSocket: "socket", meta.TypeCharDevice: "character device", meta.TypeBlockDevice: "block device",
	}
	RetainModeNames = map[meta.RetainMode]string{meta.Governance: "governance", meta.Compliance: "compliance"}
)

// Inventory writes entries as CSV, in UTF-8.
type Inventory struct {
	csv   *csv.Writer
	zeros zeroSums
}

// NewInventory writes the heading. Flush reports any error in that.
func NewInventory(w io.Writer) *Inventory {
	v := &Inventory{csv: csv.NewWriter(w)}
	_ = v.csv.Write([]string{"path", "type", "size", "mode", "uid", "gid", "links", "modified", "changed", "sha256", "retain_mode", "retain_until", "holds", "target"})
	return v
}

// Write adds a row. Its holds are the entry's own and those that it inherits.
func (v *Inventory) Write(m Match) error {
	a := &m.Attr
	var size, digest, until, target string
	if !m.IsDir() {
		size = strconv.FormatUint(a.Size, 10)
	}
	if a.Digest != (meta.Digest{}) && a.Digest != meta.HiddenDigest {
		digest = hex.EncodeToString(a.Digest[:])
	} else if a.Type == meta.TypeFile && (a.Size == 0 || isBlankFile(a) && a.Size <= maxSummedZeros) {
		sum, err := v.zeros.of(context.Background(), a.Size) // as a manifest has it
		if err != nil {
			return err
		}
		digest = hex.EncodeToString(sum)
	}
	if a.RetainMode != 0 {
		until = timeCell(a.RetainUntil)
	}
	if a.Type == meta.TypeSymlink {
		target = a.Text
	}
	holds := slices.Clone(a.Holds)
	for _, hold := range m.Inherited {
		holds = append(holds, hold.Name)
	}
	slices.Sort(holds)
	return v.csv.Write([]string{
		textCell(m.Path()), TypeNames[a.Type], size, fmt.Sprintf("%04o", a.Mode), strconv.Itoa(int(a.UID)), strconv.Itoa(int(a.GID)),
		strconv.FormatUint(a.Nlink, 10), timeCell(a.Mtime), timeCell(a.Ctime), digest, RetainModeNames[a.RetainMode], until,
		textCell(strings.Join(slices.Compact(holds), "|")), textCell(target),
	})
}

// Flush writes what is left.
func (v *Inventory) Flush() error {
	v.csv.Flush()
	return v.csv.Error()
}

func timeCell(nanos int64) string { return time.Unix(0, nanos).UTC().Format(time.RFC3339Nano) }

// textCell keeps a user's text from being taken for a formula, a number or a date, by an apostrophe before it.
// A path begins with a slash, and so needs none there. Spreadsheets of many countries also split
// lines at semicolons or tabs, and then ignore the quotes, so a formula after one of those is guarded too.
func textCell(text string) string {
	if !utf8.ValidString(text) {
		return guardSeparators(strconv.Quote(text))
	}
	text = guardSeparators(text)
	first, _ := utf8.DecodeRuneInString(text)
	isPlain := unicode.IsLetter(first) || first == '/' || strings.HasPrefix(text, "./") || strings.HasPrefix(text, "../")
	if text != "" && !isPlain {
		return "'" + text
	}
	return text
}

var formulaAfterSeparator = regexp.MustCompile(`([;\t\r\n])([ "]*[=+@'-])`)

func guardSeparators(text string) string {
	if !strings.ContainsAny(text, ";\t\r\n") {
		return text
	}
	return formulaAfterSeparator.ReplaceAllString(text, "$1'$2")
}
