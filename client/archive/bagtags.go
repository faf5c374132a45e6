package archive

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"ledgerline/client/walk"
)

// This file reads the tag files of a bag, by RFC 8493 and the drafts before it.

const (
	declarationName = "bagit.txt"
	payloadPrefix   = "data/"
	// finalVersion is the RFC's. The others are drafts.
	finalVersion = "1.0"
)

var (
	bagVersions = []string{"0.93", "0.94", "0.95", "0.96", "0.97", finalVersion}

	bagManifestName = regexp.MustCompile(`(?i)^(tag)?manifest-([^/]+)\.txt$`)
	declaration     = regexp.MustCompile(`(?i)^BagIt-Version:[ \t]*(\S+)[ \t]*\nTag-File-Character-Encoding:[ \t]*(\S+)\s*$`)
	fetchLine       = regexp.MustCompile(`^[ \t]*\S+[ \t]+(?:[0-9]+|-)[ \t]+(\S.*)$`)
	oxumLine        = regexp.MustCompile(`(?im)^Payload-Oxum[ \t]*:(.*)$`)

	unifyLineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	unfold        = strings.NewReplacer("\n ", " ", "\n\t", " ")

	unescapeBag = strings.NewReplacer("%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r", "%25", "%")
	// escapeBag leaves % alone, as version 0.97 of BagIt does. bagit.py would not decode it. Only what would read as a line break is escaped.
	escapeBag     = strings.NewReplacer("\n", "%0A", "\r", "%0D", "%0A", "%250A", "%0D", "%250D")
	unescapeDraft = strings.NewReplacer("%0A", "\n", "%0D", "\r", "%250A", "%0A", "%250D", "%0D")
)

// readTags hands each tag file that says something of the others to its reader.
func (b *bag) readTags() error {
	err := b.readTag(declarationName, b.readDeclaration)
	if err != nil {
		return err
	}
	for _, name := range b.names {
		switch {
		case bagManifestName.MatchString(name):
			err = b.readTag(name, func(text string) error { return b.readManifest(name, text) })
		case name == "fetch.txt":
			err = b.readTag(name, b.readFetchList)
		case name == "bag-info.txt", name == "package-info.txt" && b.version < "0.96":
			err = b.readTag(name, b.readInfo)
		}
		if err != nil {
			return err
		}
	}
	if len(b.payloadManifests) == 0 {
		return walk.About(b.dir, errors.New("it has no manifest-sha256.txt or the like"))
	}
	return nil
}

func (b *bag) readTag(name string, read func(text string) error) (err error) {
	whole := b.pathOf(name)
	if leadsToStream(whole) {
		return walk.About(whole, errNoBagFile)
	}
	text, err := os.ReadFile(whole)
	if err == nil && b.encoding != nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(b.encoding.NewDecoder()), text)
	}
	if err == nil {
		err = read(unifyLineEnds.Replace(string(text)))
	}
	return walk.About(whole, err)
}

func (b *bag) readDeclaration(text string) (err error) {
	parts := declaration.FindStringSubmatch(text)
	switch {
	case strings.HasPrefix(text, "\uFEFF"), strings.Contains(text, "\x00"):
		return errors.New("it must be saved in UTF-8, without a byte order mark")
	case parts == nil:
		return errors.New(`it must have just two lines, such as "BagIt-Version: 1.0" and "Tag-File-Character-Encoding: UTF-8"`)
	case !slices.Contains(bagVersions, parts[1]):
		return fmt.Errorf("version %q cannot be checked, only %s", parts[1], strings.Join(bagVersions, ", "))
	}
	b.version = parts[1]
	b.encoding, err = encodingNamed(parts[2])
	return err
}

// encodingNamed takes IANA's names, as BagIt demands, and those such as "utf8" and "cp1252" that programs write.
func encodingNamed(name string) (encoding.Encoding, error) {
	found, err := ianaindex.IANA.Encoding(name)
	if err != nil {
		found, _ = htmlindex.Get(name) // it is then nil
	}
	switch found {
	case nil, encoding.Replacement:
		return nil, fmt.Errorf("tag files in the encoding %q cannot be read", name)
	case unicode.UTF8:
		return encoding.Nop, nil // a name on the disk need not be valid
	}
	return found, nil
}

func (b *bag) readManifest(manifest, text string) error {
	parts := bagManifestName.FindStringSubmatch(manifest)
	isPayload := parts[1] == ""
	algorithm, err := algorithmNamed(parts[2])
	if err != nil {
		return err
	}
	lines, err := parseSums(text, algorithm)
	if err != nil {
		return err
	}
	if isPayload {
		b.payloadManifests = append(b.payloadManifests, manifest)
	}
	for _, line := range lines {
		file, err := b.fileNamed(line.name, isPayload)
		if err != nil {
			return fmt.Errorf("line %d: %w", line.number, err)
		}
		earlier := file.claimOf(manifest)
		if earlier != nil && b.version == finalVersion && earlier.name == line.name {
			return fmt.Errorf("lines %d and %d both list %s", earlier.number, line.number, walk.Printable(line.name))
		}
		file.claims = append(file.claims, claim{line, manifest})
	}
	return nil
}

func (b *bag) readFetchList(text string) error {
	for i, line := range strings.Split(text, "\n") {
		if strings.TrimSpace(line) == "" {
			continue
		}
		parts := fetchLine.FindStringSubmatch(line)
		if parts == nil {
			return fmt.Errorf("line %d is not a URL, a length and a path: %.60q", i+1, line)
		}
		name := parts[1]
		if b.version != finalVersion {
			name = strings.TrimPrefix(name, "/") // which in the drafts stands for the bag
		}
		file, err := b.fileNamed(name, true)
		if err != nil {
			return fmt.Errorf("line %d: %w", i+1, err)
		}
		file.isToBeFetched = true
	}
	return nil
}

func (b *bag) readInfo(text string) error {
	for _, parts := range oxumLine.FindAllStringSubmatch(unfold.Replace(text), -1) {
		value := strings.TrimSpace(parts[1])
		bytes, files, _ := strings.Cut(value, ".")
		var stated oxum
		var badBytes, badFiles error
		stated.bytes, badBytes = strconv.ParseUint(bytes, 10, 64)
		stated.files, badFiles = strconv.ParseUint(files, 10, 64)
		if badBytes != nil || badFiles != nil {
			return fmt.Errorf("its Payload-Oxum %.60q is not a number of bytes, a dot and a number of files", value)
		}
		b.oxums = append(b.oxums, stated)
	}
	return nil
}

// fileNamed returns the file that a path in a tag file stands for, which may be missing.
// Tools differ in what they escape, whatever version they declare, so the version only says which reading comes first.
func (b *bag) fileNamed(written string, isPayload bool) (*bagFile, error) {
	written = strings.TrimLeft(written, " \t")
	readings := []string{unescapeDraft.Replace(written), written, unescapeBag.Replace(written)}
	if b.version == finalVersion {
		slices.Reverse(readings)
	}
	i := slices.IndexFunc(readings, func(name string) bool { return b.has(path.Clean(name)) })
	name := path.Clean(readings[max(i, 0)])
	if alike := b.byLooseName[loosely(written)]; i < 0 && len(alike) == 1 {
		name = alike[0]
	}
	switch {
	case !filepath.IsLocal(name):
		return nil, fmt.Errorf("%s lies outside the bag", walk.Printable(written))
	case isPayload && !strings.HasPrefix(name, payloadPrefix) && !strings.HasPrefix(loosely(name), payloadPrefix):
		return nil, fmt.Errorf("%s lies outside the bag's folder data", walk.Printable(written))
	case b.files[name] == nil:
		b.files[name] = &bagFile{isMissing: true}
	}
	return b.files[name], nil
}
