package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/core/revocation"
)

const (
	// repeatPatience gives a cell that has just got a leader time to answer, and repeatRest is the pause between tries.
	repeatPatience = time.Minute
	repeatRest     = time.Second
)

// noted returns the revocations that the authority's folder has noted, if it is at hand. With an error, they are only some.
func (r *register) noted() (noted []*api.RevokeRequest, err error) {
	if r.folder == "" {
		return nil, nil
	}
	entries, err := r.folder.Revoked()
	var names []string
	for _, certificate := range r.issued {
		names = append(names, nameIn(certificate))
	}
	requests, unknown := revocation.RequestsBehind(entries, names)
	for _, request := range requests {
		noted = append(noted, &api.RevokeRequest{Serial: request.Serial, Name: request.Name, IssuedBy: request.IssuedBy, Expires: request.Expires})
	}
	if unknown > 0 {
		err = fmt.Errorf("%s has no certificate of %d names that it has revoked", r.folder, unknown)
	}
	return noted, err
}

// byExpiry sets apart the revocations whose certificates nobody can use at a time. The notes are never thinned, and a cell's list is bounded.
func byExpiry(requests []*api.RevokeRequest, now time.Time) (unexpired, lapsed []*api.RevokeRequest) {
	for _, r := range requests {
		if r.Expires != 0 && r.Expires < now.Unix() {
			lapsed = append(lapsed, r)
		} else {
			unexpired = append(unexpired, r)
		}
	}
	return unexpired, lapsed
}

// confirmRevocations follows an admission, and returns once the cell has them on its seats' disks. It serves only once it has all
// that were sent, so one of those shows that. Of the lapsed it needs those which this machine's clock has ended too early.
func confirmRevocations(ctx context.Context, admin client.Admin, sent, lapsed []*api.RevokeRequest) error {
	if len(sent)+len(lapsed) == 0 {
		return nil
	}
	_, wallTime, err := admin.Standing(ctx)
	if err != nil {
		return err
	}
	due, _ := byExpiry(lapsed, wallTime)
	return repeatRevocations(ctx, admin, slices.Concat(sent[:min(len(sent), 1)], due))
}

// repeatRevocations returns once a cell that has just got a leader has them on its seats' disks.
func repeatRevocations(ctx context.Context, admin client.Admin, requests []*api.RevokeRequest) error {
	for _, request := range requests {
		err := admin.Revoke(ctx, request)
		for began := time.Now(); err != nil && ctx.Err() == nil && time.Since(began) < repeatPatience; {
			time.Sleep(repeatRest)
			err = admin.Revoke(ctx, request)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
