package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"ledgerline/meta"
)

// This file is about a write whose session and ID are the caller's own. The session's cell keeps its first answer
// under that ID, and repeats it whatever is sent later. So the ID must not be spent on a guess, and
// the client must refuse nothing by its own reads without asking the cell, where the write may have run already.

// keptRefusal is the cell's answer to such a write. It matches no code, so that no step of the trip tries again.
type keptRefusal struct{ error }

func (t *trip) isNumbered() bool { return t.session == nil && t.Session != 0 && t.Op.NeedsID() }

// isVerdict reports whether an error is about the request, and not about this attempt at it.
func isVerdict(err error) bool {
	return errors.As(err, new(meta.Code)) && !isRefusal(err) && !mayBeDown(err)
}

// nobody is a user who is no operator.
const nobody = 65534

type numberedTrip struct {
	*trip
	// hadPath is about the request as its caller gave it. Without one, the client's verdict cannot change.
	hadPath bool
}

func (t *trip) travelNumbered(ctx context.Context) (*meta.Reply, error) {
	places, count := placesOf(&t.Request)
	return numberedTrip{t, slices.ContainsFunc(places[:count], func(p place) bool { return *p.path != "" })}.sendOnce(ctx)
}

func (t numberedTrip) sendOnce(ctx context.Context) (*meta.Reply, error) {
	reply, err := t.straightenAndSend(ctx)
	if kept, ok := err.(keptRefusal); ok {
		return nil, t.meaningOf(kept.error)
	}
	if isVerdict(err) {
		return t.refuseInCell(ctx, err)
	}
	return reply, err
}

func (t *trip) straightenAndSend(ctx context.Context) (*meta.Reply, error) {
	places, count := placesOf(&t.Request)
	for _, p := range places[:count] {
		_, err := t.straighten(ctx, p)
		if err == meta.Loop || err != nil && !isVoted(err) { // the write itself will meet any other refusal
			return nil, err
		}
	}
	return t.findAndSend(ctx)
}

// refuseInCell spends the ID on a write that can only fail. It returns the answer to an earlier attempt if there was one, and else the verdict.
func (t numberedTrip) refuseInCell(ctx context.Context, verdict error) (*meta.Reply, error) {
	in, err := t.client.cell(meta.CellOf(t.Session))
	if err != nil {
		return nil, err
	}
	doomed, found, err := t.doomedWrite(ctx, in, verdict)
	if err != nil {
		return nil, err
	}
	if !found {
		verdict = fmt.Errorf("%w: another cell than the session's said %v", meta.CrossVolume, verdict)
		doomed = t.standIns()[0].write
	}
	doomed.Session, doomed.ID, doomed.As = t.Session, t.ID, cmp.Or(doomed.As, t.As)
	reply, err := in.do(ctx, nil, &doomed)
	if err = t.meaningOf(err); errors.Is(verdict, err) || err == meta.Invalid && doomed.Op == meta.OpUnlink {
		return nil, verdict
	}
	return reply, err
}

// doomedWrite returns a write that has no effect, and whose answer means the verdict. It finds none if only another cell shows the cause.
func (t numberedTrip) doomedWrite(ctx context.Context, in *cell, verdict error) (_ meta.Request, found bool, _ error) {
	var code meta.Code
	errors.As(verdict, &code)
	missing := meta.Request{Op: meta.OpSetAttr, IfInode: noInode}
	switch code {
	case meta.NotFound:
		return meta.Request{Op: meta.OpSetAttr, At: noInode}, true, nil
	case meta.VersionMismatch:
		return missing, true, nil
	case meta.Loop:
		missing.Path = strings.Repeat("./", meta.MaxSteps+1)
		return missing, true, nil
	case meta.NotPermitted:
		forbidden := meta.Request{Op: meta.OpUnhold, Name: "none"}
		if t.client.IsAdmin() {
			forbidden.As = &meta.User{UID: nobody, GID: nobody}
		}
		return forbidden, true, nil
	}
	byPath := []meta.Code{meta.CrossVolume, meta.Exists, meta.AccessDenied, meta.NotDirectory, meta.NameTooLong}
	if !t.hadPath || !slices.Contains(byPath, code) {
		return meta.Request{Op: meta.OpUnlink}, true, nil // the verdict is Invalid too, or follows from the request alone
	}
	places, count := placesOf(&t.Request)
	for _, p := range places[:count] {
		if code == meta.CrossVolume || !p.startsAtRoot() && meta.CellOf(*p.at) != in.index {
			continue
		}
		_, err := t.lstat(ctx, in, *p.at, *p.path)
		switch {
		case err == code:
			missing.At, missing.Path = *p.at, *p.path
			return missing, true, nil
		case err == nil && code == meta.Exists && p.topLevel():
			return meta.Request{Op: meta.OpRename, Path: *p.path, ToPath: *p.path, Flags: meta.NoReplace}, true, nil
		case err != nil && !isVoted(err):
			return missing, false, err
		}
	}
	for _, s := range t.standIns() {
		if s.means == code {
			return s.write, true, nil
		}
	}
	return missing, false, nil
}

// standIn is a write that any cell refuses, with an answer that the caller's own can never get.
// Kept under its ID, that answer stands for a verdict which the cell cannot be made to give.
type standIn struct {
	write         meta.Request
	answer, means meta.Code
}

// standIns begins with the one for CrossVolume. Of the requests with a path only a Link uses a handle, so each has one.
func (t numberedTrip) standIns() (spare []standIn) {
	if !t.hadPath {
		return nil
	}
	if !usesHandle(&t.Request) {
		spare = append(spare, standIn{write: meta.Request{Op: meta.OpSetAttr, Handle: noInode, IfInode: noInode}, answer: meta.BadHandle})
	}
	if t.Lease == 0 {
		spare = append(spare, standIn{write: meta.Request{Op: meta.OpSetAttr, Lease: noInode, IfInode: noInode}, answer: meta.LeaseLost})
	}
	if creates(t.Op) || t.Op == meta.OpLink || t.Op == meta.OpRename && t.Flags&meta.NoReplace != 0 {
		spare = append(spare, standIn{write: meta.Request{Op: meta.OpSetAttr, Set: meta.SetSize}, answer: meta.IsDirectory})
	}
	meanings := []meta.Code{meta.CrossVolume, meta.Exists}
	spare = spare[:min(len(spare), len(meanings))]
	for i := range spare {
		spare[i].means = meanings[i]
	}
	return spare
}

// meaningOf returns the refusal for which a cell's answer stands.
func (t numberedTrip) meaningOf(answer error) error {
	for _, s := range t.standIns() {
		if answer == s.answer {
			return s.means
		}
	}
	return answer
}
