package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/client/archive"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use: "stat PATH...", Short: "Show a file's attributes, retention and holds",
		GroupID: namespaceGroup, Args: cobra.MinimumNArgs(1),
	}
	follow := cmd.Flags().BoolP("dereference", "L", false, "follow a final symlink")
	root.AddCommand(reading(cmd, func(in *invocation) error {
		stat := in.Lstat
		if *follow {
			stat = in.Stat
		}
		return in.eachPath(in.args, func(path string) error {
			attr, err := stat(in.ctx, path)
			if err != nil {
				return err
			}
			f := fileOf(path, attr)
			f.InheritedHolds, err = in.InheritedHolds(in.ctx, attr)
			if err == nil {
				f.Part, err = archive.IsPart(in.ctx, in.Bulk(), &walk.Entry{Attr: *attr, Depth: meta.MaxSteps})
			}
			if err != nil {
				return err
			}
			return in.out.record(f, describeFile(f, attr))
		})
	}))
}

func describeFile(f fileRecord, a *meta.Attr) string {
	lines := []string{printable(f.Path)}
	add := func(present bool, label, format string, args ...any) {
		if present {
			lines = append(lines, fmt.Sprintf("  %-10s", label)+fmt.Sprintf(format, args...))
		}
	}
	add(true, "type", "%s", f.Type)
	add(f.Target != "", "target", "%s", printable(f.Target))
	add(true, "inode", "%d, version %d", f.Inode, f.Version)
	add(true, "mode", "%s (%s)", f.Mode, permissions(a))
	add(true, "owner", "%d:%d", f.UID, f.GID)
	add(true, "links", "%d", f.Nlink)
	add(a.Type == meta.TypeDirectory, "entries", "%d", f.Size)
	add(a.Type != meta.TypeDirectory, "size", "%d", f.Size)
	add(f.Digest != "", "sha256", "%s", f.Digest)
	add(f.Locator != "", "locator", "%s", printable(f.Locator))
	add(f.Device != 0, "device", "%#x", f.Device)
	add(true, "accessed", "%s", f.Atime.Format(time.RFC3339Nano))
	add(true, "modified", "%s", f.Mtime.Format(time.RFC3339Nano))
	add(true, "changed", "%s", f.Ctime.Format(time.RFC3339Nano))
	add(f.Xattrs != 0, "xattrs", "%d", f.Xattrs)
	add(f.RetainMode != "", "retained", "until %s (%s)", f.RetainUntil.Format(time.RFC3339), f.RetainMode)
	add(f.DefaultMode != "", "default", "retention for %s (%s), which bars deposits; %s clears it", time.Duration(f.DefaultPeriodS)*time.Second, f.DefaultMode, clearDefaults)
	for _, hold := range f.Holds {
		add(true, "hold", "%s", printable(hold))
	}
	for _, hold := range f.InheritedHolds {
		add(true, "hold", "%s (on %s)", printable(hold.Name), printable(hold.From))
	}
	unsettled := a.Type != meta.TypeDirectory && f.RetainMode == ""
	add(unsettled && len(f.InheritedHolds) > 0, "", "a directory's hold covers a later or empty deposit once that has settled")
	add(f.Part, "part", "yes: its deposit is under way or broke off, so the vault does not lock it")
	add(f.Watched, "watched", "yes")
	return strings.Join(lines, "\n")
}
