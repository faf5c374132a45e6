package main

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/client"
)

func TestNoNameSteersATerminal(t *testing.T) {
	_, _, s := startWithSession(t)
	must(s.Create(t.Context(), "/caf\u00e9\x1b]0;title\a\u009b", 0o644, client.Content{}))
	screen := must(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
	defer screen.Close()
	must(0, unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0))
	number := must(unix.IoctlGetInt(int(screen.Fd()), unix.TIOCGPTN))
	out := must(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_WRONLY|unix.O_NOCTTY, 0))
	defer out.Close()
	for _, line := range []string{"find / --csv", "find / --print0", "find /", "ls --json /"} {
		must(0, runLine(t, out, line))
		must(out.WriteString("~"))
		shown := must(bufio.NewReader(screen).ReadString('~'))
		if strings.ContainsAny(shown, "\x1b\a\u009b") || !strings.Contains(shown, "caf\u00e9") {
			t.Errorf("%s showed %q", line, shown)
		}
	}
}
