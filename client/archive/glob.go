package archive

import (
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"
)

// globPart matches one piece of a shell's pattern: a set in brackets, an escaped character, or any other.
var globPart = regexp.MustCompile(`(?s)\[[!^]?\]?(?:\[:[a-z]+:\]|\\.|[^\]\\])*\]|\\.|.`)

// setPart matches one piece of such a set.
var setPart = regexp.MustCompile(`(?s)\[:[a-z]+:\]|\\.|.`)

// firstStandIn begins the last 256 runes, which stand for single bytes.
const firstStandIn = utf8.MaxRune - 0xff

// Pattern is what Glob has compiled.
type Pattern struct{ expression *regexp.Regexp }

// MatchString reports whether the whole of a name matches.
func (p *Pattern) MatchString(name string) bool {
	return p.expression.MatchString(withRunesForStrayBytes(name))
}

// withRunesForStrayBytes keeps apart the bytes that are not UTF-8, all of which package regexp takes for one rune.
func withRunesForStrayBytes(text string) string {
	var runes strings.Builder
	for text != "" {
		r, size := utf8.DecodeRuneInString(text)
		if r == utf8.RuneError && size == 1 || r >= firstStandIn {
			r, size = firstStandIn+rune(text[0]), 1
		}
		runes.WriteRune(r)
		text = text[size:]
	}
	return runes.String()
}

// Glob compiles a shell's pattern for one name. As in GNU find, a wildcard also matches a leading dot.
func Glob(pattern string, ignoreCase bool) (*Pattern, error) {
	if pattern != "/" && strings.Contains(pattern, "/") {
		return nil, fmt.Errorf("%q has a slash, which no name has", pattern)
	}
	flags := "(?s)"
	if ignoreCase {
		flags = "(?si)"
	}
	expression := globPart.ReplaceAllStringFunc(withRunesForStrayBytes(pattern), func(part string) string {
		switch {
		case part == "*":
			return ".*"
		case part == "?":
			return "."
		case part == "[]" || part == "[!]" || part == "[^]":
			return regexp.QuoteMeta(part)
		case part[0] == '[' && len(part) > 1:
			return setOf(part[1 : len(part)-1])
		case part[0] == '\\' && len(part) > 1:
			part = part[1:]
		}
		return regexp.QuoteMeta(part)
	})
	compiled, err := regexp.Compile(flags + "^" + expression + "$")
	if err != nil {
		return nil, fmt.Errorf("%q has a malformed set in brackets", pattern)
	}
	return &Pattern{compiled}, nil
}

func setOf(members string) string {
	opening := "["
	if members[0] == '!' || members[0] == '^' {
		opening, members = "[^", members[1:]
	}
	return opening + setPart.ReplaceAllStringFunc(members, func(part string) string {
		if part == "-" || strings.HasPrefix(part, "[:") {
			return part
		}
		runes := []rune(part)
		return fmt.Sprintf(`\x{%x}`, runes[len(runes)-1])
	}) + "]"
}
