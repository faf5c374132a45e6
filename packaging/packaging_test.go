// Package packaging tests the scripts beside it, on the programs that the other tests build anyway.
package packaging

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/daemon/release"
	"ledgerline/internal/lab/celltest"
	"ledgerline/internal/lab/lane"
)

const nobody = 65534

func TestMain(m *testing.M) { celltest.WithPrograms(m.Run) }

// shell runs scripts in a folder outside the checkout, which they know as $REPO. $BIN has the released programs.
type shell struct {
	*testing.T
	dir string
	env []string
}

func newShell(t *testing.T) *shell {
	s := &shell{T: t}
	repository, err := filepath.Abs("..")
	s.check(err)
	s.dir, err = lane.TempDir()
	s.check(err)
	t.Cleanup(func() { lane.Remove(s.dir) })
	s.env = append(os.Environ(), "REPO="+repository, "BIN="+celltest.Released(t), "VERSION="+release.Name, "PWD="+s.dir)
	return s
}

func (s *shell) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// run fails the test unless every command succeeds, and the script prints every phrase.
func (s *shell) run(script string, phrases ...string) string {
	s.Helper()
	command := exec.Command("bash", "-euo", "pipefail", "-c", `trap 'echo "failed: $BASH_COMMAND"' ERR`+"\n"+script)
	command.Dir = s.dir
	command.Env = s.env
	printed, err := command.CombinedOutput()
	if err != nil {
		s.Fatalf("%v:\n%s", err, printed)
	}
	for _, phrase := range phrases {
		if !strings.Contains(string(printed), phrase) {
			s.Errorf("%q is not in:\n%s", phrase, printed)
		}
	}
	return string(printed)
}

// withStandIns fills the folder small with files that take the programs' place, and no time to compress.
func (s *shell) withStandIns() {
	s.run(`mkdir small; for name in $(ls "$REPO/cmd") ledgerline-s3; do echo "$name" >"small/$name"; done`)
	s.env = append(s.env, "NATIVE="+filepath.Join(celltest.Released(s), "ledgerline"))
}

// stage fills the folder tree from the released programs. The S3 front end is a module of its own.
func (s *shell) stage() {
	s.run(`
		mkdir programs
		ln -s "$BIN"/* programs
		CGO_ENABLED=0 go -C "$REPO/internal/front/s3" build -o "$PWD/programs/" ./ledgerline-s3
		"$REPO/packaging/stage" programs tree`)
}

func (s *shell) needDpkg() {
	_, err := exec.LookPath("dpkg-deb")
	if err != nil {
		s.Skip("it needs dpkg-deb")
	}
}

// up runs a cell as an ordinary user until the test ends.
func (s *shell) up(program string) { s.upAs(nobody, filepath.Join(s.dir, program)) }

// upAs changes to that user if it can, and returns the warden's process.
func (s *shell) upAs(user uint32, words ...string) int {
	dir := filepath.Join(s.dir, "cell")
	s.check(os.Mkdir(dir, 0o700))
	s.Cleanup(func() { celltest.KeepLogs(s.T, dir) })
	up := exec.CommandContext(s.Context(), words[0], append(words[1:], "up", "--dir", dir, "--standbys", "1", "--executor-memory", "256MiB")...)
	up.Dir = s.dir
	up.Stderr = s.Output()
	up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
	if os.Geteuid() == 0 {
		s.check(os.Chown(dir, int(user), int(user)))
		up.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}}
	}
	stdout, err := up.StdoutPipe()
	s.check(err)
	s.check(up.Start())
	s.Cleanup(func() { up.Wait() })
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if !strings.HasPrefix(line, "ready") {
		s.Fatalf("up printed %q, %v", line, err)
	}
	return up.Process.Pid
}

func TestWithTheUnitsRightsEachExecutorHasItsOwnUserAndNoOtherNodeCanMount(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	s := newShell(t)
	setting := func(name string) string {
		return strings.TrimSpace(s.run(`sed -n 's/^` + name + `=//p' "$REPO/internal/tools/deploy/ledgerline.service"`))
	}
	user := uint32(nobody)
	if setting("User") == "root" {
		user = 0
	}
	rights := "-all" + strings.NewReplacer("cap_", ",+", " ", "").Replace(strings.ToLower(setting("CapabilityBoundingSet")))
	s.stage()
	s.run(`PREFIX=$PWD/prefix tree/install`)
	warden := s.upAs(user, "setpriv", "--no-new-privs", "--bounding-set="+rights, "prefix/bin/ledgerline")
	s.env = append(s.env, fmt.Sprint("WARDEN=", warden))
	s.run(`
		executors=$(pgrep -P "$WARDEN" -f ledgerline-executor)
		test "$(ps -o uid= -p "$(echo $executors)" | grep -vw 0 | sort -u | wc -l)" = "$(wc -w <<<"$executors")"
		for pid in $executors; do
			grep ' / / .* tmpfs ' "/proc/$pid/mountinfo"
		done
		trusted=$(pgrep -P "$WARDEN" -f 'ledgerlined node')
		for pid in $trusted; do
			test "$(grep -h CapPrm "/proc/$pid/task"/*/status | sort -u | cut -f2)" = 000000000000000a # DAC_OVERRIDE and FOWNER
		done`)
}

func TestAnOrdinaryUserRunsACellFromAnInstallation(t *testing.T) {
	s := newShell(t)
	s.stage()
	s.run(`
		chmod -R go= tree
		umask 077
		PREFIX=$PWD/prefix tree/install
		rm -r tree
		ln -s prefix/bin/ledgerline link
		for program in prefix/bin/*; do "$program" --version | grep -F " $VERSION"; done`,
		"ledgerline-executor-lsm")

	s.up("link")
	status := s.run(`./link --config cell/client.toml status`, "release "+release.Name, "further hardening not in use: equal shares")
	// An old kernel or a busy machine may give cause for other alarms.
	if regexp.MustCompile(`! .*(equal shares|needs root)`).MatchString(status) {
		t.Errorf("a default cell has an alarm:\n%s", status)
	}
}

func TestPackingGivesTheSameBytesFromAnotherFolderWithoutGit(t *testing.T) {
	s := newShell(t)
	s.needDpkg()
	s.withStandIns()
	s.run(`
		"$REPO/packaging/pack" small amd64 first
		umask 077
		mkdir "another folder"
		(cd "$REPO"; cp -r --parents -t "$OLDPWD/another folder" Makefile go.mod go.sum {README,CHANGELOG}.md \
			api blob/*.go client/*.go cmd/*/*.go docs examples internal/tools/deploy/*.service journal meta/*.go monitoring packaging scripts spec workloads)
		touch --date 2001-01-01 small/*
		TZ=Asia/Tokyo "another folder/packaging/pack" small amd64 second
		diff -r first second

		"$REPO/packaging/stage" small tree
		tar -xf "first/ledgerline-$VERSION-linux-amd64.tar.gz"
		test -s ledgerline-*/INSTALL.md
		diff -r --no-dereference --exclude=INSTALL.md tree ledgerline-*
		dpkg-deb -x "first/ledgerline_${VERSION}_amd64.deb" package
		diff -r --no-dereference tree/bin package/usr/bin
		cp -r small "another folder/bin"
		make -C "another folder" install PREFIX=/usr DESTDIR="$PWD/made"
		for folder in bin sbin lib; do diff -r --no-dereference {made,package}/usr/$folder; done
		test package/usr/sbin/mount.ledgerline -ef package/usr/bin/ledgerline
		for timer in ledgerline-{verify,collect}.timer; do test -s package/usr/lib/systemd/system/timers.target.wants/$timer; done
		cat package/usr/lib/systemd/system/*.service`,
		"\nExecStart=\"/usr/bin/ledgerline\" verify / ", "\nExecStart=\"/usr/bin/ledgerline\" collect\n",
		"\nExecStart=\"/usr/bin/ledgerline\" warden --machine /etc/ledgerline ", "\nExecStart=\"/usr/bin/ledgerline-s3\" --keys ")
}

func TestATestBuildIsNotPacked(t *testing.T) {
	s := newShell(t)
	faults, err := celltest.BuildFaults()
	s.check(err)
	s.env = append(s.env, "FAULTS="+faults)
	s.run(`"$REPO/packaging/stage" "$FAULTS" tree || echo refused`, "is a test build", "refused")
}

func TestInstallingReplacesByRenamingAndUninstallingLeavesOthersFiles(t *testing.T) {
	s := newShell(t)
	s.withStandIns()
	left := s.run(`
		exec 3>&1 >/dev/null
		export DESTDIR="$PWD/a root" PREFIX=/opt/ledgerline
		root=$DESTDIR$PREFIX
		"$REPO/packaging/stage" small tree
		touch tree/share/doc/ledgerline/DROPPED.md
		tree/install
		touch "$root/bin/neighbour"
		grep '^ExecStart="/opt/ledgerline/bin/ledgerline" warden' "$root/lib/systemd/system/ledgerline.service"

		ln "$root/bin/ledgerlined" running
		echo next >tree/bin/ledgerlined
		rm tree/share/doc/ledgerline/DROPPED.md
		tree/install
		test "$(cat running) $(cat "$root/bin/ledgerlined")" = "ledgerlined next"
		test ! -e "$root/share/doc/ledgerline/DROPPED.md"

		make -C "$REPO" uninstall
		find "$root" ! -type d -printf %P >&3`)
	if left != "bin/neighbour" {
		t.Errorf("uninstalling left %q", left)
	}
}

// These are the steps of docs/using/PROGRAMS.md, with the modules that are already on this machine.
func TestAModuleElsewhereImportsTheClient(t *testing.T) {
	newShell(t).run(`
		export GOPROXY=off GOSUMDB=off CGO_ENABLED=0
		cp "$REPO/examples/go/main.go" .
		go mod init example.org/registry
		go mod edit -require ledgerline@v0.0.0 -replace ledgerline="$REPO"
		go get .
		go build
		LEDGERLINE_CONFIG=absent.toml ./registry || true`, "set LEDGERLINE_CONFIG", "absent.toml")
}
