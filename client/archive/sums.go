package archive

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha3"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/blake3"
	"golang.org/x/crypto/blake2b"
	"golang.org/x/crypto/blake2s"
)

// This file reads lists of sums, as sha256sum, its kin and BagIt write them.

type algorithm struct {
	name string
	size int
	new  func() hash.Hash
}

var (
	sha256Algorithm = &algorithm{"SHA-256", sha256.Size, sha256.New}

	// algorithms begins with those that a sum's length stands for where nothing names one.
	algorithms = []*algorithm{
		{"MD5", md5.Size, md5.New},
		{"SHA-1", sha1.Size, sha1.New},
		{"SHA-224", sha256.Size224, sha256.New224},
		sha256Algorithm,
		{"SHA-384", sha512.Size384, sha512.New384},
		{"SHA-512", sha512.Size, sha512.New},
		{"SHA-512/224", sha512.Size224, sha512.New512_224},
		{"SHA-512/256", sha512.Size256, sha512.New512_256},
		{"SHA3-224", 28, func() hash.Hash { return sha3.New224() }},
		{"SHA3-256", 32, func() hash.Hash { return sha3.New256() }},
		{"SHA3-384", 48, func() hash.Hash { return sha3.New384() }},
		{"SHA3-512", 64, func() hash.Hash { return sha3.New512() }},
		{"BLAKE2b", blake2b.Size, keyless(blake2b.New512)},
		{"BLAKE2b-256", blake2b.Size256, keyless(blake2b.New256)},
		{"BLAKE2b-384", blake2b.Size384, keyless(blake2b.New384)},
		{"BLAKE2b-512", blake2b.Size, keyless(blake2b.New512)},
		{"BLAKE2s", blake2s.Size, keyless(blake2s.New256)},
		{"BLAKE2s-256", blake2s.Size, keyless(blake2s.New256)},
		{"BLAKE3", 32, func() hash.Hash { return blake3.New() }},
	}
)

func keyless(keyed func(key []byte) (hash.Hash, error)) func() hash.Hash {
	return func() hash.Hash {
		h, _ := keyed(nil) // only a long key fails
		return h
	}
}

var punctuation = strings.NewReplacer("-", "", "_", "", "/", "")

// algorithmNamed takes any case and punctuation, and OpenSSL's "SHA2-256".
func algorithmNamed(name string) (*algorithm, error) {
	bare := punctuation.Replace(strings.Replace(strings.ToUpper(name), "SHA2-", "SHA", 1))
	i := slices.IndexFunc(algorithms, func(a *algorithm) bool { return strings.EqualFold(punctuation.Replace(a.name), bare) })
	if i < 0 {
		return nil, fmt.Errorf("sums of the algorithm %q cannot be checked, only those of MD5, SHA-1, SHA-2, SHA-3, BLAKE2 and BLAKE3", name)
	}
	return algorithms[i], nil
}

// algorithmOfSize returns nil if no usual one has such sums.
func algorithmOfSize(size int) *algorithm {
	i := slices.IndexFunc(algorithms, func(a *algorithm) bool { return a.size == size })
	if i < 0 {
		return nil
	}
	return algorithms[i]
}

var (
	// plainLine is that of sha256sum, md5sum and BagIt, and taggedLine that of `sha256sum --tag`, BSD and OpenSSL.
	plainLine  = regexp.MustCompile(`^[ \t]*(\\?)([0-9A-Fa-f]{32,128})(?: [ *]|[ \t])(.+)$`)
	taggedLine = regexp.MustCompile(`^[ \t]*(\\?)([A-Z][-/0-9A-Za-z]+) ?\((.+)\) ?= ?([0-9A-Fa-f]{32,128})[ \t]*$`)

	unescapeGNU = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
	escapeGNU   = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)
)

// sumLine is what one line says of a file.
type sumLine struct {
	name      string
	algorithm *algorithm
	sum       []byte
	number    int
}

// parseSums takes the algorithm that the list is known to have, or nil.
func parseSums(text string, known *algorithm) (lines []sumLine, err error) {
	end := "\n"
	switch {
	case strings.Contains(text, "\x00"): // sha256sum --zero
		end = "\x00"
	case !strings.Contains(text, "\n"):
		end = "\r"
	}
	for i, line := range strings.Split(text, end) {
		line = strings.TrimPrefix(strings.TrimRight(line, "\r"), "\uFEFF") // files that were joined have a mark each
		if bare := strings.TrimSpace(line); bare == "" || bare[0] == '#' || bare == "\x1a" {
			continue
		}
		parsed, err := parseSum(line, known)
		if err != nil {
			return nil, fmt.Errorf("line %d %w: %.60q", i+1, err, line)
		}
		parsed.number = i + 1
		lines = append(lines, parsed)
	}
	return lines, nil
}

// parseSum returns an error that goes on from the words "line 3".
func parseSum(text string, known *algorithm) (line sumLine, err error) {
	text = strings.ReplaceAll(text, "\n", "\x00") // which no name has, and a dot matches
	var escaped, tag, digits string
	if parts := plainLine.FindStringSubmatch(text); parts != nil {
		escaped, digits, line.name = parts[1], parts[2], parts[3]
	} else if parts = taggedLine.FindStringSubmatch(text); parts != nil {
		escaped, tag, line.name, digits = parts[1], parts[2], parts[3], parts[4]
	}
	switch {
	case known != nil:
		line.algorithm = known
	case tag != "":
		line.algorithm, err = algorithmNamed(tag)
	default:
		line.algorithm = algorithmOfSize(len(digits) / 2)
	}
	switch {
	case err != nil:
		return line, fmt.Errorf("is refused, since %w", err)
	case line.algorithm == nil:
		return line, errors.New("is not an MD5 or SHA sum and then a path")
	case len(digits) != 2*line.algorithm.size:
		return line, fmt.Errorf("is not a sum of %s and then a path", line.algorithm.name)
	}
	if escaped != "" {
		line.name = unescapeGNU.Replace(line.name)
	}
	line.name = strings.ReplaceAll(line.name, "\x00", "\n")
	line.sum, err = hex.DecodeString(digits)
	return line, err
}
