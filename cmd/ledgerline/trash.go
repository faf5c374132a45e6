package main

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/client/walk"
	"ledgerline/internal/input"
	"ledgerline/meta"
)

// droppedAtOnce is how many blobs of dropped records go into one note for collect.
const droppedAtOnce = 100_000

func init() {
	cmd := listTrashCommand("trash [PATH...]")
	cmd.Short = "List what can be brought back, and set how long it is kept"
	cmd.Long = `List what has been removed or overwritten at or beneath each path, by whom and when.
"ledgerline undelete" brings it back. A user sees the files that she owned or removed.
The type "file,part" is that of a deposit in a vault which its writer had not finished.

Everything is kept for the period, which starts as a week. So a file that is saved often, such as
a log or a database, takes its whole size for each save, and can soon fill its volume's trash.
Each change needs an administrator with uid 0.`
	cmd.GroupID = namespaceGroup
	cmd.AddCommand(listTrashCommand("list [PATH...]"), trashUsageCommand(), trashPeriodCommand(), trashLimitCommand(), dropTrashCommand())
	root.AddCommand(cmd)
}

// sinceFlag gives the zero time unless the flag is set.
func sinceFlag(cmd *cobra.Command, usage string) func() (time.Time, error) {
	text := cmd.Flags().String("since", "", usage)
	return func() (time.Time, error) {
		if !cmd.Flags().Changed("since") {
			return time.Time{}, nil
		}
		since, err := archive.ParseMoment(*text, -1)
		if err != nil {
			return since, fmt.Errorf("%w: --since: %v", meta.Invalid, err)
		}
		return since, nil
	}
}

// trashRecord is one as --json shows it.
type trashRecord struct {
	Path  string    `json:"path"`
	Event string    `json:"event"`
	Time  time.Time `json:"time"`
	By    string    `json:"by"`
	ByUID uint32    `json:"by_uid"`
	Inode uint64    `json:"inode"`
	Type  string    `json:"type"`
	Size  uint64    `json:"size"`
	UID   uint32    `json:"uid"`
	// Part says that it was a deposit in a vault which its writer had not finished.
	Part bool `json:"part,omitempty"`
}

func listTrashCommand(use string) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: "List what can be brought back, and who removed it", Args: cobra.ArbitraryArgs}
	since := sinceFlag(cmd, "list only what was removed or overwritten since a `TIME`, such as 2h or 2026-01-01")
	progressFlag(cmd)
	return reading(cmd, func(in *invocation) error {
		from, err := since()
		if err != nil {
			return err
		}
		r := newListingReport(in, cmd, "listed")
		return r.eachTree(in.args, func(path string) error {
			return archive.ListTrash(in.ctx, in.Client, path, from, r, func(e *walk.Entry, t *meta.Trashed) error {
				shown := trashRecord{e.Path(), "removed", time.Unix(0, t.Time).UTC(), t.Caller, t.UID, t.Attr.Inode, archive.TypeNames[t.Attr.Type], t.Attr.Size, t.Attr.UID, archive.WasPart(t)}
				if t.Kind >= meta.Overwritten {
					shown.Event = "overwritten"
				}
				kind := shown.Type
				if shown.Part {
					kind += ",part"
				}
				return r.record(shown, fmt.Sprintf("%s  %-11s  by %s (uid %d)  %-9s %10d  %s",
					shown.Time.Format(time.RFC3339), shown.Event, printable(t.Caller), t.UID, kind, shown.Size, printable(shown.Path)))
			})
		})
	})
}

// trashUsage is as --json shows it. A limit of 0 is none.
type trashUsage struct {
	Volume    string `json:"volume"`
	Bytes     uint64 `json:"bytes"`
	ByteLimit uint64 `json:"byte_limit"`
	RoomUsed  uint64 `json:"room_used"`
	RoomLimit uint64 `json:"room_limit"`
}

func trashUsageCommand() *cobra.Command {
	return reading(&cobra.Command{
		Use:   "usage [PATH]",
		Short: "Show how full a volume's trash is, and how much of its cell's room you use",
		Args:  cobra.MaximumNArgs(1),
	}, func(in *invocation) error {
		path := append(in.args, "/")[0]
		return about(path, in.showTrashUsage(path))
	})
}

func (in *invocation) gaugesAt(path string) (*meta.Reply, error) {
	return in.Do(in.ctx, &meta.Request{Op: meta.OpUsage, Path: path, Flags: meta.Follow | meta.WithDetails})
}

func (in *invocation) showTrashUsage(path string) error {
	reply, err := in.gaugesAt(path)
	if err != nil {
		return err
	}
	volume, err := in.PathOf(in.ctx, reply.Usage.Account)
	if err != nil {
		return err
	}
	g := reply.Gauges
	u := trashUsage{volume, g.VolumeBytes, client.TrashLimitOf(reply.Usage, g), uint64(max(g.Used, 0)), g.Room}
	return in.out.record(u, fmt.Sprintf("the trash of %s holds %s\nthe metadata of your files and your trash takes %s",
		printable(volume), sizeOutOf(u.Bytes, u.ByteLimit), sizeOutOf(u.RoomUsed, u.RoomLimit)))
}

func sizeOutOf(bytes, limit uint64) string {
	if limit == 0 {
		return humanize.IBytes(bytes)
	}
	return humanize.IBytes(bytes) + " of " + humanize.IBytes(limit)
}

func trashPeriodCommand() *cobra.Command {
	return reading(&cobra.Command{
		Use:   "period [PERIOD]",
		Short: "Show or set how long the trash keeps things, which starts as 7d",
		Long: `Show or set how long the trash keeps what is removed or overwritten from now on, in every cell.
With 0 it keeps nothing. What is there already stays for as long as it was to; "drop" removes it.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(in *invocation) (err error) {
		if len(in.args) > 0 {
			err = in.setTrashPeriod(in.args[0])
		}
		for cell := 0; err == nil && cell < len(in.Cells()); cell++ {
			err = in.showTrashPeriod(cell)
		}
		return err
	})
}

func (in *invocation) setTrashPeriod(text string) (err error) {
	var seconds uint64
	if strings.TrimRight(strings.TrimSpace(text), "smhd") != "0" {
		seconds, err = parsePeriod("the period", text)
	}
	if err != nil {
		return fmt.Errorf("%w: %v", meta.Invalid, err)
	}
	return in.SetTrashPeriod(in.ctx, time.Duration(seconds)*time.Second)
}

func (in *invocation) showTrashPeriod(cell int) error {
	gauges, err := in.Gauges(in.ctx, cell)
	if err != nil {
		return err
	}
	name, seconds := in.Cells()[cell], uint64(gauges.Period()/time.Second)
	text := "keeps its trash for " + periodText(seconds)
	if seconds == 0 {
		text = "keeps no trash"
	}
	return in.out.record(map[string]any{"cell": name, "period_s": seconds}, printable(name)+" "+text)
}

func trashLimitCommand() *cobra.Command {
	return reading(&cobra.Command{
		Use:   "limit VOLUME BYTES",
		Short: "Limit the contents that a volume's trash may hold",
		Long: `Limit the contents that a volume's trash may hold. At the limit, users' new files and overwrites
there fail with NO_SPACE. Removals never do. With 0 the limit is four times the volume's quota
of bytes, as at first, and so none if it has no such quota.`,
		Args: cobra.ExactArgs(2),
	}, func(in *invocation) error {
		var bytes input.Bytes
		err := bytes.Set(in.args[1])
		if err != nil {
			return fmt.Errorf("%w: %v", meta.Invalid, err)
		}
		return about(in.args[0], in.setTrashLimit(in.args[0], uint64(bytes)))
	})
}

func (in *invocation) setTrashLimit(path string, bytes uint64) error {
	dir, err := in.statToChange(path)
	if err != nil {
		return err
	}
	reply, err := in.gaugesAt(path)
	if err != nil {
		return err
	}
	if reply.Usage.Account != dir.Inode {
		return fmt.Errorf("%w: it is no volume; `ledgerline quota set` makes one of a top-level directory", meta.Invalid)
	}
	err = in.SetTrashLimit(in.ctx, dir.Inode, bytes)
	if err != nil {
		return err
	}
	return in.showTrashUsage(path)
}

func dropTrashCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drop PATH...",
		Short: "Drop what the trash has at or beneath each path, for good",
		Long: `Drop what the trash has at or beneath each path, for good. "drop /" empties it.
A removed directory stays for as long as the trash keeps something that was in it.
The next "ledgerline collect" removes the contents.`,
		Args: cobra.MinimumNArgs(1),
	}
	by := cmd.Flags().Uint32("by-uid", 0, "drop only what the user with this `UID` removed or overwrote")
	openStore := storeFlag(cmd)
	progressFlag(cmd)
	return reading(cmd, func(in *invocation) error {
		r := newReport(in, cmd, "dropped")
		d := &droppedBlobs{report: r, openStore: sync.OnceValues(func() (*blob.Store, error) { return openStore(in.ctx, in.Client) })}
		choose := func(t *meta.Trashed) bool { return t.UID == *by || !cmd.Flags().Changed("by-uid") }
		err := r.eachTree(in.args, func(path string) error {
			return archive.DropTrash(in.ctx, in.Client, path, r, choose, d.add)
		})
		d.flush()
		if err != nil {
			return err
		}
		return in.out.record(map[string]uint64{"dropped": d.count}, "records dropped: "+commas(d.count))
	})
}

// droppedBlobs tells collect of the blobs that no record will bring to it.
type droppedBlobs struct {
	report    *report
	openStore func() (*blob.Store, error)

	mu       sync.Mutex
	count    uint64
	locators []string
}

func (d *droppedBlobs) add(t *meta.Trashed) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.count++
	if locator := blob.LocatorOf(&t.Attr); locator != "" {
		d.locators = append(d.locators, strings.Clone(locator))
	}
	if len(d.locators) == droppedAtOnce {
		d.flush()
	}
}

func (d *droppedBlobs) flush() {
	if len(d.locators) == 0 {
		return
	}
	store, err := d.openStore()
	if err == nil {
		err = store.NoteDropped(d.report.ctx, d.locators)
	}
	if err != nil && !errors.Is(err, blob.ErrNoStore) {
		d.report.warn("only `ledgerline collect --sweep` will find the contents of %d files: %v", len(d.locators), err)
	}
	d.locators = nil
}

func describeTrash(t archive.TrashSum) string {
	return fmt.Sprintf("the trash of %s: %s records, with %s of contents; the period is %s",
		printable(t.Cell), commas(t.Records), humanize.IBytes(t.Bytes), periodText(t.PeriodSeconds))
}

// Warn implements archive.Warner.
func (r *report) Warn(doubt error) { r.warn("%v", doubt) }
