package archive

import (
	"os"
	"syscall"
	"testing"

	"ledgerline/meta"
)

func TestAGetResumesPastAFileThatItsOwnerCannotRead(t *testing.T) {
	if os.Geteuid() == 0 { // root can read any file
		const nobody = 65534
		must(0, syscall.Setresuid(nobody, nobody, 0))
		t.Cleanup(func() { must(0, syscall.Setresuid(0, 0, 0)) })
	}
	r := newRig(t)
	r.shell("mkdir t t/d; echo deed > t/f; ln t/f t/g; echo deed > t/h; echo deed > t/d/f")
	r.put("t", "/t")
	for path, mode := range map[string]uint32{"/t/f": 0o200, "/t/h": 0, "/t/d": 0o300} {
		must(r.client.Do(t.Context(), &meta.Request{Op: meta.OpSetAttr, Path: path, Set: meta.SetMode, Mode: mode}))
	}
	const showModes, modes = "cd back; stat -c %a f g h d", "200\n200\n0\n300\n"
	for _, run := range []string{"the first copy", "the rerun"} {
		r.get("/t", "back")
		r.failed(nil)
		r.equal(run, r.shell(showModes), modes)
		r.equal(run, r.shell("stat -c %s back/f"), "5\n")
	}

	r.shell("touch -r back/h time; chmod 200 back/h; echo hers > back/h; chmod 0 back/h; touch -r time back/h")
	r.get("/t", "back")
	r.failed(map[string]error{"/t/h": ErrTaken})
	r.equal("beside other contents", r.shell(showModes), modes)
	r.equal("those", r.shell("chmod 400 back/h; cat back/h"), "hers\n")
}
