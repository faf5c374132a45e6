package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgerline/blob"
	"ledgerline/client/archive"
	"ledgerline/internal/input"
	"ledgerline/meta"
)

const readingThreads = 16

// verifyRun is one run of verify.
type verifyRun struct {
	archive.Verification
	*report
	path string
	// line writes a manifest's, and is nil if none was asked for.
	line func(sum []byte, name string) string
}

func init() {
	cmd := &cobra.Command{
		Use:   "verify [PATH]",
		Short: "Read contents back, and compare them with their voted digests",
		Long: `Read the contents beneath a path back from the store, and compare them with their voted digests.
Each file that is damaged, missing, or left unfinished in a vault is named, and the command then fails.

The results of uid 0 are kept in the cluster, and show in "ledgerline status" and the console.
A run with --store may be reading a copy, so it is kept apart, and ends no alarm of the cluster's own store.`,
		Example: `  ledgerline verify / --every 30d --rate 50MiB --repair-from /mnt/second/contents
  ledgerline verify /deeds/1871 --manifest sha256sum > SHA256SUMS`,
		GroupID: archiveGroup,
		Args:    cobra.MaximumNArgs(1),
	}
	flags := cmd.Flags()
	var pace input.Bytes
	var every input.Period
	flags.Var(&pace, "rate", "read at most this `SIZE` a second (default: as fast as the store allows)")
	flags.Var(&every, "every", "stay in the foreground, and begin a run each `PERIOD`, as in 30d")
	resume := flags.Bool("resume", false, "go on where an unfinished run of the same path stopped")
	second := flags.String("repair-from", "", "replace bad contents with those at the `ADDRESS` of a copy of the store, if they match")
	format := flags.String("manifest", "", "print a manifest in a `FORMAT`, sha256sum or bagit; all else then goes to standard error")
	history := flags.Bool("history", false, "read nothing, and print the results that are kept")
	openStore := storeFlag(cmd)
	progressFlag(cmd)
	root.AddCommand(reading(cmd, func(in *invocation) (err error) {
		v := &verifyRun{path: strings.Join(in.args, ""), line: archive.ManifestFormats[strings.ToLower(*format)]}
		if *history {
			return showHistory(in, v.path)
		}
		if *format != "" && v.line == nil {
			return fmt.Errorf("%w: --manifest is sha256sum or bagit", meta.Invalid)
		}
		if flags.Changed("every") && time.Duration(every) < time.Second {
			return fmt.Errorf("%w: --every is at least a second", meta.Invalid)
		}
		v.path = cmp.Or(v.path, "/")
		v.BytesPerSecond, v.Every, v.Resume = int64(pace), time.Duration(every), *resume
		v.Reopen = func(ctx context.Context) (*blob.Store, error) { return openStore(ctx, in.Client) }
		v.Store, err = v.Reopen(in.ctx)
		if err == nil && *second != "" {
			v.Replica, err = v.Store.OpenReplica(in.ctx, *second)
		}
		if err != nil {
			v.keepFailure(in, cmp.Or(flags.Lookup("store").Value.String(), os.Getenv(storeVariable)), err)
			return err
		}
		v.report = newReport(in, cmd, "verified")
		return v.end(v.run(in))
	}))
	for _, other := range []string{"json", "resume", "every", "history"} {
		cmd.MarkFlagsMutuallyExclusive("manifest", other)
	}
}

// keepFailure is for a run that could not begin. given is the address that it was told to read, if any.
func (v *verifyRun) keepFailure(in *invocation, given string, failure error) {
	if in.User().UID != 0 || isOutage(failure) || errors.Is(failure, blob.ErrNoStore) {
		return
	}
	address, err := blob.OtherAddress(in.ctx, in.Client, given)
	if err != nil {
		return // nothing could be kept either
	}
	_ = in.inSession(commandTTL, func(in *invocation) error { // the run's own error is the one to report
		archive.KeepFailure(in.ctx, in.session, v.path, address, failure)
		return nil
	})
}

func (v *verifyRun) run(in *invocation) error {
	// A short read from a disk keeps its thread's turn, so with few cores the disk would have as few requests.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), readingThreads)))
	v.Found = func(f archive.Finding) error { return v.say(f, describeFinding(f)) }
	if v.line != nil {
		v.Listed = func(sum []byte, name string) error {
			_, err := v.out.WriteString(v.line(sum, name))
			return err
		}
	}
	if in.User().UID != 0 && (v.Resume || v.Every > 0) {
		v.warn("only uid 0 can keep results, so each run begins afresh and shows in no status")
	}
	if v.Store.IsCopy() {
		v.note("note: " + printable(v.Store.Address()) + " is a copy of the store that was set, so this run says nothing of the cluster's store; if the copy has taken its place, run `ledgerline store set`")
	} else if v.Store.OtherAddress() != "" && in.User().UID == 0 {
		v.note("note: " + printable(v.Store.OtherAddress()) + " may be a copy, so this run is kept apart from those of the cluster's own address")
	}
	if v.Every == 0 {
		return in.inSession(commandTTL, func(in *invocation) error {
			v.Session = in.session
			return v.conclude(archive.Verify(in.ctx, &v.Verification, v.path, v.report))
		})
	}
	_, err := in.Stat(in.ctx, v.path)
	if err != nil {
		v.keepFailure(in, v.Store.OtherAddress(), err)
		return about(v.path, err)
	}
	return archive.Watch(in.ctx, in.Client, v.Verification, v.path, v.report, func(result archive.Result, err error) error {
		err = v.conclude(result, err)
		if err != nil {
			v.warn("%v", advise(err))
		}
		return nil
	})
}

// say keeps a manifest clean.
func (v *verifyRun) say(value any, text string) error {
	if v.line == nil {
		return v.record(value, text)
	}
	v.note(text)
	return nil
}

func (v *verifyRun) conclude(result archive.Result, err error) error {
	var unkept error
	if errors.Is(err, archive.ErrNotKept) {
		unkept = err
	} else if err != nil && result.Files > 0 {
		return fmt.Errorf("%w (the run is unfinished; --resume goes on with it)", err)
	} else if err != nil {
		return err
	}
	err = v.say(result, describeResult(result))
	if unkept != nil && (result.Bad+result.Unchecked+result.Parts > 0 || !errors.Is(unkept, archive.ErrFindingsNotKept)) {
		v.warn("%v", unkept)
		unkept = nil
	}
	switch {
	case result.Bad > 0:
		return fmt.Errorf("%s: files that are damaged or missing: %d; --repair-from takes them from a copy of the store", printable(v.path), result.Bad)
	case result.Unchecked > 0:
		return fmt.Errorf("%s: paths that could not be checked: %d", printable(v.path), result.Unchecked)
	case result.Parts > 0:
		return fmt.Errorf("%s: deposits that are unfinished, and so not locked: %d; repeat each with `ledgerline put`, or remove it", printable(v.path), result.Parts)
	}
	return cmp.Or(unkept, err)
}

func describeFinding(f archive.Finding) string {
	text := f.Condition + ": " + printable(f.Path)
	if f.Detail != "" {
		text += " (" + printable(f.Detail) + ")"
	}
	return text
}

func describeResult(r archive.Result) string {
	text := fmt.Sprintf("%s: read %s files (%s); %d bad", cmp.Or(r.Ended, r.Began).Format(time.RFC3339), commas(r.Files), humanize.IBytes(r.Bytes), r.Bad)
	if r.Repaired > 0 {
		text += fmt.Sprintf(", %d repaired", r.Repaired)
	}
	if r.Unchecked > 0 {
		text += fmt.Sprintf(", %d unchecked", r.Unchecked)
	}
	if r.Parts > 0 {
		text += fmt.Sprintf(", %d only in part", r.Parts)
	}
	return text
}

// describeFixity gives a path's latest results, and the findings that are still open.
func describeFixity(f archive.Fixity, results, findings int) string {
	lines := []string{printable(f.Path)}
	if f.Store != "" {
		lines[0] += " at " + printable(f.Store) + " (not known to be the cluster's own store)"
	}
	if f.IsOfFormerStore {
		lines[0] += " in a former store (the present one has not been read)"
	}
	if f.Failed != nil {
		lines = append(lines, f.Failed.At.Format(time.RFC3339)+": FAILED: "+printable(f.Failed.Reason))
	}
	if f.Unfinished != nil {
		lines = append(lines, "unfinished since "+describeResult(*f.Unfinished))
	}
	for _, result := range f.Results[:min(results, len(f.Results))] {
		lines = append(lines, describeResult(result))
	}
	if f.Superseded {
		lines = append(lines, "a later run has covered this path")
	}
	if !f.Due.IsZero() {
		lines = append(lines, "next due "+f.Due.Format(time.RFC3339))
	}
	if !f.Superseded {
		for _, part := range f.Parts {
			lines = append(lines, describeFinding(part))
		}
	}
	findings = min(findings, len(f.Findings))
	for _, finding := range f.Findings[:findings] {
		lines = append(lines, describeFinding(finding))
	}
	if f.Bad > uint64(findings) {
		lines = append(lines, fmt.Sprintf("and %d more; `ledgerline verify /` names all", f.Bad-uint64(findings)))
	}
	return strings.Join(lines, "\n  ")
}

func showHistory(in *invocation, only string) error {
	if !archive.IsShownResults(in.Client) {
		return fmt.Errorf("%w: only uid 0 and administrators are shown the results that are kept", meta.NotPermitted)
	}
	whole, err := archive.WholePath(in.ctx, in.Client, only)
	if err != nil {
		return err
	}
	if only == "" {
		whole = ""
	}
	all, err := archive.HistoryOf(in.ctx, in.Client, whole)
	for _, f := range all {
		err = cmp.Or(err, in.out.record(f, describeFixity(f, len(f.Results), len(f.Findings))))
	}
	return err
}
