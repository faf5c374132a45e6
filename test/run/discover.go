package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/lab/lane"
)

// otherModule is the one package that "./..." leaves out, since it has a go.mod of its own.
const otherModule = "peers/etcd"

var (
	declaration = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Example)\w*)`)
	listed      = regexp.MustCompile(`(?m)^(?:Test|Fuzz|Example)\S*$`)
	// alwaysListed leaves out examples, since one without an output is never run.
	alwaysListed = regexp.MustCompile(`^(?:Test|Fuzz)`)
)

// source is a package, as "go list" describes it.
type source struct {
	Dir, ImportPath           string
	Module                    struct{ Dir string }
	TestGoFiles, XTestGoFiles []string
}

// discover builds the test programs, and asks them for their tests. A package that
// does not build is reported as a failure, and the others' tests are returned.
func (r *runner) discover(ctx context.Context) ([]job, error) {
	top, _, _ := strings.Cut(r.tests, "/")
	wanted, err := regexp.Compile(top)
	if err != nil {
		return nil, err
	}
	var changed map[string]bool
	if r.since != "" {
		changed, err = changedTests(ctx, r.since)
	}
	if err != nil {
		return nil, err
	}
	var plain, raced []job
	// Each build has its own list, since a file may belong to only one.
	find := func(jobs *[]job, race bool) error {
		sources, err := listSources(ctx, r.packages, race)
		*jobs = r.build(ctx, slices.DeleteFunc(sources, func(s source) bool { return !s.mayDeclare(wanted) }), race)
		return err
	}
	var building errgroup.Group
	building.Go(func() error { return find(&plain, false) })
	if r.race {
		building.Go(func() error { return find(&raced, true) })
	}
	err = building.Wait()
	if err != nil {
		return nil, err
	}
	unwanted := func(j job) bool {
		isUnchanged := changed != nil && !changed[j.id()] && j.class != builds
		return isUnchanged || !wanted.MatchString(j.name) || !r.wants(j)
	}
	return slices.DeleteFunc(append(plain, raced...), unwanted), context.Cause(ctx)
}

func listSources(ctx context.Context, patterns []string, race bool) (sources []source, err error) {
	if len(patterns) == 0 {
		patterns = []string{"./...", otherModule}
	}
	for _, pattern := range patterns {
		module := "."
		if path.Clean(pattern) == otherModule {
			module, pattern = otherModule, "."
		}
		printed, err := runGo(ctx, module, race, "list", "-e", "-tags", "faults", fmt.Sprint("-race=", race), "-json=Dir,ImportPath,Module,TestGoFiles,XTestGoFiles", pattern)
		if err != nil {
			return nil, err
		}
		for decoder := json.NewDecoder(bytes.NewReader(printed)); decoder.More(); {
			var s source
			err := decoder.Decode(&s)
			if err != nil {
				return nil, err
			}
			if s.Dir == "" {
				return nil, fmt.Errorf("there is no package %s", pattern)
			}
			if !slices.ContainsFunc(sources, func(other source) bool { return other.Dir == s.Dir }) {
				sources = append(sources, s)
			}
		}
	}
	return sources, nil
}

// mayDeclare spares the building of a package that has none of the wanted tests.
func (s source) mayDeclare(wanted *regexp.Regexp) bool {
	for _, name := range slices.Concat(s.TestGoFiles, s.XTestGoFiles) {
		text, err := os.ReadFile(filepath.Join(s.Dir, name))
		found := declaration.FindAllSubmatch(text, -1)
		if err != nil || slices.ContainsFunc(found, func(match [][]byte) bool { return wanted.Match(match[1]) }) {
			return true
		}
	}
	return false
}

func (s source) program() string { return path.Base(s.ImportPath) + ".test" }

// batches groups packages so that one "go test -c" can build each group: they are of one module, and their programs' names differ.
func batches(sources []source) (groups [][]source) {
	for _, s := range sources {
		clashes := func(other source) bool { return other.Module != s.Module || other.program() == s.program() }
		i := slices.IndexFunc(groups, func(group []source) bool { return !slices.ContainsFunc(group, clashes) })
		if i < 0 {
			groups = append(groups, []source{s})
		} else {
			groups[i] = append(groups[i], s)
		}
	}
	return groups
}

func (r *runner) build(ctx context.Context, sources []source, race bool) (jobs []job) {
	var mu sync.Mutex
	var listing errgroup.Group
	listing.SetLimit(len(r.cores))
	for i, batch := range batches(sources) {
		dir := filepath.Join(r.dir, fmt.Sprintf("tests-%d-%t", i, race))
		args := []string{"test", "-c", "-vet=off", "-tags", "faults", fmt.Sprint("-race=", race), "-o", dir + "/"}
		for _, s := range batch {
			args = append(args, s.ImportPath)
		}
		_, err := runGo(ctx, batch[0].Module.Dir, race, args...)
		if err != nil {
			r.report.addBroken(err)
		}
		for _, s := range batch {
			program := filepath.Join(dir, s.program())
			_, missing := os.Stat(program)
			if err != nil && missing != nil {
				continue
			}
			listing.Go(func() error {
				found, err := r.list(ctx, s, program, race)
				mu.Lock()
				defer mu.Unlock()
				jobs = append(jobs, found...)
				return err
			})
		}
	}
	err := listing.Wait()
	if err != nil {
		r.report.addBroken(err)
	}
	return jobs
}

func (r *runner) list(ctx context.Context, s source, program string, race bool) (jobs []job, err error) {
	top, lost := os.Getwd()
	pkg, outside := filepath.Rel(top, s.Dir)
	exit := r.cores.Run(ctx, lane.Process{Words: []string{program, "-test.list=."}, Dir: s.Dir, Env: r.environment(), Limit: timed.limit(len(r.cores))})
	err = errors.Join(lost, outside, exit.Err)
	if err != nil {
		return nil, fmt.Errorf("listing the tests of %s: %w\n%s", s.ImportPath, err, exit.Printed)
	}
	for _, name := range listed.FindAllString(exit.Printed, -1) {
		jobs = append(jobs, newJob(pkg, name, program, race))
	}
	if len(jobs) == 0 && s.mayDeclare(alwaysListed) {
		return nil, fmt.Errorf("%s lists none of its tests: see that its TestMain runs them", s.ImportPath)
	}
	return jobs, nil
}

// runGo runs the go command. Only the race detector needs cgo.
func runGo(ctx context.Context, dir string, cgo bool, args ...string) ([]byte, error) {
	var complaints bytes.Buffer
	command := exec.CommandContext(ctx, "go", args...)
	command.Dir = dir
	command.Stderr = &complaints
	command.Env = append(command.Environ(), "CGO_ENABLED=0")
	if cgo {
		command.Env = append(command.Env, "CGO_ENABLED=1")
	}
	printed, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%sgo %s: %w", &complaints, args[0], err)
	}
	return printed, nil
}
