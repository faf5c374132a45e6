package archive

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

func (r *rig) localXattr(path, name string) string {
	file := must(os.Open(r.local(path)))
	defer file.Close()
	value, _ := readXattr(file, name) // one that is missing is empty
	return value
}

func TestARepeatedCopyKeepsNewHardLinks(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; cd t; echo same | tee a b; for i in {1..12}; do echo $i > old$i; ln -s $i sym$i; done")
	r.put("t", "/t")
	r.get("/t", "back")
	r.shell("cd t; ln -f a b; for i in {1..12}; do ln old$i new$i; ln -P sym$i also$i; done")
	r.put("t", "/t")
	for _, name := range []string{"fresh", "back"} {
		r.get("/t", name)
		r.sameTrees("t", name)
	}
	r.failed(nil)
}

func TestPutNamesALinkThatItCannotMakeSafely(t *testing.T) {
	for name, bar := range map[string]meta.Request{
		"a writer":     {Op: meta.OpOpen, Access: meta.Write},
		"an attribute": {Op: meta.OpSetXattr, Name: "user.shelf", Value: "7"},
		"a hold":       {Op: meta.OpHold, Name: "case"},
	} {
		r := newRig(t)
		r.shell("mkdir t; cd t; echo same > a; cp -p a b")
		r.put("t", "/t")
		second := "t/" + strings.Fields(r.shell("ln -f t/a t/b; ls -U t"))[1]
		bar.Path = "/" + second
		r.send(bar)
		before := r.lstat(bar.Path).Inode
		r.put("t", "/t")
		r.failed(map[string]error{second: errNotLinked})
		r.equal(name, r.lstat(bar.Path).Inode, before)
	}
}

func TestGetNamesALinkThatItCannotMakeSafely(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t back; echo same > t/a; for f in b c; do ln t/a t/$f; cp -p t/a back/$f; done")
	r.put("t", "/t")
	writer := must(os.OpenFile(r.local("back/b"), os.O_WRONLY, 0))
	defer writer.Close()
	must(0, unix.Setxattr(r.local("back/c"), "user.shelf", []byte("7"), 0))
	r.get("/t", "back")
	r.failed(map[string]error{"/t/b": errNotLinked, "/t/c": errNotLinked})
	r.equal("links", r.shell("stat -c %h back/*"), "1\n1\n1\n")
}

func TestGetUpdatesTheExtendedAttributesOfALinkedFile(t *testing.T) {
	for _, top := range []string{"/t", "/t/"} {
		r := newRig(t)
		r.shell("mkdir t; echo deed > t/a; ln t/a t/b")
		r.put("t", "/t")
		r.get(top, "back")
		must(0, unix.Setxattr(r.local("back/a"), "user.shelf", []byte("7"), 0))
		for _, class := range []string{"public", "secret"} {
			r.send(meta.Request{Op: meta.OpSetXattr, Path: "/t/a", Name: "user.class", Value: class})
			r.get(top, "back")
			r.equal("attributes", r.localXattr("back/b", "user.class")+r.localXattr("back/b", "user.shelf"), class+"7")
		}
		r.equal("copied again", r.get(top, "back").Copied, uint64(0))
		r.sameTrees("t", "back")
		r.failed(nil)
	}
}
