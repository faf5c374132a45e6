package archive

import (
	"errors"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// newRigWithTrashedDeeds has a record in /deeds, and one beneath /ada/scratch, which is gone.
func newRigWithTrashedDeeds(t *testing.T) *rig {
	r := newRig(t)
	r.shell("mkdir -p deeds ada/scratch/deeds; echo only > deeds/1871; echo old > deeds/index; echo junk > ada/scratch/deeds/junk; chmod 777 ada")
	r.put("deeds", "/deeds")
	r.put("ada", "/ada")
	r.removeTree("/deeds/1871")
	r.overwrite("/deeds/index", "new")
	r.removeTree("/ada/scratch")
	return r
}

func TestADropTakesOnlyWhatTheListingShowedUnderItsPath(t *testing.T) {
	for _, maker := range []meta.User{gatewaytest.User.User, gatewaytest.Admin.User} {
		for _, path := range []string{"/ada/scratch/deeds", "/ada/scratch/", "/ada/scratch/."} {
			r := newRigWithTrashedDeeds(t)
			r.send(meta.Request{Op: meta.OpSetAttr, Path: "/ada", Set: meta.SetMode, Mode: 0o1777})
			r.send(meta.Request{Op: meta.OpSymlink, Path: "/ada/scratch", Value: "/", As: &maker})
			must(r.drop(path, anyRecord))
			r.equal("what stays of the deeds after "+path, r.trash("/deeds"), []string{"/deeds/1871 root", "/deeds/index root"})
			r.equal("that the junk stays", slices.Contains(r.trash("/ada"), "/ada/scratch/deeds/junk root"), false)
		}
	}
}

func TestNothingIsDroppedOrReplacedThroughASymlinkThatAUserChose(t *testing.T) {
	r := newRigWithTrashedDeeds(t)
	r.send(meta.Request{Op: meta.OpSymlink, Path: "/ada/hers", Value: "/deeds", As: &gatewaytest.User.User})
	r.send(meta.Request{Op: meta.OpSymlink, Path: "/ada/movable", Value: "/deeds"})
	r.send(meta.Request{Op: meta.OpSymlink, Path: "/by-hers", Value: "/ada/hers"})
	for _, path := range []string{"/ada/hers/", "/ada/movable/", "/by-hers/", "/ada/hers/../deeds/"} {
		_, dropped := r.drop(path, anyRecord)
		_, undone := r.undelete(Restoration{Since: time.Unix(1, 0), Replace: true}, path, "")
		_, copied := r.undelete(Restoration{}, "/deeds/1871", path+"index")
		_, put := Put(t.Context(), &Deposit{Session: r.session, Store: r.store}, r.local("deeds/"), path, r)
		for _, err := range []error{dropped, undone, copied, put} {
			if !errors.Is(err, ErrPlanted) {
				t.Errorf("%s gave %v", path, err)
			}
		}
	}
	r.equal("the trash", r.trash("/deeds"), []string{"/deeds/1871 root", "/deeds/index root"})
	r.equal("the live file", r.text("/deeds/index"), "new")
}
