package meta

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Authors of variants read the figures in the text and compile against the constants, so the two must not drift apart.
func TestTheSpecificationGivesTheseConstants(t *testing.T) {
	text, err := os.ReadFile("../spec/SPEC.md")
	if err != nil {
		t.Fatal(err)
	}
	stated := map[string]string{}
	for _, row := range regexp.MustCompile("`(\\w+)` \\| ([0-9,]+) \\|").FindAllStringSubmatch(string(text), -1) {
		stated[row[1]] = row[2]
	}
	quotas := map[string]string{"sessions": "Sessions", "handles": "Handles", "leases": "Leases", "retry units": "Retries", "watches": "Watches", "cache leases": "CacheLeases"}
	for _, row := range regexp.MustCompile(`\| ([a-z ]+) \| [^|]+ \| ([0-9,]+) \| ([0-9,]+) \| ([0-9,]+) \|`).FindAllStringSubmatch(string(text), -1) {
		table := quotas[row[1]]
		stated["Share"+table] = row[2]
		stated["User"+table] = row[3]
		stated["Max"+table] = row[4]
	}
	if len(stated) < 50 {
		t.Fatalf("found only %d constants in the text", len(stated))
	}
	scope := packageScope(t)
	for name, figure := range stated {
		constant, ok := scope.Lookup(name).(*types.Const)
		if !ok || constant.Val().String() != strings.ReplaceAll(figure, ",", "") {
			t.Errorf("the text says that %s is %s, and the package has %v", name, figure, constant)
		}
	}
}

// packageScope gives the package's constants by name, which reflection cannot.
func packageScope(t *testing.T) *types.Scope {
	names, err := filepath.Glob("*.go")
	if err != nil {
		t.Fatal(err)
	}
	positions := token.NewFileSet()
	var files []*ast.File
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(positions, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	config := types.Config{Importer: importer.Default(), IgnoreFuncBodies: true}
	checked, err := config.Check("meta", positions, files, nil)
	if err != nil {
		t.Fatal(err)
	}
	return checked.Scope()
}
