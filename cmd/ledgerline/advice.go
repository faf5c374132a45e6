package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// advice says what an error means, and what to do next. Any command may show it, so it must not name one that destroys anything.
var advice = map[meta.Code]string{
	meta.NotFound:        "it does not exist; `ledgerline ls` shows what does",
	meta.Exists:          "the name is taken; `ledgerline stat` shows by what",
	meta.NotDirectory:    "a part of the path is not a directory; check it with `ledgerline stat`",
	meta.IsDirectory:     "it is a directory, and this needs a file",
	meta.NotEmpty:        "the directory has entries; `ledgerline ls` shows them",
	meta.AccessDenied:    "its permissions, or a parent's, forbid this; `ledgerline stat` shows them",
	meta.NotPermitted:    "use the owner's or an administrator's certificate",
	meta.Invalid:         "see the command's --help",
	meta.NameTooLong:     "use a shorter name",
	meta.Loop:            "symlinks go round in a circle, or the path is too deep; check it with `ledgerline ls -l`",
	meta.TooManyLinks:    "the file has as many names as it can; remove one first",
	meta.NoAttribute:     "`ledgerline xattr list` shows the attributes that it has",
	meta.NoSpace:         "a quota or another limit is reached; remove or release something, or see `ledgerline quota --help` and `ledgerline trash usage`",
	meta.VersionMismatch: "it changed meanwhile; look again and retry",
	meta.Conflict:        "another lease is in the way; retry once that ends",
	meta.LeaseLost:       "stop relying on the lease, and acquire a new one",
	meta.Retained:        "retention or a legal hold locks it; `ledgerline stat` shows which, and until when",
	meta.CursorExpired:   "those changes are no longer kept; list the directory afresh, and watch without --cursor",
	meta.CrossVolume:     "it would cross the edge of a cell, a vault or a quota, or enter a default retention; copy instead",
	meta.AuditFull:       "the audit log is full, and this request changed nothing; an administrator must see to its archiver, as `ledgerline status` says",
	meta.SessionEnded:    "the command was cut off for too long, and this request changed nothing; run it again",
	meta.StaleRequest:    "this request changed nothing; run the command again",
	meta.Overloaded:      "the cell is too busy, and this request changed nothing; retry in a moment",
	meta.NoMajority:      "the cell cannot vote now or doubts its clocks, and this request changed nothing; see `ledgerline status` for why, and what to do",
	meta.OutcomeUnknown:  "see `ledgerline status`, and check the result before you retry",
}

// advised is an error that says what to do, where the usual advice for its code would mislead.
type advised struct{ error }

func (e advised) Unwrap() error { return e.error }

// advise adds the advice for an error's code, on the same line.
func advise(err error) error {
	var code meta.Code
	var refusal meta.Refusal
	switch {
	case errors.As(err, new(advised)), errors.Is(err, client.ErrUndecided):
		return err
	case errors.Is(err, archive.ErrNotInTrash):
		return fmt.Errorf("%w; `ledgerline trash` lists what can be brought back", err)
	case errors.Is(err, blob.ErrMoved):
		return fmt.Errorf("%w; give this one a store of its own, such as its copy of the contents, with `ledgerline store set`", err)
	case errors.Is(err, blob.ErrPlain):
		return fmt.Errorf("%w; remove the copy, or accept that with --unencrypted", err)
	case errors.Is(err, blob.ErrUntriedPolicy):
		return fmt.Errorf("%w; name a user's AWS profile with --user-profile, or accept that with --trust-policy", err)
	case errors.Is(err, blob.ErrStrongKeys):
		return fmt.Errorf("%w; an administrator gives users the policy in docs/operating/STORE.md, or has the bucket keep versions that they cannot remove and runs `ledgerline store set --trust-policy`", err)
	case errors.Is(err, blob.ErrShared):
		return fmt.Errorf("%w; close it with `chmod go-w`, or use another folder", err)
	case errors.Is(err, blob.ErrNotOwner):
		return fmt.Errorf("%w; other users work through root's mount, or through S3 with a key from an administrator (see docs/using/S3.md)", err)
	case errors.Is(err, blob.ErrClosed):
		return fmt.Errorf("%w; wait for `ledgerline store set`, or run it again if it was interrupted", err)
	case errors.Is(err, blob.ErrOtherFounding):
		return fmt.Errorf("%w; start the cluster on its latest data, or if that is lost, see docs/operating/STORE.md", err)
	case errors.Is(err, client.ErrUnreachable) && strings.Contains(err.Error(), "tls: bad certificate"):
		return fmt.Errorf("%w; the gateway refuses this certificate, which may be revoked; ask for a new one", err)
	case errors.Is(err, client.ErrUnreachable):
		return fmt.Errorf("%w; check that the cell is up, and that the configuration is its own", err)
	case errors.Is(err, blob.ErrNoStore):
		return fmt.Errorf("%w; an administrator names one with `ledgerline store set`", err)
	case errors.Is(err, blob.ErrIncomplete):
		return fmt.Errorf("%w; copy the contents there first", err)
	case errors.As(err, &refusal) && refusal.Cause == meta.DisksFull:
		return fmt.Errorf("%w; this request changed nothing, and an administrator must make room", err)
	case errors.As(err, &code) && advice[code] != "":
		return fmt.Errorf("%w; %s", err, advice[code])
	}
	return err
}

// adviseOnFlag names the flag that was meant, if a long one was given one dash as for GNU's find.
func adviseOnFlag(cmd *cobra.Command, err error) error {
	unknown, ok := errors.AsType[*pflag.NotExistError](err)
	if ok {
		name, _, _ := strings.Cut(unknown.GetSpecifiedShortnames(), "=")
		if cmd.Flags().Lookup(name) != nil {
			return fmt.Errorf("-%s needs two dashes: --%s", name, name)
		}
	}
	return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
}

func isOutage(err error) bool { return client.IsOutage(err) }

func about(path string, err error) error { return walk.About(path, err) }
