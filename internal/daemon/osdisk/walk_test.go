package osdisk

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

func TestNoNameKeepsANodeFromSettlingItsFolder(t *testing.T) {
	dir := t.TempDir()
	err := errors.Join(os.Mkdir(dir+"/\xff", 0o700), os.WriteFile(dir+"/\xff/\xfe", []byte("a"), 0o600))
	if err != nil {
		t.Skip("this file system refuses such names: ", err)
	}
	err = errors.Join(Dir(dir).SyncNames(), Dir(dir).Settle())
	if err != nil {
		t.Fatal(err)
	}
}

func TestAWalkStaysWithinItsFolderAndItsBounds(t *testing.T) {
	outside := t.TempDir()
	for depth, want := range map[int]error{maxDepth: nil, maxDepth + 1: ErrOvergrown} {
		dir := t.TempDir()
		err := errors.Join(os.MkdirAll(dir+strings.Repeat("/d", depth), 0o700), os.Symlink(filepath.Dir(outside), dir+"/link"))
		if err != nil {
			t.Fatal(err)
		}
		visited := 0
		err = Dir(dir).Walk(t.Context(), func(*Entry) error {
			visited++
			return nil
		})
		if err != want || visited != maxDepth+2 {
			t.Errorf("with %d levels it visited %d entries: %v", depth, visited, err)
		}
	}
}

func TestAWipeOfManyFilesGivesUpWhenToldAndCanBeFinished(t *testing.T) {
	dir := t.TempDir()
	for i := range 3 * namesAtOnce {
		err := os.WriteFile(filepath.Join(dir, strconv.Itoa(i)), nil, 0o600)
		if err != nil {
			t.Fatal(err)
		}
	}
	ended, end := context.WithCancel(t.Context())
	end()
	err := Dir(dir).WipeUntil(ended)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("told to give up: %v", err)
	}
	err = Dir(dir).Wipe()
	left, _ := os.ReadDir(dir)
	if err != nil || len(left) > 0 {
		t.Errorf("%d files are left: %v", len(left), err)
	}
}
