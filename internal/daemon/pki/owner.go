//go:build unix

package pki

import (
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// What root writes among a user's keys must stay hers, or a renewal would lock her out.

// statOf follows no link. It returns nil if there is no such file.
func statOf(path string) *syscall.Stat_t {
	info, err := os.Lstat(path)
	if err != nil {
		return nil
	}
	return info.Sys().(*syscall.Stat_t)
}

func isFile(stat *syscall.Stat_t) bool {
	return stat != nil && stat.Mode&syscall.S_IFMT == syscall.S_IFREG
}

// modelFor returns the file whose owner and group a new one at path is to have, or nil. That is the one that it replaces,
// or a key beside it. Where others may write, it counts only if it is the folder's owner's, since anybody may have planted it.
func modelFor(path string) *syscall.Stat_t {
	dir := filepath.Dir(path)
	folder := statOf(dir + "/.")
	if os.Geteuid() != 0 || folder == nil {
		return nil
	}
	old := statOf(path)
	if isFile(old) && (old.Uid == folder.Uid || folder.Uid == 0 && folder.Mode&0o022 == 0) {
		return old
	}
	if folder.Uid == 0 {
		return nil
	}
	others, _ := os.ReadDir(dir) // without them, the file stays root's
	for _, other := range others {
		kind := filepath.Ext(other.Name())
		if kind != ".pem" && kind != ".toml" && kind != filepath.Ext(path) {
			continue
		}
		if stat := statOf(filepath.Join(dir, other.Name())); isFile(stat) && stat.Uid == folder.Uid {
			return stat
		}
	}
	return nil
}

// handOver gives the draft of a file to those who could read the one before.
func handOver(draft *os.File, path string) error {
	model := modelFor(path)
	if model == nil || model.Uid == 0 && model.Gid == 0 {
		return nil
	}
	err := draft.Chown(int(model.Uid), int(model.Gid))
	// Only a file that was itself opened to its group stays so.
	if old := statOf(path); err == nil && old != nil && old.Ino == model.Ino && model.Mode&0o040 != 0 {
		err = draft.Chmod(0o640)
	}
	return err
}

// keepOwner is handOver for a key, which goes to nobody who did not hold the one before.
func keepOwner(draft *os.File, path string) error {
	old, model := statOf(path), modelFor(path)
	if old == nil || model == nil || old.Ino != model.Ino {
		return nil
	}
	return handOver(draft, path)
}

// areNewToFoldersOwner reports whether root is writing into the folder
// of a user who does not hold this cluster's certificate of the same name there.
func (c *Credentials) areNewToFoldersOwner(certificate string) bool {
	folder, old := statOf(filepath.Dir(certificate)+"/."), statOf(certificate)
	if os.Geteuid() != 0 || folder != nil && folder.Uid == 0 {
		return false
	}
	if folder == nil || !isFile(old) || old.Uid != folder.Uid {
		return true
	}
	held, err := ReadCertificate(certificate)
	if err != nil {
		return true
	}
	holder, holderErr := CallerOf(held)
	caller, callerErr := CallerOf(c.Certificate)
	if holderErr != nil || callerErr != nil || holder.Name != caller.Name {
		return true
	}
	// After an import her last one is another authority's, and a key that acts as herself gives her nobody else's rights.
	actsAsHer := !caller.Admin && caller.UID == folder.Uid
	signed := func(by *x509.Certificate) bool { return held.CheckSignatureFrom(by) == nil }
	return !actsAsHer && !slices.ContainsFunc(c.Trust.Ever().Authorities, signed)
}

// WriteLike is WritePrivate into a folder that may be new. Root gives both to the owner of another file.
func WriteLike(other, path string, data []byte) error {
	model := statOf(other)
	if os.Geteuid() != 0 || model == nil || model.Uid == 0 {
		return WritePrivate(path, data)
	}
	give := func(f *os.File) error { return f.Chown(int(model.Uid), int(model.Gid)) }
	err := os.Mkdir(filepath.Dir(path), 0o700)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	isNew := err == nil
	folder, err := os.OpenFile(filepath.Dir(path), syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer folder.Close()
	if isNew {
		err = give(folder)
	}
	return errors.Join(err, replace(path, data, give))
}
