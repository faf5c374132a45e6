package test

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

func TestAReceiptProvesADeposit(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, append([]string{"--cells", "2", "--gateways", "1"}, smallCell...)...)
	c.admin.run("vault", "create", "/deeds", "--mode", "compliance", "--period", "1h", "--settle", "200ms")
	c.admin.run("chmod", "777", "/deeds")
	c.admin.run("ln", "-s", "deeds", "/link")
	ada, local := c.user("ada", 1000), t.TempDir()
	setUp(t, os.MkdirAll(filepath.Join(local, "tree", "empty"), 0o755))
	const files = meta.MaxList + 1
	for i := range files {
		setUp(t, os.WriteFile(filepath.Join(local, "tree", fmt.Sprint(i)), []byte(strings.Repeat("text", 1-min(i, 1))), 0o644))
	}
	receipt := filepath.Join(local, "receipt")
	ada.run("put", filepath.Join(local, "tree"), "/link/1871", "--receipt", receipt)
	check := []string{"evidence", receipt, "--authority", filepath.Join(filepath.Dir(ada.config), "authority.pem")}
	printed, err := runAs("", check...)
	first := fmt.Sprintf("proven: /deeds/1871/0, 4 bytes, sha256 %x, compliance until", sha256.Sum256([]byte("text")))
	if err != nil || strings.Count(printed, "compliance until") != files || !strings.Contains(printed, first) {
		t.Fatalf("%v: %.1000s", err, printed)
	}

	text, err := os.ReadFile(receipt)
	setUp(t, err)

	c.admin.run("hold", "case", "/deeds")
	ada.run("put", filepath.Join(local, "tree", "0"), "/deeds/1871/0", "--receipt", receipt)
	if printed, err = runAs("", check...); !strings.Contains(printed, "proven: /deeds, hold case") {
		t.Errorf("a receipt beneath a hold gives %v: %s", err, printed)
	}

	c.admin.run("mkdir", "/above")
	c.admin.run("vault", "create", "/above/vault", "--mode", "compliance", "--period", "1h", "--settle", "1h")
	setUp(t, errors.Join(os.MkdirAll(local+"/above/vault", 0o755), os.WriteFile(local+"/above/vault/page", []byte("text"), 0o644)))
	if printed, err = runAs(c.Config(), "put", local+"/above", "/above", "--receipt", receipt); !strings.Contains(printed, "had not settled") {
		t.Errorf("a deposit above a vault gives %v: %s", err, printed)
	}

	setUp(t, os.WriteFile(receipt, []byte(strings.Replace(string(text), "compliance", "governance", 1)), 0o644))
	printed, err = runAs("", check...)
	if err == nil || strings.Contains(printed, "proven") {
		t.Errorf("an altered receipt gives %v: %.1000s", err, printed)
	}
}

func TestAReceiptCoversPathsThatNoRequestCanName(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, append([]string{"--cells", "2", "--gateways", "1"}, smallCell...)...)
	c.admin.run("mkdir", "--cell", "cell-1", "/deeds")
	local, receipt := t.TempDir(), filepath.Join(t.TempDir(), "receipt")
	root, err := os.OpenRoot(local)
	setUp(t, err)
	defer root.Close()
	long := strings.Repeat(strings.Repeat("n", 250)+"/", 17)
	setUp(t, errors.Join(root.MkdirAll(long, 0o755), root.WriteFile(long+"page", []byte("text"), 0o644)))
	c.admin.run("put", local, "/deeds/1871", "--receipt", receipt)
	printed, err := runAs("", "evidence", receipt, "--authority", filepath.Join(filepath.Dir(c.user("ada", 1000).config), "authority.pem"))
	if err != nil || !strings.Contains(printed, "proven: /deeds/1871/"+long+"page, 4 bytes") {
		t.Errorf("%v: %.1000s", err, printed)
	}
}

func TestAReceiptShowsWhatWasSentOrIsNotSaved(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, smallCell...)
	local, receipt := t.TempDir(), filepath.Join(t.TempDir(), "receipt")
	setUp(t, os.Mkdir(local+"/in", 0o755))
	for _, name := range []string{"kept", "in/overwritten", "removed"} {
		setUp(t, os.WriteFile(filepath.Join(local, name), []byte("text"), 0o644))
	}
	setUp(t, errors.Join(os.Symlink("kept", local+"/symlink"), os.Link(local+"/kept", local+"/link"), os.WriteFile(local+"/empty", nil, 0o644)))
	for _, calm := range [][2]string{{local, "/calm"}, {local, "/calm"}, {local + "/kept", "/one"}} {
		c.admin.run("put", calm[0], calm[1], "--receipt", receipt)
		setUp(t, os.Remove(receipt))
	}

	// It prints its totals between the deposit and the receipt, so a full pipe holds it there.
	totals, full, err := os.Pipe()
	setUp(t, err)
	defer totals.Close()
	size, err := unix.FcntlInt(full.Fd(), unix.F_GETPIPE_SZ, 0)
	setUp(t, err)
	_, err = full.Write(make([]byte, size))
	setUp(t, err)
	ctx := patientContext(t)
	var said strings.Builder
	put := exec.CommandContext(ctx, filepath.Join(programs, "ledgerline"), "put", local, "/d", "--receipt", receipt)
	put.Env, put.Stdout, put.Stderr = append(os.Environ(), "LEDGERLINE_CONFIG="+c.Config()), full, &said
	setUp(t, errors.Join(put.Start(), full.Close()))
	for _, meddling := range []meta.Request{
		{Op: meta.OpSetAttr, Path: "d/in/overwritten", Set: meta.SetContent, Size: uint64(len("text")), Digest: meta.Digest{1}},
		{Op: meta.OpUnlink, Path: "d/removed"},
	} {
		for err = meta.NotFound; errors.Is(err, meta.NotFound) && ctx.Err() == nil; {
			_, err = c.admin.try(meta.Request{Op: meta.OpStat, Path: meddling.Path})
		}
		c.admin.do(meddling)
	}
	_, err = io.Copy(io.Discard, totals)
	setUp(t, err)
	err = put.Wait()
	if text := said.String(); err == nil || strings.Count(text, "/d/") != 2 || !strings.Contains(text, "/d/in/overwritten") || !strings.Contains(text, "/d/removed") {
		t.Errorf("put gives %v: %s", err, text)
	}
	if _, err = os.Stat(receipt); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the receipt gives %v", err)
	}
}

func TestAPutThatIsInterruptedWhileItAwaitsTheLocksSavesNoReceipt(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, smallCell...)
	c.admin.run("vault", "create", "/deeds", "--mode", "compliance", "--period", "1h", "--settle", "60s")
	deed, receipt := filepath.Join(t.TempDir(), "deed"), filepath.Join(t.TempDir(), "receipt")
	setUp(t, errors.Join(os.WriteFile(deed, []byte("text"), 0o644), os.WriteFile(receipt, []byte("an earlier one"), 0o644)))
	put := exec.CommandContext(patientContext(t), filepath.Join(programs, "ledgerline"), "put", deed, "/deeds/deed", "--receipt", receipt)
	put.Env = append(os.Environ(), "LEDGERLINE_CONFIG="+c.Config())
	notes, err := put.StderrPipe()
	setUp(t, err)
	setUp(t, put.Start())
	for lines := bufio.NewScanner(notes); lines.Scan(); {
		if strings.Contains(lines.Text(), "so that the receipt shows the files locked") {
			setUp(t, put.Process.Signal(os.Interrupt))
		}
	}
	failure := put.Wait()
	text, err := os.ReadFile(receipt)
	if failure == nil || string(text) != "an earlier one" {
		t.Errorf("put gives %v, and leaves %.100q (%v)", failure, text, err)
	}
}
