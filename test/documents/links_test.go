// Package documents checks the repository's Markdown.
package documents

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan  = regexp.MustCompile("`[^`\n]*`")
	link      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading   = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	// GitHub leaves these out of a heading's anchor.
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// folders are those at the top that are the project's own. The README's first steps leave others
// in a checkout, among them a mount with a copy of docs/.
var folders = []string{"api", "blob", "client", "cmd", "docs", "examples", "internal", "journal", "meta", "monitoring", "peers", "scripts", "spec", "test", "workloads"}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, broken := range brokenLinks(t, os.DirFS("../..")) {
		t.Errorf("%s leads nowhere", broken)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	tree := fstest.MapFS{
		"README.md": {Data: []byte("# Top\n[a](docs/A.md#the-put-command-1) [b](docs/) [c](#top) [d](https://example.com/x) `f[0](x)`\n" +
			"[e](docs/B.md) [f](docs/A.md#a-comment)\n")},
		"docs/A.md": {Data: []byte("# The `put` command\n## The `put` command\n```sh\n# a comment\n```\n[g](../README.md) [h](README.md) [i](#top)\n")},
	}
	got := brokenLinks(t, tree)
	want := []string{"README.md: docs/B.md", "README.md: docs/A.md#a-comment", "docs/A.md: README.md", "docs/A.md: #top"}
	if !slices.Equal(got, want) {
		t.Errorf("found %q; want %q", got, want)
	}
}

// brokenLinks gives each relative link whose file or heading is missing, as "PAGE: TARGET".
func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	for _, page := range files(t, tree, ".md") {
		for _, match := range link.FindAllStringSubmatch(prose(t, tree, page), -1) {
			target := match[1]
			if !strings.Contains(target, ":") && !exists(t, tree, page, target) {
				broken = append(broken, page+": "+target)
			}
		}
	}
	return broken
}

func files(t *testing.T, tree fs.FS, suffix string) (names []string) {
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		top, _, _ := strings.Cut(name, "/")
		if entry.IsDir() && (!slices.Contains(folders, top) || entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".")) {
			return fs.SkipDir
		}
		if strings.HasSuffix(name, suffix) {
			names = append(names, name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("found %d files that end in %s: %v", len(names), suffix, err)
	}
	return names
}

func exists(t *testing.T, tree fs.FS, page, target string) bool {
	file, anchor, _ := strings.Cut(target, "#")
	if file != "" {
		page = path.Join(path.Dir(page), file)
	}
	_, err := fs.Stat(tree, page)
	return err == nil && (anchor == "" || slices.Contains(anchors(withoutCodeBlocks(t, tree, page)), anchor))
}

func anchors(text string) (names []string) {
	seen := map[string]int{}
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		name := strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		earlier := seen[name]
		seen[name]++
		if earlier > 0 {
			name = fmt.Sprintf("%s-%d", name, earlier)
		}
		names = append(names, name)
	}
	return names
}

func prose(t *testing.T, tree fs.FS, page string) string {
	return codeSpan.ReplaceAllString(withoutCodeBlocks(t, tree, page), "")
}

func withoutCodeBlocks(t *testing.T, tree fs.FS, page string) string {
	return codeBlock.ReplaceAllString(read(t, tree, page), "")
}

func read(t *testing.T, tree fs.FS, name string) string {
	text, err := fs.ReadFile(tree, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
