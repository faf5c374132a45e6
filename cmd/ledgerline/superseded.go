package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/tools/deploy"
)

// A release before 0.4.0 gave a folder's administrator a certificate that never expires. A renewal
// replaces it, but copies of it would be good for ever. So it is revoked as soon as the cluster answers.

// revokeSuperseded does that as the administrator of a configuration, or as the folder's own if that one is such a copy.
func revokeSuperseded(ctx context.Context, folder deploy.Folder, path string) error {
	superseded, err := folder.Superseded()
	if len(superseded) == 0 {
		return err
	}
	config, err := client.LoadConfig(path)
	if err != nil {
		return err
	}
	own, err := pki.ReadCertificate(config.Certificate)
	if err == nil && slices.ContainsFunc(superseded, own.Equal) {
		config, err = client.LoadConfig(folder.ClientConfig())
	}
	if err != nil {
		return err
	}
	c, err := client.Dial(ctx, config, client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	for _, certificate := range superseded {
		err = revokeEverywhere(ctx, c, folder, requestFor(certificate))
		if err != nil {
			return err
		}
	}
	return nil
}

// supersededPatience is how long a command with other work to do waits for that.
const supersededPatience = 10 * time.Second

// tryToRevokeSuperseded is for a command that may have renewed the certificate, and does not need the cluster to run.
func tryToRevokeSuperseded(ctx context.Context, folder deploy.Folder) {
	ctx, cancel := context.WithTimeout(ctx, supersededPatience)
	defer cancel()
	err := revokeSuperseded(ctx, folder, cmp.Or(clientConfigPath, folder.ClientConfig()))
	if err != nil {
		fmt.Fprintln(os.Stderr, "warning: an administrator's certificate from before 0.4.0 may still be good, so run `ledgerline cert progress` later:", err)
	}
}

// revokeSupersededOnceUp is for a cluster that is starting.
func revokeSupersededOnceUp(ctx context.Context, folder deploy.Folder) {
	for wait := time.Second; revokeSuperseded(ctx, folder, folder.ClientConfig()) != nil; wait = min(2*wait, time.Hour) {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
	}
}
