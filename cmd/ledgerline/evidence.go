package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/input"
	"ledgerline/internal/tools/evidence"
)

func init() {
	cmd := &cobra.Command{
		Use:   "evidence RECEIPT|STATUS.json --authority FILE",
		Short: "Check a deposit's receipt, or the evidence of ejections, with no cell running",
		Long: `Check a receipt that "put --receipt" saved, and print what it proves. The command fails if any byte has been changed.

Or check the evidence of every ejection in what an administrator's "status --json" printed.
Each is proven, not provable (it rests on a trusted node's word), or FALSE, which fails the command.`,
		GroupID: operatorGroup,
		Args:    cobra.ExactArgs(1),
	}
	authorityPath := cmd.Flags().String("authority", "", "the authority's certificate, as in a client's folder")
	asJSON := jsonFlag(cmd)
	cmd.MarkFlagRequired("authority")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		trust, err := pki.ReadTrust(*authorityPath)
		if err != nil {
			return err
		}
		out := newPrinter(cmd.OutOrStdout(), *asJSON)
		if receipt := openReceipt(args[0]); receipt != nil {
			defer receipt.Close()
			return cmp.Or(checkReceipt(out, trust, receipt), out.Flush())
		}
		text, err := input.ReadText(args[0])
		if err != nil {
			return err
		}
		var status client.Status
		if err := json.Unmarshal(text, &status); err != nil || len(status.Cells) == 0 {
			return fmt.Errorf("%s is neither a receipt nor what `ledgerline status --json` prints", args[0])
		}
		return cmp.Or(checkEvidence(out, trust, status.Cells), out.Flush())
	}
	root.AddCommand(cmd)
}

func checkEvidence(out *printer, trust pki.Trust, cells []client.CellStatus) (failure error) {
	for _, cell := range cells {
		if len(cell.Ejections) == 0 && !out.json {
			fmt.Fprintf(out, "%s: no ejections\n", cell.Name)
		}
		for _, e := range cell.Ejections {
			proof, err := evidence.Check(trust, cell.Name, e)
			verdict, text := "proven", "proven: "+proof
			if errors.Is(err, evidence.ErrUnproven) {
				verdict, text = "not provable", err.Error()
			} else if err != nil {
				verdict, text, failure = "false", "FALSE: "+err.Error(), errors.New("some of the evidence is false")
			}
			record := map[string]any{"cell": cell.Name, "serial": e.Serial, "node": e.Node, "reason": e.Reason, "verdict": verdict, "detail": text}
			if err := out.record(record, fmt.Sprintf("%s, ejection %d, %s %s: %s", cell.Name, e.Serial, e.Node, e.Reason, text)); err != nil {
				return err
			}
		}
	}
	return failure
}
