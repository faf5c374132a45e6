package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	kernel "github.com/landlock-lsm/go-landlock/landlock/syscall"
)

func TestAConfinedFrontEndReachesOnlyItsFolders(t *testing.T) {
	const variable = "CONFINED_IN"
	dir := os.Getenv(variable)
	if dir != "" {
		checkConfinement(t, dir)
		return
	}
	_, err := kernel.LandlockGetABIVersion()
	if err != nil {
		t.Skip("the kernel has no Landlock")
	}
	dir = t.TempDir()
	for _, name := range []string{"keys", "store", "admin"} {
		err = errors.Join(err, os.Mkdir(filepath.Join(dir, name), 0o700), os.WriteFile(filepath.Join(dir, name, "file"), nil, 0o600))
	}
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), variable+"="+dir)
	printed, childErr := child.CombinedOutput()
	if err != nil || childErr != nil {
		t.Errorf("%v, %v:\n%s", err, childErr, printed)
	}
}

func checkConfinement(t *testing.T, dir string) {
	err := confine(dir+"/keys", []string{dir + "/store"})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		path string
		flag int
		want error
	}{
		{dir + "/keys/file", os.O_RDONLY, nil},
		{dir + "/store/new", os.O_RDWR | os.O_CREATE, nil},
		{dir + "/keys/file", os.O_WRONLY, fs.ErrPermission},
		{dir + "/admin/file", os.O_RDONLY, fs.ErrPermission},
		{fmt.Sprintf("/proc/%d/mem", os.Getppid()), os.O_RDONLY, fs.ErrPermission},
	} {
		_, err := os.OpenFile(c.path, c.flag, 0o600)
		if !errors.Is(err, c.want) {
			t.Errorf("opening %s gave %v, want %v", c.path, err, c.want)
		}
	}
}
