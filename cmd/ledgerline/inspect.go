package main

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/executor"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/meta"
)

func init() {
	inspect := &cobra.Command{Use: "inspect", Short: "Print what an executor has on its disk", GroupID: operatorGroup}
	inspect.AddCommand(
		inspector("journal", "round", "List the rounds that an executor has answered, or show one's writes and replies", printJournal),
		inspector("checkpoint", "number", "List the checkpoints that an executor keeps, or show one's changes", printCheckpoints),
	)
	root.AddCommand(inspect)
}

// inspector makes a command that reads a node's folder, which may be in use.
func inspector(name, flag, short string, print func(w io.Writer, folder disk.FS, only uint64) error) *cobra.Command {
	cmd := &cobra.Command{Use: name + " DIR", Short: short, Args: cobra.ExactArgs(1)}
	cmd.Long = short + ".\nDIR is the executor's folder, as `ledgerline status --json` gives it. Nothing in it is changed."
	only := cmd.Flags().Uint64(flag, 0, "show only this one, in full")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if _, err := os.Stat(args[0]); err != nil {
			return err
		}
		w := bufio.NewWriter(cmd.OutOrStdout())
		defer w.Flush()
		return print(w, osdisk.Dir(args[0]), *only)
	}
	return cmd
}

func printJournal(w io.Writer, folder disk.FS, only uint64) error {
	found := only == 0
	err := executor.ReadJournal(folder, func(entry *wire.JournalEntry) error {
		if only != 0 && entry.Number != only {
			return nil
		}
		round := new(wire.Round)
		if err := proto.Unmarshal(entry.Round, round); err != nil {
			return err
		}
		found = true
		fmt.Fprintf(w, "round %d  %s  lease time %d  hash %.8x  vote %.8x  %d write and %d read bundles, %d decisions\n",
			entry.Number, stamp(round.WallTime), round.LeaseTime, entry.Hash, entry.Chain,
			len(round.Writes), len(round.Reads), len(round.Decisions)/2)
		if only != 0 {
			printRound(w, round, entry.Replies)
		}
		return nil
	})
	if err == nil && !found {
		return fmt.Errorf("the journal does not hold round %d", only)
	}
	return err
}

func printRound(w io.Writer, round *wire.Round, replies []byte) {
	for i := 1; i < len(round.Decisions); i += 2 {
		fmt.Fprintf(w, "  expire %d, due at %d\n", round.Decisions[i-1], round.Decisions[i])
	}
	if round.Purge {
		fmt.Fprintln(w, "  purge")
	}
	var codes []meta.Code
	for reply := range wire.Items(replies) {
		var decoded meta.Reply
		_ = decoded.Decode(string(reply)) // a liar's journal is worth printing too
		codes = append(codes, decoded.Code)
	}
	for _, bundle := range round.Writes {
		for item := range wire.Items(bundle.Calls) {
			var call meta.Call
			if err := call.Decode(string(item)); err != nil || len(codes) == 0 {
				fmt.Fprintf(w, "  unreadable: %x\n", item)
			} else {
				fmt.Fprintf(w, "  %s (session %d, request %d): %s %q: %s\n", call.Caller.Name, call.Session, call.ID, call.Op, call.Path, codes[0])
			}
			codes = codes[min(1, len(codes)):]
		}
	}
}

func printCheckpoints(w io.Writer, folder disk.FS, only uint64) error {
	found := only == 0
	err := checkpoint.Read(folder, func(number uint64, c *wire.Certificate, changes record.Batch) error {
		switch {
		case only != 0 && number != only:
			return nil
		case c != nil:
			fmt.Fprintf(w, "checkpoint %d  certified  digest %.8x  round %d  %s\n", number, c.Digest, c.Round, stamp(c.WallTime))
			return nil
		}
		found = true
		digest := sha256.Sum256(changes)
		fmt.Fprintf(w, "checkpoint %d  changes    digest %.8x  %d bytes\n", number, digest[:], len(changes))
		if only != 0 {
			printChanges(w, changes)
		}
		return nil
	})
	if err == nil && !found {
		return fmt.Errorf("checkpoint %d is not kept here", only)
	}
	return err
}

func printChanges(w io.Writer, changes record.Batch) {
	for c := range changes.All() {
		if c.Deleted {
			fmt.Fprintf(w, "  delete %q\n", c.Key)
		} else {
			fmt.Fprintf(w, "  put    %q %x\n", c.Key, c.Value)
		}
	}
}

func stamp(wallTime int64) string {
	return time.Unix(0, wallTime).UTC().Format("2006-01-02T15:04:05.000Z")
}
