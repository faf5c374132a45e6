package main

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/input"
	"ledgerline/internal/tools/deploy"
	"ledgerline/meta"
)

func init() {
	cert := family(&cobra.Command{Use: "cert", Short: "Issue, list and revoke clients' certificates, and rotate the cluster's own", GroupID: operatorGroup})
	cert.AddCommand(issueCommand(), listIssuedCommand(), revokeCommand(), rotateKeysCommand(), progressCommand(), retireCommand())
	root.AddCommand(cert)
}

func authorityFlag(cmd *cobra.Command) *string {
	dir := cmd.Flags().String("dir", "", `the folder that "up" or "deploy" wrote, which holds the authority`)
	cmd.MarkFlagRequired("dir")
	cmd.MarkFlagDirname("dir")
	return dir
}

func issueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue NAME --dir DIR --out DIR --uid N --gid N",
		Short: "Make a client's key, certificate and client.toml",
		Long: `Make a client's key, certificate and client.toml. It needs no running cell.

Sessions belong to the name, so give each client its own. To renew, issue the same
name to the same --out: a running client takes it up, and keeps its sessions.

With --s3 the folder is for ledgerline-s3, and must not reach the user. She gets only
the access key and the secret that are printed. A renewal keeps those.`,
		Args: cobra.ExactArgs(1),
	}
	var caller meta.Caller
	dir, flags := authorityFlag(cmd), cmd.Flags()
	out := flags.String("out", "", "the client's folder")
	groups := flags.UintSlice("groups", nil, "further groups")
	validFor := new(90 * 24 * time.Hour)
	flags.Var((*input.Period)(validFor), "valid-for", "the time until it expires")
	flags.Uint32Var(&caller.UID, "uid", 0, "the user")
	flags.Uint32Var(&caller.GID, "gid", 0, "the group")
	flags.BoolVar(&caller.Admin, "admin", false, "make an administrator, who may act as any user and steer the cell")
	forS3 := flags.Bool("s3", false, "make an access key too; --out is then a subfolder of the --keys of ledgerline-s3")
	asJSON := jsonFlag(cmd)
	cmd.MarkFlagRequired("out")
	cmd.MarkFlagDirname("out")
	cmd.MarkFlagsRequiredTogether("uid", "gid")
	cmd.MarkFlagsOneRequired("uid", "admin")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		caller.Name = args[0]
		for _, group := range *groups {
			if group > math.MaxUint32 {
				return fmt.Errorf("%d is too large for a group", group)
			}
			caller.Groups = append(caller.Groups, uint32(group))
		}
		if *validFor <= 0 {
			return errors.New("--valid-for must be positive")
		}
		printer := newPrinter(cmd.OutOrStdout(), *asJSON)
		if *forS3 {
			certificate, key, err := deploy.Folder(*dir).IssueForS3(caller, time.Now().Add(*validFor), *out)
			if err != nil {
				return err
			}
			issued := issuedOf(certificate, caller)
			issued["access_key_id"], issued["secret_access_key"] = key.ID, key.Secret
			err = printer.record(issued, fmt.Sprintf("# %s expires %s\n%s", pki.Serial(certificate), expiryOf(certificate), strings.TrimSpace(key.Variables())))
			return cmp.Or(err, printer.Flush())
		}
		certificate, err := deploy.Folder(*dir).Issue(caller, time.Now().Add(*validFor), *out)
		if err != nil {
			return err
		}
		err = printer.record(issuedOf(certificate, caller), fmt.Sprintf("%s expires %s: export %s=%s",
			pki.Serial(certificate), expiryOf(certificate), configVariable, filepath.Join(*out, deploy.ClientConfigName)))
		return cmp.Or(err, printer.Flush())
	}
	return cmd
}

func expiryOf(certificate *x509.Certificate) string { return certificate.NotAfter.Format(time.RFC3339) }

// issuedOf is a certificate as --json shows it.
func issuedOf(certificate *x509.Certificate, c meta.Caller) map[string]any {
	return map[string]any{"serial": pki.Serial(certificate), "name": c.Name, "uid": c.UID, "gid": c.GID, "admin": c.Admin, "expires": expiryOf(certificate)}
}

func listIssuedCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --dir DIR", Short: "List the certificates issued, revoked or not", Args: cobra.NoArgs}
	dir, asJSON := authorityFlag(cmd), jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		issued, err := deploy.Folder(*dir).Issued()
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		out := newPrinter(table, *asJSON)
		if !*asJSON {
			fmt.Fprintln(out, "SERIAL\tNAME\tUID\tGID\tADMIN\tEXPIRES")
		}
		for _, certificate := range issued {
			caller, err := pki.CallerOf(certificate)
			if err != nil {
				return err
			}
			row := fmt.Sprintf("%s\t%s\t%d\t%d\t%v\t%s", pki.Serial(certificate), caller.Name, caller.UID, caller.GID, caller.Admin, expiryOf(certificate))
			if err := out.record(issuedOf(certificate, caller), row); err != nil {
				return err
			}
		}
		return cmp.Or(out.Flush(), table.Flush())
	}
	return cmd
}
