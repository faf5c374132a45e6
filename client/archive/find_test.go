package archive

import (
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestFindAndDiskUsageAgreeWithGNU(t *testing.T) {
	r := newRig(t)
	r.shell(sample + `; echo raw > $'not\xffutf8'`)
	r.put("t", "/t")
	for gnu, conditions := range map[string][]string{
		"":                               nil,
		"-type f -size +102400c":         {"type", "f", "size", "+100KiB"},
		"! -type d -size 102400c":        {"size", "102400c"},
		"-type f -size -5c -size +0c":    {"type", "file", "size", "-5", "size", "+0"},
		"-type l,p":                      {"type", "l,p"},
		"-name '*.txt'":                  {"name", "*.txt"},
		"-iname '*.txt'":                 {"iname", "*.txt"},
		"-name '*d*'":                    {"name", "*d*"},
		"-name '[!a-m]*e'":               {"name", "[!a-m]*e"},
		"-name '[[:digit:]=]*'":          {"name", "[[:digit:]=]*"},
		`-name '\[x]'`:                   {"name", `\[x]`},
		`-name '*[]\\]*'`:                {"name", `*[]\\]*`},
		"-name 'new?line'":               {"name", "new?line"},
		"-name 'not*8'":                  {"name", "not*8"},
		"-name t":                        {"name", "t"},
		"! -newermt '2002-01-01 UTC'":    {"modified-before", "2002-01-01"},
		"-mtime -30":                     {"modified-after", "30d"},
		fmt.Sprint("-uid ", os.Getuid()): {"user", fmt.Sprint(os.Getuid())},
	} {
		want := strings.Split(r.shell("find t "+gnu+` -printf '/%p\0' | LC_ALL=C sort -z`), "\x00")
		r.equal(gnu, slices.Sorted(slices.Values(r.find("/t", Query{}, conditions...))), want[:len(want)-1])
	}
	r.equal("depth", fmt.Sprintln(len(r.find("t", Query{MaxDepth: new(1)}))), r.shell("find t -maxdepth 1 -printf x | wc -c"))

	for links, filter := range map[bool]string{false: "sort -u", true: "cat"} {
		var got Usage
		must(0, DiskUsage(t.Context(), r.client, "/t", Measure{CountLinks: links}, r, func(u Usage) error {
			got = u
			return nil
		}))
		r.equal("du", fmt.Sprintln(got.Files, got.Bytes), r.shell(`find t -type f -printf '%i %s\n' | `+filter+` | awk '{n++; s+=$2} END {print n, s}'`))
	}
	r.failed(nil)
}

func TestFindSeesAttributesRetentionAndInheritedHolds(t *testing.T) {
	r := newRig(t)
	ctx, s := t.Context(), r.session
	must(s.MkdirAll(ctx, "/site/vault", 0o755))
	must(s.MakeVault(ctx, "/site/vault", meta.Compliance, time.Hour, time.Hour))
	must(s.MkdirAll(ctx, "/site/vault/1871/box", 0o755))
	for _, path := range []string{"/site/outside", "/site/vault/1871/box/deed", "/site/vault/other"} {
		must(s.Create(ctx, path, 0o644, client.Content{Size: 1}))
	}
	long := strings.Repeat("v", 5000)
	must(s.SetXattr(ctx, "/site/outside", "user.note", long))
	must(s.SetXattr(ctx, "/site/vault/other", "user.note", "short"))
	must(s.Retain(ctx, "/site/outside", meta.Governance, time.Now().AddDate(5, 0, 0)))
	must(s.Hold(ctx, "/site", "wide"))
	must(s.Hold(ctx, "/site/vault/1871", "narrow"))

	r.equal("wide", r.find("/", Query{Hold: "wide"}, "type", "f"), []string{"/site/vault/1871/box/deed", "/site/vault/other"})
	r.equal("narrow", r.find("/", Query{Hold: "narrow"}), []string{"/site/vault/1871", "/site/vault/1871/box", "/site/vault/1871/box/deed"})
	r.equal("from beneath", r.find("/site/vault/1871/box", Query{Hold: "wide"}), []string{"/site/vault/1871/box", "/site/vault/1871/box/deed"})
	r.equal("any value", r.find("/", Query{}, "xattr", "user.note"), []string{"/site/outside", "/site/vault/other"})
	r.equal("a long value", r.find("/", Query{}, "xattr", "user.note="+long), []string{"/site/outside"})
	r.equal("retention", r.find("/", Query{}, "retention", "governance", "retention-ends-after", "4y", "retention-ends-before", "6y"), []string{"/site/outside"})
	r.equal("not ending", r.find("/", Query{}, "retention-ends-before", "4y"), []string(nil))

	must(s.Chmod(ctx, "/site/vault/1871", 0o700))
	r.become(gatewaytest.User)
	r.equal("a user", r.find("/site/vault", Query{Held: true}), []string{"/site/vault/1871", "/site/vault/other"})
	r.failed(map[string]error{"/site/vault/1871": meta.AccessDenied})
}

func TestAnInventoryKeepsUsersTextAsText(t *testing.T) {
	r := newRig(t)
	must(r.session.Symlink(t.Context(), "=cmd|' /C calc'!A0", "/a,\"b\";=1+1"))
	must(r.session.Symlink(t.Context(), "../plain", "/not\xffutf8"))
	must(r.session.Create(t.Context(), "/z", 0o640, client.Content{Size: 7}))
	must(r.session.Hold(t.Context(), "/z", "007"))
	var text strings.Builder
	inventory := NewInventory(&text)
	must(0, Find(t.Context(), r.client, "/", &Query{WithHolds: true}, r, inventory.Write))
	must(0, inventory.Flush())
	var got []string
	for _, row := range must(csv.NewReader(strings.NewReader(text.String())).ReadAll())[2:] {
		got = append(got, row[0], row[12]+row[13])
	}
	r.equal("cells", got, []string{"/a,\"b\";'=1+1", "'=cmd|' /C calc'!A0", `"/not\xffutf8"`, "../plain", "/z", "'007"})
}

func TestAnInventoryHasTheSumOfAnEmptyFile(t *testing.T) {
	var text strings.Builder
	inventory := NewInventory(&text)
	must(0, inventory.Write(Match{Entry: &walk.Entry{Name: "/f", Attr: meta.Attr{Type: meta.TypeFile}}}))
	must(0, inventory.Flush())
	if !strings.Contains(text.String(), fmt.Sprintf(",%x,", sha256.Sum256(nil))) {
		t.Errorf("it has not:\n%s", &text)
	}
}

func TestFindTellsApartBytesThatAreNotUTF8(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{"\xea\xee.doc", "\xf3\xf1.doc", "\ufffd\ufffd.doc"} {
		r.send(meta.Request{Op: meta.OpCreate, Path: name})
	}
	r.equal("two bytes", r.find("/", Query{}, "name", "\xea\xee*"), []string{"/\xea\xee.doc"})
	r.equal("a range, in any case", r.find("/", Query{}, "iname", "[\xf0-\xff]?.DOC"), []string{"/\xf3\xf1.doc"})
	r.equal("the replacement character", r.find("/", Query{}, "name", "\ufffd*"), []string{"/\ufffd\ufffd.doc"})
}

func TestFindDemandsEveryHoldThatIsNamed(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{"a", "b", "ab"} {
		r.send(meta.Request{Op: meta.OpCreate, Path: name})
		for _, hold := range name {
			must(r.session.Hold(t.Context(), name, string(hold)))
		}
	}
	r.equal("both", r.find("/", Query{}, "hold", "a", "hold", "b"), []string{"/ab"})
}

func TestFindPrintsPathsThatLeadToWhatItFound(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/year/{scans,drafts} t/drafts; touch t/{year/,}drafts/deed; ln -s year/scans t/current; ln -s drafts t/year/link")
	r.put("t", "/t")
	r.equal("after a symlink", r.find("/t/current/../drafts", Query{}, "type", "f"), []string{"/t/year/drafts/deed"})
	r.equal("a final symlink", r.find("/t/current/../link", Query{}), []string{"/t/year/link"})
	typed := &walk.Entry{Name: "/t/current/../drafts/"}
	r.equal("beneath a top as it was typed", typed.Child("deed", new(meta.Attr)).Path(), "/t/current/../drafts/deed")
}

func TestANameThatIsNotUTF8CarriesNoFormulaIntoTheInventory(t *testing.T) {
	got, want := textCell("/caf\xe9;=1+1;.txt"), `"/caf\xe9;'=1+1;.txt"`
	if got != want {
		t.Errorf("the cell is %s, want %s", got, want)
	}
}
