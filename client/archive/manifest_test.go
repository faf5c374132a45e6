package archive

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/meta"
)

func (r *rig) putChecked(local, remote, manifest string) Totals {
	deposit := &Deposit{Session: r.session, Store: r.store, Manifest: must(ReadManifest(r.local(manifest), r.local(local)))}
	return must(Put(r.Context(), deposit, r.local(local), remote, r))
}

func TestManifestsAreReadAsPeopleSaveThem(t *testing.T) {
	r := newRig(t)
	r.shell(`mkdir -p t/sub; cd t; echo 1 > 'two words'; echo 2 > sub/f; echo 3 > $'caf\xc3\xa9'; : > none; ln sub/f link`)
	const list = "(cd t; find . -type f -print0 | xargs -0 %s)"
	plain := fmt.Sprintf(list, "sha256sum")
	for i, script := range []string{
		plain,
		fmt.Sprintf(list, "sha256sum --tag"), fmt.Sprintf(list, "sha256sum --binary"), fmt.Sprintf(list, "sha256sum --zero"),
		fmt.Sprintf(list, "md5sum"), fmt.Sprintf(list, "sha512sum"), fmt.Sprintf(list, "b2sum --tag"),
		"find t -type f -exec sha256sum {} +", "find $(pwd -P)/t -type f -exec sha256sum {} +",
		`printf '\xef\xbb\xbf# made by hand\r\n\r\n'; ` + plain + ` | sed 's/$/\r/; s/^[0-9a-f]*/\U&/; s|\./||; s|/|\\|'`,
		plain + " | iconv -t UTF-16",
		plain + ` | sed 's/  /\t/; s/$/ /' | head -c -1`,
		plain + ` | sed 's/\xc3\xa9/e\xcc\x81/'`,
		plain + ` | tr '\n' '\r'`,
	} {
		r.shell("{ " + script + "; } > sums")
		r.equal(script, r.putChecked("t", fmt.Sprint("/", i), "sums").Copied, uint64(5))
		r.failed(nil)
	}
	r.shell(plain + " > sums")
	r.equal("a second run", r.putChecked("t", "/0", "sums").Unchanged, uint64(5))
	r.shell("sha256sum t/sub/f t/none > sums")
	r.equal("one file of a list", r.putChecked("t/sub/f", "/single", "sums").Copied, uint64(1))
	r.failed(nil)

	for text, want := range map[string]string{"": "lists nothing", "\n\nabc  t/f": "line 3 is not", strings.Repeat("a", 64) + "  none\n" + strings.Repeat("b", 64) + "  ./none": "lines 1 and 2"} {
		r.shell(fmt.Sprintf("printf %q > sums", text))
		_, err := ReadManifest(r.local("sums"), r.local("t"))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestOnlyWhatMatchesAManifestIsDeposited(t *testing.T) {
	for _, sum := range []string{"sha256", "md5"} {
		r := newRig(t)
		r.shell(`mkdir -p t/data; cd t
			for f in good altered lost emptied; do echo $f > data/$f; done; ` + sum + `sum data/* > list
			echo $(echo x | ` + sum + `sum | cut -d' ' -f1) data/a%0Ab%25 >> list; echo x > $'data/a\nb%'
			echo other > data/altered; : > data/emptied; rm data/lost; echo extra > data/extra; ln data/good data/link`)
		must(r.session.Mkdir(t.Context(), "/v", 0o755))
		must(r.session.MakeVault(t.Context(), "/v", meta.Compliance, time.Hour, time.Hour))
		for _, top := range []string{"/b", "/v"} {
			r.putChecked("t", top, "t/list")
			r.failed(map[string]error{
				"t/data/altered": ErrMismatch, "t/data/emptied": ErrMismatch, "t/data/lost": ErrNotThere, "t/data/extra": ErrUnlisted, "t/data/link": ErrUnlisted,
			})
			r.equal(sum, r.find(top, Query{}, "type", "f"), []string{top + "/data/a\nb%", top + "/data/good", top + "/list"})
		}
	}
}

func TestALinkDoesNotPassForAFileThatAManifestLists(t *testing.T) {
	r := newRig(t)
	r.shell(`mkdir t; echo x > outside; cd t; for f in real other pipe dangling swapped; do echo $f > $f; done
		ln -s real near; ln -s ../outside far; sha256sum * > ../sums
		rm pipe; mkfifo pipe; ln -sf nowhere dangling; ln -sf other swapped; ln -s nowhere unlisted`)
	r.putChecked("t", "/t", "sums")
	r.failed(map[string]error{"t/far": ErrMismatch, "t/pipe": ErrMismatch, "t/dangling": ErrMismatch, "t/swapped": ErrMismatch})
	r.equal("deposited", r.find("/t", Query{}), []string{"/t", "/t/near", "/t/other", "/t/real", "/t/unlisted"})
}

func TestAManifestsPathsMayPassSymlinks(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p disk/{t,x}; ln -s disk data; ln -s disk/x side; echo 1 > disk/t/a; echo 2 > disk/t/b")
	for i, top := range []string{"$PWD/data/t", "data/t", "$PWD/side/../t"} {
		r.shell("sha256sum " + top + "/* > sums")
		r.equal(top, r.putChecked("side/../t", fmt.Sprint("/", i), "sums").Copied, uint64(2))
		r.failed(nil)
	}
	r.shell("{ (cd data/t; sha256sum a); sha256sum $PWD/data/t/b; } > sums; rm data/t/b")
	r.putChecked("data/t", "/short", "sums")
	r.failed(map[string]error{"data/t/b": ErrNotThere})
}

func TestABagTellsALineBreakFromItsEscape(t *testing.T) {
	r := newRig(t)
	r.shell(bagTools + "begin 0.97")
	for _, name := range []string{"a\nb", "a%0Ab"} {
		sum := sha256.Sum256([]byte(name))
		r.shell(fmt.Sprintf("printf %%s '%s' > 'bag/data/%[1]s'; printf %%s '%s' >> bag/manifest-sha256.txt", name, ManifestFormats["bagit"](sum[:], name)))
	}
	r.putChecked("bag", "/bag", "bag")
	r.failed(nil)
}
