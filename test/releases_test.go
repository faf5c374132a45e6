package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"ledgerline/internal/core/quorum"
	"ledgerline/internal/lab/celltest"

	"github.com/BurntSushi/toml"
)

// A release returns the folder of its programs, which it builds when first asked.
type release func() (string, error)

// All but current are this tree with the edits in testdata/releases.
var (
	current  release = celltest.BuildFaults
	previous         = edited("previous")
	next             = edited("next")
	stranger         = edited("stranger")
)

// These are the commits of releases 0.4.0 to 0.7.0. Only a cell of the last is upgraded in place.
const (
	release4Commit = "95de1ea83774fe61ee40b2efce56860aaf11c3a8"
	release5Commit = "5b613b91288b6acfd2c3f3faa0ce9ffdfed929ee"
	release6Commit = "758365944a50ee6e70b9c70b0c757148eb62b35f"
	release7Commit = "1270936f0959f4a048e71d2e4d67ce69c53569de"
)

var errNoHistory = errors.New("this test builds an earlier release, and so needs a clone with its history: git fetch --unshallow")

// lacksHistory reports whether this is an archive, or a clone that was cut off after release 0.4.0.
// A whole clone that lacks the commit is an error.
func lacksHistory() bool {
	_, err := os.Stat("../.git")
	if errors.Is(err, fs.ErrNotExist) {
		return true
	}
	shallow, _ := exec.Command("git", "rev-parse", "--is-shallow-repository").Output()
	return string(shallow) == "true\n" && exec.Command("git", "cat-file", "-e", release4Commit).Run() != nil
}

// release4 to release7 are built from the repository's history.
func release4() (string, error) {
	return buildEarlier("4", release4Commit, letTheRigIn, "./cmd/ledgerline", "./cmd/ledgerline-executor-...")
}

func release5() (string, error) {
	return buildEarlier("5", release5Commit, unchanged, "./cmd/ledgerline", "./cmd/ledgerlined", "./cmd/ledgerline-executor-...")
}

func release6() (string, error) {
	return buildEarlier("6", release6Commit, unchanged, "./cmd/ledgerline", "./cmd/ledgerlined", "./cmd/ledgerline-executor-...")
}

func release7() (string, error) {
	return buildEarlier("7", release7Commit, unchanged, "./cmd/ledgerline", "./cmd/ledgerlined", "./cmd/ledgerline-executor-...")
}

// letTheRigIn has the gateway of 0.4.0 take its bare protocol by today's name too, which the rig's client offers.
// Its commands, and all that it stores, are as they were released.
func letTheRigIn(tree string) error {
	gateway := filepath.Join(tree, "internal/daemon/gateway")
	return exec.Command("sed", "-i", "-e", `s|{api.BareProtocol}|{api.BareProtocol, "ledgerline/2"}|`,
		"-e", `s#if \(.*NegotiatedProtocol ==\) api.BareProtocol#& || \1 "ledgerline/2"#`,
		filepath.Join(gateway, "gateway.go"), filepath.Join(gateway, "door.go")).Run()
}

func unchanged(string) error { return nil }

func buildEarlier(name, commit string, edit func(tree string) error, packages ...string) (string, error) {
	if lacksHistory() {
		return "", errNoHistory
	}
	return celltest.BuildWith("release-"+name, func(scratch string) ([]string, error) {
		printed, err := exec.Command("bash", "-o", "pipefail", "-c", `git -C .. archive "$0" | tar -xC "$1"`, commit, scratch).CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("unpacking commit %s: %w: %s", commit, err, printed)
		}
		// Without -trimpath, the folder's name would keep the compiler from using its cache.
		return append([]string{"-trimpath", "-buildvcs=false", "-tags", "faults"}, packages...), edit(scratch)
	})
}

// edits is how a release differs from this tree. Its paths start at the tree's root.
type edits struct {
	// Add gives each new file's source, which lies beside the edits.
	Add  map[string]string
	Edit []struct{ Files, Find, Replace string }
}

func edited(name string) release {
	return func() (string, error) {
		return celltest.BuildWith("release-"+name, func(scratch string) ([]string, error) {
			sources, err := editSources(filepath.Join("testdata", "releases", name))
			if err != nil {
				return nil, err
			}
			overlay, err := writeOverlay(sources, scratch)
			return []string{"-tags", "faults", "-overlay", overlay, "../cmd/ledgerline", "../cmd/ledgerlined", "../cmd/ledgerline-executor-..."}, err
		})
	}
}

// writeOverlay puts some files' new sources in a folder, and returns the file that shows them to the compiler.
func writeOverlay(sources map[string][]byte, to string) (string, error) {
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(to, fmt.Sprint(len(replacements), ".go"))
		if err := os.WriteFile(replacements[path], source, 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replacements})
	overlay := filepath.Join(to, "overlay.json")
	return overlay, errors.Join(err, os.WriteFile(overlay, text, 0o600))
}

// editSources fails if an edit finds nothing, since the release would then not be what a test takes it for.
func editSources(from string) (map[string][]byte, error) {
	var e edits
	if _, err := toml.DecodeFile(filepath.Join(from, "edits.toml"), &e); err != nil {
		return nil, err
	}
	sources := map[string][]byte{}
	for path, name := range e.Add {
		source, err := os.ReadFile(filepath.Join(from, name))
		if err != nil {
			return nil, err
		}
		sources[filepath.Join("..", path)] = source
	}
	for _, edit := range e.Edit {
		find := regexp.MustCompile(edit.Find)
		paths, _ := filepath.Glob(filepath.Join("..", edit.Files))
		found := false
		for _, path := range paths {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			if sources[path] != nil {
				source = sources[path]
			}
			if find.Match(source) {
				sources[path] = find.ReplaceAll(source, []byte(edit.Replace))
				found = true
			}
		}
		if !found {
			return nil, fmt.Errorf("%s has no %q", edit.Files, edit.Find)
		}
	}
	return sources, nil
}

func (r *rig) programsOf(from release) (dir string) {
	r.Helper()
	dir, err := from()
	if errors.Is(err, errNoHistory) {
		r.Skip(err)
	}
	r.must(err)
	return dir
}

func (r *rig) installFirst(s setup) {
	r.installed = programs
	if s.release == nil {
		return
	}
	for _, other := range s.others {
		r.programsOf(other)
	}
	r.installed = r.TempDir()
	r.install(s.release)
}

// install puts some programs of a release in the place of the cell's own, as a package
// manager would. Without names, it installs them all.
func (r *rig) install(from release, names ...string) {
	r.Helper()
	dir := r.programsOf(from)
	whole := len(names) == 0
	if whole {
		names = []string{"ledgerlined", "ledgerline"}
		executors, _ := filepath.Glob(filepath.Join(dir, executorOf("*")))
		for _, path := range executors {
			names = append(names, filepath.Base(path))
		}
	}
	for _, name := range names {
		// Another process copies, so that no fork of this one holds the file open for writing.
		draft := filepath.Join(r.installed, "new")
		r.must(exec.Command("cp", programIn(dir, name), draft).Run())
		r.must(os.Rename(draft, filepath.Join(r.installed, name)))
	}
	if whole && dir != programs && slices.Contains(names, executorOf("lsm")) {
		r.must(linkFormerNames(r.installed))
	}
}

// linkFormerNames does as the installers of 0.5.0 to 0.7.0 do, for the wardens of 0.6.0 and older.
func linkFormerNames(dir string) (err error) {
	for _, former := range formerNames {
		draft := filepath.Join(dir, "new")
		err = errors.Join(err, os.Symlink(executorOf(quorum.CurrentName(former)), draft))
		err = errors.Join(err, os.Rename(draft, filepath.Join(dir, executorOf(former))))
	}
	return err
}

// programIn allows for release 0.4.0, whose "ledgerline" is its own daemon.
func programIn(dir, name string) string {
	_, err := os.Stat(filepath.Join(dir, name))
	if name == "ledgerlined" && errors.Is(err, fs.ErrNotExist) {
		name = "ledgerline"
	}
	return filepath.Join(dir, name)
}

func executorOf(variant string) string { return "ledgerline-executor-" + variant }
