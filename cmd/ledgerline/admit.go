package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/api"
	"ledgerline/client"
)

func init() {
	var acceptLoss bool
	var dir *string
	cmd := ordering(&cobra.Command{
		Use:   "admit",
		Short: "Go on without a monitor that the others are waiting for",
		Long: `Go on without a monitor that the others are waiting for. Status names it and its machine.
A majority of the monitors must be running, and none of them refilling a lost disk.
A leader that waits for executors to confirm its log goes on without them too.

If one of those monitors has had its disk restored or rolled back, writes that only it and the
absent monitor held can be lost. A monitor can rule that out only if its machine has not booted
since it last served. Otherwise the command is refused until you add --accept-loss.
That needs the authority's folder, since what is lost may be an administrator's revocation.
Either way the cell skips the numbers that lost writes may have drawn, and "collect" spares
older contents, as after a recovery. Before it serves, it repeats the revocations that the
authority's folder has noted, if that is at hand.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(admin client.Admin, ctx context.Context, _ string) error {
		return admit(ctx, admin, *dir, acceptLoss)
	})
	dir = registerFlag(cmd)
	// This gains a cell that serves before the absent machine is back. It is off because confirmed writes may then be lost.
	// Turn it on if no disk was rolled back, or that machine is gone for good (journal/high-water-marks.md).
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "go on although nothing shows that every confirmed write is kept")
	root.AddCommand(cmd)
}

func admit(ctx context.Context, admin client.Admin, dir string, acceptLoss bool) error {
	r, unread := openRegister(dir)
	if unread != nil && dir != "" {
		return unread
	}
	r = cmp.Or(r, new(register))
	noted, unnoted := r.noted()
	request := &api.AdmitRequest{AcceptLoss: acceptLoss}
	var lapsed []*api.RevokeRequest
	request.Revocations, lapsed = byExpiry(noted, time.Now())
	var err error
	if acceptLoss && r.folder != "" {
		request.AuthoritySignature, err = r.folder.LetAcceptLoss(r.own.Certificate)
	}
	if err == nil {
		err = admin.AdmitRevoking(ctx, request)
	}
	if err != nil || !acceptLoss {
		return err
	}
	err = cmp.Or(confirmRevocations(ctx, admin, request.Revocations, lapsed), unread, unnoted)
	if err != nil {
		return advised{fmt.Errorf("the cell goes on, but may have lost its latest revocations, so repeat those with `ledgerline cert revoke`: %w", err)}
	}
	return nil
}
