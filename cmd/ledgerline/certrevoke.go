package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/tools/deploy"
)

func revokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME|SERIAL|CERTIFICATE.pem",
		Short: "Bar a client from every cell for good, and close its connections",
		Long: `Bar a client from every cell for good, and close its connections. That is every certificate
that its name has been issued so far. It then ends the name's sessions and watches, as
"ledgerline revoke" does. A certificate that is issued afterwards lets the name in again.

A name or a serial number is looked up in the folder that holds the authority. Only that folder
knows every certificate of a name. Without it the command bars all that it can, and then fails.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault),
	}
	dir := registerFlag(cmd)
	keep := cmd.Flags().Bool("keep-sessions", false, "bar only this certificate, and leave the name's sessions and watches, for a client that has a newer one")
	return reading(cmd, func(in *invocation) error {
		r, err := openRegister(*dir)
		if err != nil {
			return err
		}
		certificate, err := r.find(in.args[0], !*keep)
		if err != nil {
			return err
		}
		if *keep {
			return r.revokeOne(in, certificate)
		}
		return r.revokeName(in, certificate)
	})
}

func registerFlag(cmd *cobra.Command) *string {
	dir := cmd.Flags().String("dir", "", `the folder that "up" or "deploy" wrote (default that of the configuration, if it is one)`)
	cmd.MarkFlagDirname("dir")
	return dir
}

// register is what a command can know of the cluster's clients.
type register struct {
	own    *pki.Credentials
	folder deploy.Folder
	// issued is empty unless the authority's folder is at hand.
	issued []*x509.Certificate
}

func openRegister(dir string) (*register, error) {
	config, path, err := loadConfig()
	if err != nil {
		return nil, err
	}
	own, err := pki.ReadCredentials(config.Authority, config.Certificate, config.Key)
	if err != nil {
		return nil, err
	}
	linked, _ := filepath.EvalSymlinks(path) // it has just been read
	folder := deploy.Folder(cmp.Or(dir, filepath.Dir(cmp.Or(linked, path))))
	trust, err := folder.Trust()
	if err == nil && !trust.SameCluster(own.Trust) {
		err = fmt.Errorf("%s is for another cluster than that of %s", path, folder)
	}
	if err != nil && dir == "" {
		return &register{own: own}, nil
	}
	if err != nil {
		return nil, err
	}
	issued, err := folder.Issued()
	return &register{own: own, folder: folder, issued: issued}, err
}

// nameIn is empty for a certificate that is no client's.
func nameIn(certificate *x509.Certificate) string {
	caller, _ := pki.CallerOf(certificate)
	return caller.Name
}

// find returns a client's certificate that an argument stands for.
func (r *register) find(argument string, byName bool) (*x509.Certificate, error) {
	serial, _ := pki.ParseSerial(argument)
	for _, certificate := range slices.Backward(r.issued) {
		if pki.Serial(certificate) == serial || byName && nameIn(certificate) == argument {
			return certificate, nil
		}
	}
	file, err := os.Stat(argument)
	switch {
	case err == nil && !file.IsDir():
		return r.read(argument)
	case len(r.issued) == 0:
		return nil, fmt.Errorf("nobody was revoked: %s is no certificate's file, and a name or a serial number needs --dir", printable(argument))
	case !byName:
		return nil, fmt.Errorf("nobody was revoked: --keep-sessions needs a certificate's file, or a serial number of `ledgerline cert list`, and %s is neither", printable(argument))
	}
	return nil, fmt.Errorf("nobody was revoked: %s is no certificate's file, and no name or serial number of `ledgerline cert list`", printable(argument))
}

func (r *register) read(path string) (*x509.Certificate, error) {
	certificate, err := pki.ReadCertificate(path)
	if err != nil {
		return nil, err
	}
	signed := func(by *x509.Certificate) bool { return certificate.CheckSignatureFrom(by) == nil }
	known := slices.ContainsFunc(r.issued, certificate.Equal) || slices.ContainsFunc(r.own.Trust.Ever().Authorities, signed)
	if !known || nameIn(certificate) == "" {
		return nil, fmt.Errorf("nobody was revoked: %s is not the certificate of a client of this cluster", printable(path))
	}
	return certificate, nil
}

var errOwnCertificate = errors.New("nobody was revoked, since that would bar this command itself: give another administrator's --config")

func requestFor(certificate *x509.Certificate) *api.RevokeRequest {
	return &api.RevokeRequest{Serial: pki.Serial(certificate), Expires: certificate.NotAfter.Unix()}
}

// revokeEverywhere revokes in every cell, and then notes that in the authority's folder, if there is one, for `recover`.
func revokeEverywhere(ctx context.Context, c *client.Client, folder deploy.Folder, request *api.RevokeRequest) error {
	err := c.RevokeAll(ctx, request)
	if err != nil || folder == "" {
		return err
	}
	entry := cmp.Or(request.Serial, revocation.OfName(request.Name, request.IssuedBy))
	err = folder.NoteRevoked(revocation.Until(entry, request.Expires))
	if err != nil {
		// The folder may be read-only. The revocation is as safe as any write, and the sessions must still be ended.
		fmt.Fprintln(os.Stderr, "warning: repeat this revocation after a recovery that loses rounds, since it could not be noted:", err)
	}
	return nil
}

func (r *register) revokeOne(in *invocation, certificate *x509.Certificate) error {
	if certificate.Equal(r.own.Certificate) {
		return errOwnCertificate
	}
	err := revokeEverywhere(in.ctx, in.Client, r.folder, requestFor(certificate))
	if err != nil {
		return err
	}
	serial := pki.Serial(certificate)
	return in.out.record(map[string]string{"revoked": serial}, fmt.Sprintf("revoked %s, and no other certificate of %s", serial, printable(nameIn(certificate))))
}

func (r *register) revokeName(in *invocation, certificate *x509.Certificate) error {
	name := nameIn(certificate)
	if name == nameIn(r.own.Certificate) {
		return errOwnCertificate
	}
	status, err := in.Status(in.ctx)
	if err != nil {
		return err
	}
	all := r.requestForName(certificate, status, time.Now())
	if r.folder != "" {
		_ = r.folder.IssueAfter(all.IssuedBy) // without it, a slow clock can only issue a certificate that is barred too
	}
	err = revokeEverywhere(in.ctx, in.Client, r.folder, all)
	if err != nil {
		return err
	}
	err = in.EndSessions(in.ctx, name, 0)
	if err != nil {
		return fmt.Errorf("the client is revoked, but its sessions need `ledgerline revoke %s`: %w", printable(name), err)
	}
	if !r.knowsAllOf(certificate) {
		return advised{fmt.Errorf("this certificate and the sessions of %s are revoked, but another of that name may survive if a fast clock dated it: "+
			"repeat this with --dir, and the folder that issued it", printable(name))}
	}
	text := fmt.Sprintf("revoked every certificate of %s, and ended its sessions and watches", printable(name))
	return in.out.record(map[string]string{"revoked": pki.Serial(certificate), "ended": name}, text)
}

// knowsAllOf reports whether the folder that issued a certificate is at hand. Nothing else tells what more its name holds.
func (r *register) knowsAllOf(certificate *x509.Certificate) bool {
	return slices.ContainsFunc(r.issued, certificate.Equal)
}

// requestForName bars a name up to the latest time that anybody knows of, so that one slow clock spares no certificate.
func (r *register) requestForName(certificate *x509.Certificate, status *client.Status, now time.Time) *api.RevokeRequest {
	all := &api.RevokeRequest{Name: nameIn(certificate), IssuedBy: max(now.UnixNano(), pki.IssuedAt(certificate))}
	for _, cell := range status.Cells {
		if cell.WallTime.After(now) {
			all.IssuedBy = max(all.IssuedBy, cell.WallTime.UnixNano())
		}
	}
	for _, other := range r.issued {
		if nameIn(other) != all.Name {
			continue
		}
		all.IssuedBy = max(all.IssuedBy, pki.IssuedAt(other))
		all.Expires = max(all.Expires, other.NotAfter.Unix())
	}
	if !r.knowsAllOf(certificate) {
		all.Expires = 0
	}
	return all
}
