// Package deptest has the tests of the import graph. They prove that the
// variants share no logic, so that one bug cannot win a vote, and that trusted code
// links nothing else. They find variants and programs by their folders: a new one is
// covered without being named here.
package deptest

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"maps"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	variantsPrefix = "ledgerline/internal/variant/"
	executorPrefix = "ledgerline/cmd/ledgerline-executor-"
	model          = variantsPrefix + "model"
	kit            = variantsPrefix + "varianttest"
	// lab runs the model in its simulator, and serves nobody.
	lab = "ledgerline/cmd/ledgerline-lab"
)

// shared is all that a variant may import from this repository. None of it
// holds namespace, session, lease or timer logic.
var shared = []string{"ledgerline/meta", "ledgerline/internal/core/record", "ledgerline/internal/core/variant"}

// pkg is a package of this repository, without its tests.
type pkg struct {
	ImportPath, Name string
	Deps             []string // direct and indirect
}

// visitSources tells the test cache, which cannot see what go list reads, that
// the result depends on every source folder.
func visitSources(t *testing.T) {
	for _, root := range []string{"../../cmd", "../../internal", "../../meta", "../../test/blackbox"} {
		if err := filepath.WalkDir(root, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			t.Fatal(err)
		}
	}
}

func list(t *testing.T) (packages []pkg) {
	visitSources(t)
	out, err := exec.Command("go", "list", "-json=ImportPath,Name,Deps", "ledgerline/...").Output()
	if err != nil {
		t.Fatal("go list: ", err)
	}
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		var p pkg
		if err := decoder.Decode(&p); err != nil {
			t.Fatal(err)
		}
		packages = append(packages, p)
	}
	return packages
}

func within(importPath, root string) bool {
	return importPath == root || strings.HasPrefix(importPath, root+"/")
}

func (p pkg) links(root string) bool {
	return slices.ContainsFunc(p.Deps, func(dep string) bool { return within(dep, root) })
}

// variant returns the name of the variant that p is part of, if any.
func (p pkg) variant() (name string, ok bool) {
	rest, ok := strings.CutPrefix(p.ImportPath, variantsPrefix)
	name, _, _ = strings.Cut(rest, "/")
	return name, ok && !within(p.ImportPath, model) && !within(p.ImportPath, kit)
}

func TestImportGraph(t *testing.T) {
	packages := list(t)
	variants := map[string]bool{}
	for _, p := range packages {
		if name, ok := p.variant(); ok {
			variants[name] = true
		}
	}
	if len(variants) == 0 {
		t.Fatal("found no variants")
	}
	for _, p := range packages {
		name, isVariant := p.variant()
		switch {
		case isVariant:
			checkBlind(t, p, variantsPrefix+name)
		case within(p.ImportPath, model):
			checkBlind(t, p, model)
		case p.Name == "main" && within(p.ImportPath, "ledgerline/cmd"):
			checkProgram(t, p, slices.Sorted(maps.Keys(variants)))
		}
	}
}

func TestTheOutsideCheckerUsesOnlyTheAPI(t *testing.T) {
	visitSources(t)
	// Only its own imports count, with those of its tests: what the API needs is the API's affair.
	out, err := exec.Command("go", "list", "-f", `{{join .Imports " "}} {{join .TestImports " "}} {{join .XTestImports " "}}`, "ledgerline/test/blackbox").Output()
	if err != nil {
		t.Fatal("go list: ", err)
	}
	for dep := range strings.FieldsSeq(string(out)) {
		if within(dep, "ledgerline") && dep != "ledgerline/api" {
			t.Errorf("the outside checker imports %s: it would share a bug with what it checks", dep)
		}
	}
}

// TestVariantsShareNoModule covers any library that a variant may come to use, such as a storage engine.
func TestVariantsShareNoModule(t *testing.T) {
	// docs/concepts/SECURITY.md names these. cpuid only tells other libraries which instructions the processor has.
	common := append(strings.Fields(everyNode), "ledgerline", "github.com/klauspost/cpuid/v2")
	user := map[string]string{}
	for _, p := range list(t) {
		name, isVariant := p.variant()
		if !isVariant || p.ImportPath != variantsPrefix+name {
			continue
		}
		for _, module := range modulesOf(t, p.ImportPath) {
			if slices.Contains(common, module) {
				continue
			}
			if user[module] != "" {
				t.Errorf("%s and %s both link %s: a bug in it would reach two seats", user[module], name, module)
			}
			user[module] = name
		}
	}
}

func checkBlind(t *testing.T, p pkg, own string) {
	for _, dep := range p.Deps {
		if within(dep, "ledgerline") && !within(dep, own) && !slices.Contains(shared, dep) {
			t.Errorf("%s imports %s: a bug in shared logic would make every variant wrong alike", p.ImportPath, dep)
		}
	}
}

func checkProgram(t *testing.T, p pkg, variants []string) {
	if p.links(model) && p.ImportPath != lab {
		t.Errorf("%s links the model, which must never answer a client", p.ImportPath)
	}
	own, isExecutor := strings.CutPrefix(p.ImportPath, executorPrefix)
	if isExecutor && !p.links(variantsPrefix+own) {
		t.Errorf("%s does not link the variant that it is named for", p.ImportPath)
	}
	for _, name := range variants {
		if name != own && p.links(variantsPrefix+name) {
			t.Errorf("%s links the %s variant: a flaw in it must stay within %s",
				p.ImportPath, name, path.Base(executorPrefix+name))
		}
	}
}
