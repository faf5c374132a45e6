package mutants

import (
	"encoding/json"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
)

// root is that of the repository, from the folder in which these tests run.
const root = "../../.."

// mutant is one file of testdata. The package's comment explains the fields.
type mutant struct {
	name          string
	file          string
	replace, with string
	tests         []string
	caughtBy      []string
}

func mutantNames(t *testing.T) []string {
	files, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatal("found no mutants: ", err)
	}
	var names []string
	for _, file := range files {
		names = append(names, strings.TrimSuffix(filepath.Base(file), ".txt"))
	}
	return names
}

func readMutant(name string) (*mutant, error) {
	text, err := os.ReadFile(filepath.Join("testdata", name+".txt"))
	if err != nil {
		return nil, err
	}
	m := &mutant{name: name}
	for _, section := range strings.Split(string(text), "\n-- ")[1:] {
		heading, body, _ := strings.Cut(section, " --")
		body = strings.TrimSpace(body)
		switch heading {
		case "file":
			m.file = body
		case "replace":
			m.replace = body
		case "with":
			m.with = body
		case "tests":
			m.tests = strings.Split(body, "\n")
		case "caught by":
			m.caughtBy = strings.Split(body, "\n")
		default:
			return nil, fmt.Errorf("unknown section %q", heading)
		}
	}
	return m, nil
}

// pkg is the mutated package, as the go command takes it at the root.
func (m *mutant) pkg() string { return "./" + path.Dir(m.file) }

// source returns the file with the bug in it.
func (m *mutant) source() (string, error) {
	original, err := os.ReadFile(filepath.Join(root, m.file))
	if err != nil {
		return "", err
	}
	places := strings.Count(string(original), m.replace)
	if places != 1 {
		return "", fmt.Errorf("%s has %q %d times, so the mutant must be brought up to date", m.file, m.replace, places)
	}
	return strings.Replace(string(original), m.replace, m.with, 1), nil
}

// plant writes the mutated file to dir, and returns an overlay that compiles.
func (m *mutant) plant(dir string) (overlay string, err error) {
	source, err := m.source()
	if err != nil {
		return "", err
	}
	original, err := filepath.Abs(filepath.Join(root, m.file))
	if err != nil {
		return "", err
	}
	planted := filepath.Join(dir, "planted.go")
	err = os.WriteFile(planted, []byte(source), 0o600)
	if err != nil {
		return "", err
	}
	description, err := json.Marshal(map[string]any{"Replace": map[string]string{original: planted}})
	if err != nil {
		return "", err
	}
	overlay = filepath.Join(dir, "overlay.json")
	err = os.WriteFile(overlay, description, 0o600)
	if err != nil {
		return "", err
	}
	// A test that builds programs would otherwise fail for the compiler's error, and seem to catch the bug.
	printed, err := runGo(overlay, "build", "-o", os.DevNull, m.pkg())
	if err != nil {
		return "", fmt.Errorf("the mutant does not compile: %w\n%s", err, printed)
	}
	return overlay, nil
}
