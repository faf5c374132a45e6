package main

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"
	"strconv"
	"strings"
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
	noted, unknown := requestsBehind(entries, r.issued)
	if unknown > 0 {
		err = fmt.Errorf("%s has no certificate of %d names that it has revoked", r.folder, unknown)
	}
	return noted, err
}

// requestsBehind undoes revocation.Until. An entry has only a name's hash, so it counts those whose names no certificate has.
func requestsBehind(entries []string, issued []*x509.Certificate) (requests []*api.RevokeRequest, unknown int) {
	byKey := map[string]string{}
	for _, certificate := range issued {
		byKey[revocation.Key(nameIn(certificate))] = nameIn(certificate)
	}
	for _, entry := range entries {
		subject, expiry, _ := strings.Cut(entry, "@")
		expires, err := strconv.ParseInt(expiry, 10, 64)
		if err != nil {
			continue
		}
		if expires == revocation.Never.Unix() {
			expires = 0
		}
		key, issuedBy, isName := revocation.ParseName(subject)
		switch {
		case !isName:
			requests = append(requests, &api.RevokeRequest{Serial: subject, Expires: expires})
		case byKey[key] != "":
			requests = append(requests, &api.RevokeRequest{Name: byKey[key], IssuedBy: issuedBy, Expires: expires})
		default:
			unknown++
		}
	}
	return requests, unknown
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
