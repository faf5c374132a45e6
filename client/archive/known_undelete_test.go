//go:build known

package archive

import (
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestANewCopyWithAnOldAtimeAndALinkOutsideFailsNoUndelete(t *testing.T) {
	r := newRig(t)
	r.become(gatewaytest.User)
	r.mkdir("/t", 0o755)
	how := Restoration{Since: time.Now(), Replace: true}
	r.create("/t/new", "new", 0o644)
	r.send(meta.Request{Op: meta.OpLink, Path: "/t/new", ToPath: "/link"})
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "/t/new", Set: meta.SetAtime, Atime: 1})
	r.create("/t/f", "f", 0o644)
	r.removeTree("/t/f")
	if _, err := r.undelete(how, "/t", ""); len(r.failures) > 0 {
		t.Errorf("a new file was taken for an overwritten one: %v (%v)", r.failures, err)
	}
}

func TestAFileStaysPrivateIfItsDirectoryWasOpenedAfterItsRemoval(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o700)
	r.create("/t/secret", "secret", 0o644)
	r.removeTree("/t/secret")
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "/t", Set: meta.SetMode, Mode: 0o755})
	_, err := r.undelete(Restoration{}, "/t", "")
	if back, absent := r.client.Stat(t.Context(), "/t/secret"); absent == nil && back.Mode&0o044 != 0 {
		t.Errorf("everybody can now read the file (%v)", err)
	}
}

func TestAnOverwriteThatLeftNoRecordIsNamedAfterTheSwitch(t *testing.T) {
	r := newRigOn(t, gatewaytest.StartUnder(t, 1, meta.Rules6))
	r.mkdir("/t", 0o755)
	r.send(meta.Request{Op: meta.OpCreate, Path: "/t/empty", Mode: 0o644})
	r.create("/t/f", "f", 0o644)
	how := Restoration{Since: time.Now(), Replace: true}
	r.send(saving("/t/empty", "junk"))
	r.removeTree("/t/f")
	r.cell.Follow(meta.Rules7)
	gatewaytest.Eventually(t, "the switch shows", func() bool { return must(r.client.RecordsEveryOverwrite(t.Context(), 0)) })
	if _, err := r.undelete(how, "/t", ""); err == nil && len(r.failures) == 0 && r.lstat("/t/empty").Size > 0 {
		t.Error("the overwrite was passed over in silence")
	}
}
