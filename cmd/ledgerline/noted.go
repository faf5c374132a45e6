package main

import (
	"context"
	"fmt"
	"time"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/tools/deploy"
)

const (
	// repeatPatience gives a cell that has just got a leader time to answer, and repeatRest is the pause between tries.
	repeatPatience = time.Minute
	repeatRest     = time.Second
)

// repeatRevocations gives a cell that may have lost rounds the revocations which the authority's folder has noted.
func repeatRevocations(ctx context.Context, admin client.Admin, folder deploy.Folder) error {
	entries, err := folder.Revoked()
	if len(entries) == 0 {
		return err
	}
	issued, err := folder.Issued()
	if err != nil {
		return err
	}
	var names []string
	for _, certificate := range issued {
		names = append(names, nameIn(certificate))
	}
	requests, unknown := revocation.RequestsBehind(entries, names)
	for _, r := range requests {
		request := &api.RevokeRequest{Serial: r.Serial, Name: r.Name, IssuedBy: r.IssuedBy, Expires: r.Expires}
		err = admin.Revoke(ctx, request)
		for began := time.Now(); err != nil && ctx.Err() == nil && time.Since(began) < repeatPatience; {
			time.Sleep(repeatRest)
			err = admin.Revoke(ctx, request)
		}
		if err != nil {
			return err
		}
	}
	if unknown > 0 {
		return fmt.Errorf("%s has no certificate of %d names that it has revoked", folder, unknown)
	}
	return nil
}
