package main

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/evidence"
	"ledgerline/internal/pki"
)

func init() {
	cmd := &cobra.Command{
		Use:   "evidence STATUS.json --authority FILE",
		Short: "Check the evidence of ejections, with no cell running",
		Long: `Check the evidence of every ejection in what an administrator's "status --json" printed.
Each is proven, not provable (it rests on a trusted node's word), or FALSE, which fails the command.`,
		GroupID: operatorGroup,
		Args:    cobra.ExactArgs(1),
	}
	authorityPath := cmd.Flags().String("authority", "", "the authority's certificate, as in a client's folder")
	cmd.MarkFlagRequired("authority")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		authority, err := pki.ReadCertificate(*authorityPath)
		if err != nil {
			return err
		}
		text, err := os.ReadFile(args[0])
		if err != nil {
			return err
		}
		var status client.Status
		if err := json.Unmarshal(text, &status); err != nil || len(status.Cells) == 0 {
			return fmt.Errorf("%s is not what `ledgerline status --json` prints", args[0])
		}
		return checkEvidence(cmd.OutOrStdout(), authority, status.Cells)
	}
	root.AddCommand(cmd)
}

func checkEvidence(out io.Writer, authority *x509.Certificate, cells []client.CellStatus) (failure error) {
	for _, cell := range cells {
		if len(cell.Ejections) == 0 {
			fmt.Fprintf(out, "%s: no ejections\n", cell.Name)
		}
		for _, e := range cell.Ejections {
			fmt.Fprintf(out, "%s, ejection %d, %s %s: ", cell.Name, e.Serial, e.Node, e.Reason)
			switch proof, err := evidence.Check(authority, cell.Name, e); {
			case err == nil:
				fmt.Fprintln(out, "proven:", proof)
			case errors.Is(err, evidence.ErrUnproven):
				fmt.Fprintln(out, err)
			default:
				fmt.Fprintln(out, "FALSE:", err)
				failure = errors.New("some of the evidence is false")
			}
		}
	}
	return failure
}
