package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"ledgerline/internal/daemon/pki"
)

// A file that is missing may only be in the safe, or on a disk that is not mounted. So it is
// made anew only in a folder that holds nothing which is written after it.

// CheckIntact refuses a deployment's folder that has lost its authority or its layout.
func (f Folder) CheckIntact() error {
	err := f.require(authorityName, layoutName, "machines", "admin", ClientConfigName)
	if err == nil {
		err = f.require(layoutName, "machines", "admin", ClientConfigName)
	}
	if err != nil {
		return err
	}
	return f.checkOwn(authorityName)
}

// CheckLocalIntact is CheckIntact for the folder of `up`. An import leaves a layout and data there, but no authority yet.
func (f Folder) CheckLocalIntact() error {
	authority := filepath.Join("keys", authorityName)
	err := f.require(authority, "admin", ClientConfigName, layoutName)
	if err == nil {
		err = f.require(LocalLayoutName, "admin", ClientConfigName, layoutName)
	}
	if err != nil {
		return err
	}
	return f.checkOwn(authority)
}

// require fails if a file is missing although one of the later ones is there.
func (f Folder) require(name string, later ...string) error {
	_, err := os.Stat(f.path(name))
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, sign := range later {
		if f.has(sign) {
			return fmt.Errorf("%s is missing, although %s shows that the folder has a cluster: put it back, or use a new folder for a new cluster",
				f.path(name), sign)
		}
	}
	return nil
}

func (f Folder) has(name string) bool {
	_, err := os.Lstat(f.path(name))
	return err == nil
}

// checkOwn refuses an authority that is not the one whose administrator the folder has.
func (f Folder) checkOwn(name string) error {
	admin, err := pki.ReadCredentials(f.path(adminAuthority), f.path(adminCertificate), f.path(adminKey))
	if err != nil {
		return nil // it is issued again
	}
	authority, err := pki.ReadAuthority(f.path(name))
	if err == nil && !authority.Trust().SameCluster(admin.Trust) {
		err = fmt.Errorf("%s is another cluster's than the keys in %s: put the right one back", f.path(name), f.path("admin"))
	}
	return err
}
