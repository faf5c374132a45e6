package archive

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/meta"
)

// bagTools has shell functions. `sound` makes the folder bag with two manifests, and goes into it.
const bagTools = `
	declare_as() { printf 'BagIt-Version: %s\nTag-File-Character-Encoding: %s\n' "$1" "${2:-UTF-8}" > bagit.txt; }
	begin() { rm -rf bag; mkdir -p bag/data; (cd bag; declare_as "$@"); }
	list() { for sum; do find data ! -type d -print0 | sort -z | xargs -0r ${sum}sum > manifest-$sum.txt; done; }
	recode() { declare_as 1.0 $1; for f in manifest-* bag-info.txt; do iconv -t ${2:-$1} $f > new; mv new $f; done; }
	sound() {
		begin 1.0; cd bag; mkdir data/sub; echo one > data/a; echo two > $'data/sub/caf\xc3\xa9 b'
		echo 'Payload-Oxum: 8.2' > bag-info.txt; list md5 sha256
	}
`

func (r *rig) putBag(local, remote, manifest string) error {
	m, err := ReadManifest(r.local(manifest), r.local(local))
	if err == nil {
		_, err = Put(r.Context(), &Deposit{Session: r.session, Store: r.store, Manifest: m}, r.local(local), remote, r)
	}
	return err
}

func TestEveryFormOfBagIsDeposited(t *testing.T) {
	r := newRig(t)
	for i, change := range []string{
		"",
		"list sha1 sha224 sha384 sha512; b2sum data/a data/sub/* > manifest-blake2b.txt",
		`rm -r data/* bag-info.txt manifest-*; : > data/none
		 echo a7ffc6f8bf1ed76651c14756a061d662f580ff4de43b49fa82d80a4b80f8434a data/none > manifest-sha3256.txt
		 echo c672b8d1ef56ed28ab87c3622c5114069bdd3ad7b8f9737498d0c01ecef0967a data/none > manifest-sha512-256.txt`,
		"mkdir notes; echo x | tee notes/listed notes/unlisted; sha1sum *.txt notes/listed > tagmanifest-sha1.txt",
		"recode ISO-8859-1", "recode UTF-16", "recode UTF-16LE", "recode UTF-16 UTF-16BE", "recode cp1252",
		`sed -i 's/$/\r/' *.txt`, `sed -zi 's/\n/\r/g' *.txt`, `sed -zi 's/\n/\r/' *.txt`, "truncate -s -1 *.txt",
		`sed -i '1s/^/\xef\xbb\xbf/; s/  / \t  /' manifest-*`,
		`sed -i 's/\xc3\xa9/e\xcc\x81/; s|  data/| *./data/|' manifest-*`,
		`sed -i 's|/|\\|g' manifest-*`,
		`mv data/a $'data/a\r\n%'; sed -i 's|data/a|data/a%0D%0a%25|' manifest-*`,
		`rm bag-info.txt; echo 1 > data/%; echo 2 > data/%25; list md5 sha256; sed -i 's/%/%25/' manifest-*`,
		`rm bag-info.txt; echo 1 > data/%; echo 2 > data/%25; list md5 sha256; declare_as 0.97`,
		"mv data/a data/%25; list md5 sha256",
		"declare_as 0.97; sed -i 1d manifest-md5.txt; sed -i 1p manifest-sha256.txt",
		"echo 'http://example.invalid/a 4 data/a' > fetch.txt",
		`printf 'Note: not\n Payload-Oxum: 1.1\npayload-oxum :\n 8.2\n' > bag-info.txt`,
		"rm bag-info.txt; ln -s a data/link; ln data/a data/hard; list md5 sha256",
		"rm -r data/* bag-info.txt; list md5 sha256",
	} {
		r.shell(bagTools + "sound; " + change)
		top := fmt.Sprint("/", i)
		err := r.putBag("bag", top, "bag")
		if err != nil || len(r.failures) > 0 {
			t.Fatalf("%s: %v, %v", change, err, r.failures)
		}
		r.get(top, "back"+top)
		r.sameTrees("bag", "back"+top)
	}
}

func TestNothingOfABadBagIsDeposited(t *testing.T) {
	r := newRig(t)
	r.makeVault(time.Hour)
	for change, cause := range map[string]string{
		"echo eno > data/a; list sha256":                                "data/a: it does not match the manifest: its MD5",
		"echo eno > data/a; list md5":                                   "data/a: it does not match the manifest: its SHA-256",
		"cp manifest-sha256.txt manifest-sha3-256.txt":                  "its SHA3-256",
		"md5sum *.txt > tagmanifest-md5.txt; echo A: b >> bag-info.txt": "bag-info.txt: it does not match",
		"md5sum *.txt > tagmanifest-md5.txt; rm bag-info.txt":           "bag-info.txt: the manifest lists it",
		"rm data/a":                  "data/a: the manifest lists it",
		": > data/.DS_Store":         ".DS_Store: the manifest does not list it",
		"ln -s a data/link":          "link: the manifest does not list it",
		"sed -i 1d manifest-md5.txt": "data/a: the manifest does not list it (manifest-md5.txt)",
		"sed -i 1p manifest-md5.txt": "lines 1 and 2",
		"declare_as 0.97; sed -i '1{p;y/01234567/12345670/}' manifest-md5.txt": "its MD5",
		"cp manifest-md5.txt manifest-whirlpool.txt":                           `"whirlpool" cannot be checked`,
		"cp manifest-md5.txt tagmanifest-sha1.txt":                             "line 1 is not a sum of SHA-1",
		"md5sum bagit.txt >> manifest-md5.txt":                                 "outside the bag's folder data",
		"echo x > ../x; md5sum data/../../x > tagmanifest-md5.txt":             "outside the bag",
		"mv data/a ..; ln -s ../../a data/a":                                   "leads to none in the bag",
		"mv data/a a; ln -s $PWD/a data/a":                                     "passes outside the bag",
		"mv data/a a; ln -s ../../bag/a data/a":                                "passes outside the bag",
		"rm data/a; mkfifo data/a":                                             "no regular file",
		"mkfifo manifest-sha1.txt":                                             "no regular file",
		"echo 'Payload-Oxum: 9.2' >> bag-info.txt":                             "Payload-Oxum is 9.2",
		"echo 'Payload-Oxum: 8' > bag-info.txt":                                `Payload-Oxum "8"`,
		"echo 'http://example.invalid/a - data/a' > fetch.txt; rm data/a":      "fetch.txt lists",
		"echo 'http://example.invalid/c - data/c' > fetch.txt":                 "fetch.txt lists",
		"echo 'http://example.invalid/c - ../c' > fetch.txt":                   "outside the bag",
		"echo data/a > fetch.txt":                                              "line 1 is not a URL",
		"declare_as 2.0":                                                       `version "2.0"`,
		"declare_as 1.0 Klingon":                                               `encoding "Klingon"`,
		"sed -i 2d bagit.txt":                                                  "two lines",
		`sed -i '1s/^/\xef\xbb\xbf/' bagit.txt`:                                "byte order mark",
		"rm manifest-*":                                                        "no manifest-sha256.txt",
		"mv data payload":                                                      "no folder named data",
		"rm bagit.txt":                                                         "no bagit.txt",
	} {
		r.shell(bagTools + "sound; " + change)
		err := r.putBag("bag", "/vault/new/bag", "bag")
		said := fmt.Sprint(err)
		for path, failure := range r.failures {
			said += fmt.Sprintf("\n%s: %v", path, failure)
		}
		clear(r.failures)
		if err == nil || !strings.Contains(said, cause) {
			t.Errorf("%s: %s", change, said)
		}
		r.equal(change, r.find("/vault", Query{}), []string{"/vault"})
	}
}

func TestAnyPartOfABagStandsForAllOfIt(t *testing.T) {
	r := newRig(t)
	r.shell(bagTools + "sound")
	must(0, r.putBag("bag/data/sub", "/sub", "bag"))
	r.failed(nil)
	r.equal("the part", r.find("/sub", Query{}, "type", "f"), []string{"/sub/café b"})
	r.shell(bagTools + "sound; echo eno > data/a; list sha256")
	for _, local := range []string{"bag", "bag/data", "bag/data/sub"} {
		r.equal(local, r.putBag(local, "/bad", "bag/manifest-sha256.txt"), ErrBadBag)
		r.failed(map[string]error{"bag/data/a": ErrMismatch})
	}
}

func TestABagIsKnownThroughASymlinkAndWithoutItsDeclaration(t *testing.T) {
	r := newRig(t)
	r.shell(bagTools + "sound; echo eno > data/a; list sha256; ln -s bag/manifest-sha256.txt ../sums")
	r.equal("a symlink", r.putBag("bag/data", "/bad", "sums"), ErrBadBag)
	r.failed(map[string]error{"bag/data/a": ErrMismatch})
	for _, change := range []string{"mv bagit.txt BagIt.txt", "rm BagIt.txt bag-info.txt"} {
		r.shell("cd bag; " + change)
		r.equal(change, errors.Is(r.putBag("bag/data", "/bad", "bag/manifest-sha256.txt"), ErrBadBag), true)
	}
	r.shell("rm bag/manifest-md5.txt")
	r.equal("a lone list", r.putBag("bag/data", "/listed", "bag/manifest-sha256.txt"), nil)
	r.failed(nil)
}

func TestWhatChangesAfterABagsCheckIsNotDeposited(t *testing.T) {
	r := newRig(t)
	r.shell(bagTools + "sound")
	spoil := sync.OnceValue(func() error {
		return errors.Join(os.WriteFile(r.local("bag/bag-info.txt"), nil, 0), os.WriteFile(r.local("bag/manifest-sha1.txt"), nil, 0o644))
	})
	r.cell.BeforeEach(func(call *meta.Call) {
		if call.Path != "" {
			must(0, spoil())
		}
	})
	must(0, r.putBag("bag", "/bags/1", "bag"))
	r.failed(map[string]error{"bag/bag-info.txt": ErrMismatch, "bag/manifest-sha1.txt": ErrUnlisted})
}

func TestABagIsRefusedWhereItsCopyWouldBeInvalid(t *testing.T) {
	r := newRig(t)
	for i, c := range []struct {
		change, name string
		want         error
	}{
		{"mv data/a data/renamed; list md5 sha256", "data/a", errNotInBag},
		{"rm manifest-md5.txt", "manifest-md5.txt", errNotInBag},
		{"echo ONE > data/a; list md5 sha256", "data/a", ErrTaken},
	} {
		top := fmt.Sprint("/", i)
		r.shell(bagTools + "sound; echo left > notes.txt")
		must(0, r.putBag("bag", top, "bag"))
		r.removeTree(top + "/manifest-sha256.txt")
		if c.name != "manifest-md5.txt" {
			r.removeTree(top + "/manifest-md5.txt")
		}
		before := r.find(top, Query{})
		r.shell(bagTools + "sound; " + c.change)
		r.equal(c.change, r.putBag("bag", top, "bag"), ErrBadBag)
		r.failed(map[string]error{top + "/" + c.name: c.want})
		r.equal("the target", r.find(top, Query{}), before)

		r.removeTree(top + "/" + c.name)
		must(0, r.putBag("bag", top, "bag"))
		r.failed(nil)
	}
}

func TestABagMayHavePathsLongerThanTheSystemTakes(t *testing.T) {
	r := newRig(t)
	r.shell(bagTools + `begin 1.0; cd bag; name=$(printf %0200d 0); path=data
		for _ in {1..25}; do path+=/$name; done
		echo "$(echo deed | sha256sum | cut -c-64)  $path/f" > manifest-sha256.txt
		cd data; for _ in {1..25}; do mkdir $name; cd $name; done; echo deed > f`)
	r.equal("the outcome", r.putBag("bag", "/bag", "bag"), nil)
	r.failed(nil)
	r.equal("the payload", len(r.find("/bag/data", Query{}, "name", "f")), 1)
}
