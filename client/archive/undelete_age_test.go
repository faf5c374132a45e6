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

func TestAFileOfUnknownAgeThatGrewAndThenWentIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(*rig)
		want string
	}{
		"removed":     {func(r *rig) { r.send(meta.Request{Op: meta.OpUnlink, Path: "/t/f"}) }, "good and more"},
		"overwritten": {func(r *rig) { r.overwrite("/t/f", "bad") }, "good and more"},
		"undone":      {func(r *rig) { r.overwrite("/t/f", "good") }, "good"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.mkdir("/t", 0o755)
			r.shell("printf good > f; chmod 644 f")
			r.put("f", "/t/f")
			how := Restoration{Since: time.Now(), Replace: true}
			now := time.Now().UnixNano()
			r.send(meta.Request{Op: meta.OpSetAttr, Path: "/t/f", Set: meta.SetAtime | meta.SetMtime, Atime: now, Mtime: now})
			r.overwrite("/t/f", "good and more")
			c.end(r)
			r.create("/t/new", "new", 0o644)
			must(r.undelete(how, "/t", ""))
			r.failed(map[string]error{"/t/f": errAgeGuessed})
			r.equal("its text", r.text("/t/f"), c.want)
		})
	}
}
