package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var allMutants = flag.Bool("mutants", false, "run every mutant, not only the quick ones")

// quickMutants are caught by the first seed.
var quickMutants = []string{"release-on-one-reply", "reply-before-sync"}

// TestMutants shows that the checks can fail. It plants one bug at a time through
// the compiler's overlay, so that the sources hold no switch for any.
func TestMutants(t *testing.T) {
	paths, err := filepath.Glob("testdata/mutants/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("found no mutants: ", err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".txt")
		t.Run(name, func(t *testing.T) {
			m := readMutant(t, path)
			overlay := m.plant(t)
			if *allMutants || slices.Contains(quickMutants, name) {
				m.hunt(t, overlay)
			}
		})
	}
}

// mutant has a file of the repository, the text to "replace" in it and what
// "with", and the rules that it should be "caught by", one a line.
type mutant map[string]string

func readMutant(t *testing.T, path string) mutant {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	m := mutant{}
	for _, section := range strings.Split(string(text), "\n-- ")[1:] {
		name, body, _ := strings.Cut(section, " --")
		m[name] = strings.TrimSpace(body)
	}
	return m
}

func (m mutant) plant(t *testing.T) (overlay string) {
	original, _ := filepath.Abs(filepath.Join("../../..", m["file"]))
	source, err := os.ReadFile(original)
	if n := strings.Count(string(source), m["replace"]); err != nil || n != 1 {
		t.Fatalf("%s has %q %d times, so the mutant must be brought up to date (%v)", m["file"], m["replace"], n, err)
	}
	planted := write(t, "planted.go", []byte(strings.Replace(string(source), m["replace"], m["with"], 1)))
	description, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: planted}})
	return write(t, "overlay.json", description)
}

func write(t *testing.T, name string, data []byte) (path string) {
	path = filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

var violation = regexp.MustCompile(`seed \d+ at \S+ broke "(.*?)": .*`)

func (m mutant) hunt(t *testing.T, overlay string) {
	out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-timeout=0", "-run=TestSeeds", ".", "-seeds=3000", "-first").CombinedOutput()
	for _, found := range violation.FindAllStringSubmatch(string(out), -1) {
		for rule := range strings.SplitSeq(m["caught by"], "\n") {
			if strings.HasPrefix(found[1], rule) {
				t.Log(found[0])
				return
			}
		}
	}
	t.Errorf("the mutant was not caught by %q:\n%s", m["caught by"], out)
}
