package main

import (
	"context"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// changedTests returns, as PACKAGE:TEST, the tests whose own function is new since a commit or differs from it.
// What is not yet committed counts too.
func changedTests(ctx context.Context, commit string) (map[string]bool, error) {
	differing, err := runGit(ctx, "diff", "--name-only", "--no-renames", "--diff-filter=d", "-z", commit, "--", "*_test.go")
	if err != nil {
		return nil, err
	}
	untracked, err := runGit(ctx, "ls-files", "--others", "--exclude-standard", "-z", "--", "*_test.go")
	if err != nil {
		return nil, err
	}
	changed := map[string]bool{}
	for path := range strings.FieldsFuncSeq(differing+untracked, func(c rune) bool { return c == 0 }) {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		formerText, _ := runGit(ctx, "show", commit+":"+path) // a new file has none
		former := functionsIn(formerText)
		for name, source := range functionsIn(string(text)) {
			if former[name] != source {
				changed[filepath.Dir(path)+":"+name] = true
			}
		}
	}
	return changed, nil
}

// functionsIn returns the source of each function, by its name. It leaves errors of syntax to the compiler.
func functionsIn(text string) map[string]string {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, "", text, parser.SkipObjectResolution)
	if err != nil {
		return nil
	}
	functions := map[string]string{}
	for _, declared := range file.Decls {
		if f, is := declared.(*ast.FuncDecl); is && f.Recv == nil {
			functions[f.Name.Name] = text[files.Position(f.Pos()).Offset:files.Position(f.End()).Offset]
		}
	}
	return functions
}

func runGit(ctx context.Context, args ...string) (string, error) {
	var complaints strings.Builder
	command := exec.CommandContext(ctx, "git", args...)
	command.Stderr = &complaints
	printed, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%sgit %s: %w", &complaints, args[0], err)
	}
	return string(printed), nil
}
