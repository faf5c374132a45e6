package archive

import (
	"errors"
	"os"
	"testing"

	"ledgerline/meta"
)

func TestUndeleteRefusesDamageUntilARepairHasReachedTheTrash(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; for name in removed overwritten lost; do echo $name > t/$name; done")
	r.put("t", "/t")
	r.shell("cp -a " + r.where + " second")
	r.damage("/t/removed")
	r.damage("/t/overwritten")
	must(0, os.Remove(r.blobOf("/t/lost")))
	r.removeTree("/t/removed")
	r.removeTree("/t/lost")
	r.overwrite("/t/overwritten", "sound")
	paths := []string{"/t/lost", "/t/overwritten", "/t/removed"}
	for _, path := range paths {
		must(r.undelete(Restoration{}, path, ""))
		r.failed(map[string]error{path: errLostInTrash})
	}
	r.equal("the sound file", r.text("/t/overwritten"), "sound")
	_, err := r.client.Stat(t.Context(), "/t/removed")
	r.equal("that no damage came back", errors.Is(err, meta.NotFound), true)

	_, result, err := r.verify(r.repairing(), "/")
	r.equal("the repair", []any{result.Repaired, result.Files, err}, []any{uint64(3), uint64(1), nil})
	for _, path := range paths {
		must(r.undelete(Restoration{}, path, ""))
		r.equal(path, "/t/"+r.text(path), path+"\n")
	}

	r.damage("/t/removed")
	found, _, err := r.verify(r.repairing(), "/t")
	r.equal("the repair of what came back, from the earlier copy", []any{found, err}, []any{[]string{"repaired /t/removed"}, nil})
	r.failed(nil)
	r.warned(nil)
}
