package archive

import (
	"fmt"
	"regexp"
	"strings"
)

// globPart matches one piece of a shell's pattern: a set in brackets, an escaped character, or any other.
var globPart = regexp.MustCompile(`(?s)\[[!^]?\]?(?:\[:[a-z]+:\]|\\.|[^\]\\])*\]|\\.|.`)

// setPart matches one piece of such a set.
var setPart = regexp.MustCompile(`(?s)\[:[a-z]+:\]|\\.|.`)

// Glob compiles a shell's pattern for one name. As in GNU find, a wildcard also matches a leading dot.
func Glob(pattern string, ignoreCase bool) (*regexp.Regexp, error) {
	if pattern != "/" && strings.Contains(pattern, "/") {
		return nil, fmt.Errorf("%q has a slash, which no name has", pattern)
	}
	flags := "(?s)"
	if ignoreCase {
		flags = "(?si)"
	}
	// A byte that is not UTF-8 is matched as U+FFFD.
	expression := globPart.ReplaceAllStringFunc(string([]rune(pattern)), func(part string) string {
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
	return compiled, nil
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
