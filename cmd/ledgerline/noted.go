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

// unexpired leaves out the revocations whose certificates nobody can use now. The notes are never thinned, and a request's size is bounded.
func unexpired(requests []*api.RevokeRequest) []*api.RevokeRequest {
	return slices.DeleteFunc(slices.Clone(requests), func(r *api.RevokeRequest) bool { return r.Expires != 0 && r.Expires < time.Now().Unix() })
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
