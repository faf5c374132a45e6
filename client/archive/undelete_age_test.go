package archive

import (
	"testing"
	"time"

	"ledgerline/meta"
)

func TestAGrownFileOfUnknownAgeIsNamedAndLeftAlone(t *testing.T) {
	for name, prepare := range map[string]func(*rig) (since time.Time){
		"an old one that was touched": func(r *rig) time.Time {
			r.shell("printf good > f; chmod 644 f")
			r.put("f", "/t/f")
			since := time.Now()
			now := time.Now().UnixNano()
			r.send(meta.Request{Op: meta.OpSetAttr, Path: "/t/f", Set: meta.SetAtime | meta.SetMtime, Atime: now, Mtime: now})
			return since
		},
		"a new one with old times": func(r *rig) time.Time {
			since := time.Now()
			r.shell("printf good > f; chmod 644 f; touch -d 2020-01-01 f")
			r.put("f", "/t/f")
			return since
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.mkdir("/t", 0o755)
			how := Restoration{Since: prepare(r), Replace: true}
			r.overwrite("/t/f", "good and more")
			r.create("/t/new", "new", 0o644)
			must(r.undelete(how, "/t", ""))
			r.failed(map[string]error{"/t/f": errAgeless})
			r.equal("the size", must(r.client.Stat(t.Context(), "/t/f")).Size, uint64(len("good and more")))
			must(r.undelete(how, "/t/f", ""))
			r.equal("the size once it is named", must(r.client.Stat(t.Context(), "/t/f")).Size, uint64(len("good")))
		})
	}
}
