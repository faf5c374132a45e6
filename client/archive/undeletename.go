package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// This file decides what each name is to be. It changes nothing in the cell.

var (
	errNoDirectory    = fmt.Errorf("%w: the name of a directory above it is now for something else; bring that back with --to, and a slash after its path", meta.Exists)
	errOtherDirectory = fmt.Errorf("%w: a directory above it has given way to one with another owner or a wider mode; bring that back with --to, and --since to choose among several", meta.Exists)
	errNowAVault      = fmt.Errorf("%w: a directory above it has given way to a vault; bring that back with --to", meta.Exists)
	errNowADirectory  = fmt.Errorf("%w: a directory with entries has its name now; bring it back with --to", meta.Exists)
)

// choice is what has been decided for a name. At most one of file and model is set.
type choice struct {
	// bearer is the record of what had the name at the time that counts, whether or not that comes back.
	bearer *trashed
	// file is the bearer, if that comes back and is no directory.
	file *trashed
	// model is the directory that the name is, or is to be a copy of. It gets the entries of each generation without a bar.
	model *generation
	// isBack says that the name is what it was already.
	isBack bool
	// isUnrecorded says that the live file seems to have been overwritten, although it has no record.
	isUnrecorded bool
	// passedOver says why something that should come back under the name does not.
	passedOver error
}

// displacement returns why nothing came of a name's record, if it has one.
func (c *choice) displacement() error {
	if c.bearer == nil {
		return nil
	}
	return errTargetTaken
}

// decideTop also decides for the directories above. One that is gone comes back as the very one that the top was in.
func (u *undeleter) decideTop(above []*walk.Entry, top *walk.Entry) error {
	u.past.open(top)
	candidates, err := u.candidates(u.ctx, top)
	if err != nil {
		return err
	}
	var way []*generation
	if len(candidates) > 0 {
		for g := candidates[0].in; g != nil; g = g.in {
			way = append(way, g)
		}
	}
	for _, dir := range above {
		p := pastOf(dir)
		p.model = p.liveGeneration()
		i := slices.IndexFunc(p.beneath, func(g *generation) bool { return slices.Contains(way, g) })
		if p.live == nil && !p.isLink && i >= 0 && p.beneath[i].in.bar == nil {
			p.model = p.beneath[i]
		}
		err = u.judge(u.ctx, p, true)
		if err != nil {
			return err
		}
	}
	if !u.inPlace && len(above) > 0 {
		for _, g := range pastOf(above[len(above)-1]).beneath {
			g.bar = nil // the copy is not beneath them
		}
	}
	return u.decide(u.ctx, top)
}

func (u *undeleter) decidePage(ctx context.Context, page *walk.Page) error {
	err := u.past.dropScraps(ctx, page)
	if err != nil {
		return err
	}
	return page.Each(func(e *walk.Entry) error {
		u.past.open(e)
		err := u.decide(ctx, e)
		if err != nil || !u.isSurveyed {
			return err
		}
		return u.examineUnrecorded(e)
	})
}

// decide takes an entry that has been opened, and leaves open what the walk must go into.
func (u *undeleter) decide(ctx context.Context, e *walk.Entry) error {
	p := pastOf(e)
	if isLeftEmpty(p.live) {
		p.live = nil
	}
	candidates, err := u.candidates(ctx, e)
	if err != nil {
		return err
	}
	if len(candidates) > 0 && u.takesName(e, candidates[0]) {
		p.passedOver = candidates[0].in.bar
	}
	i := slices.IndexFunc(candidates, func(t *trashed) bool { return t.in.bar == nil })
	// A second choice may fill a name, but is no reason to replace anything.
	if i == 0 || i > 0 && p.live == nil {
		p.bearer = candidates[i]
	}
	switch t := p.bearer; {
	case t == nil:
		p.model = p.liveGeneration()
	case !u.takesName(e, t):
		p.model = p.liveGeneration()
		p.isBack = p.live != nil && !isDirectory(p.live) && hasSameContents(p.live, &t.Attr)
	case isDirectory(&t.Attr):
		p.model = p.generationOf(t)
	case u.inPlace && isDirectory(p.live) && p.live.Size > 0:
		p.model, p.passedOver = p.liveGeneration(), errNowADirectory
	default:
		p.file = t
	}
	err = u.hideName(e)
	if err == nil {
		err = u.nameEarlierPart(ctx, e)
	}
	if err != nil {
		return err
	}
	err = u.judge(ctx, p, u.inPlace)
	// Whoever names a live file asks for its former contents, and for no tree that once had its name.
	isOneFile := e.Parent == nil && p.file != nil && (p.live != nil || !u.inPlace)
	p.beneath = slices.DeleteFunc(p.beneath, func(g *generation) bool {
		return isOneFile || g.record != nil && !g.record.isSince(u.how.Since)
	})
	if len(p.beneath) == 0 {
		e.Attr.Type = 0
	}
	if isDirectory(p.live) && slices.ContainsFunc(p.beneath, func(g *generation) bool { return g.record != nil && g.bar == nil }) {
		p.isBack = true
	}
	return err
}

// traits are all that candidates asks of a record of a file before it takes the first or one of the last two.
// So a name whose records have been thinned gets the same choice.
type traits struct{ isSince, isRemoval, mayBeFirstFilling, isLeftEmpty bool }

func (u *undeleter) traitsOf(t *trashed) traits {
	return traits{t.isSince(u.how.Since), t.isRemoval(), u.inodes.mayBeFirstFilling(t), isLeftEmpty(&t.Attr)}
}

// candidates returns the records that may stand for a name, the best first.
func (u *undeleter) candidates(ctx context.Context, e *walk.Entry) (fitting []*trashed, err error) {
	p, since := pastOf(e), u.how.Since
	wasRemoved := slices.ContainsFunc(p.records, func(t trashed) bool { return t.isRemoval() && t.isSince(since) })
	// Otherwise what was overwritten is still there, or lives on under another name.
	takesOverwrites := u.how.Replace || e.Parent == nil || wasRemoved && !since.IsZero()
	for i, t := range p.records {
		switch has := u.traitsOf(&t); {
		case !has.isSince:
		case !has.isRemoval && !takesOverwrites, has.mayBeFirstFilling:
		case e.Parent == nil && u.wantsDirectory && !isDirectory(&t.Attr):
		case has.isLeftEmpty && len(p.records) > 1:
		default:
			fitting = append(fitting, &p.records[i])
		}
	}
	if !since.IsZero() {
		return fitting, nil
	}
	slices.Reverse(fitting)
	fitting = withoutTruncation(fitting, p.live)
	// A directory that was only made and removed must not keep out the entries of an earlier one.
	for len(fitting) > 1 && isDirectory(&fitting[0].Attr) && isDirectory(&fitting[1].Attr) && u.takesName(e, fitting[0]) {
		isUnused, err := u.past.isUnused(ctx, p.generationOf(fitting[0]))
		isInTheWay := false
		if err == nil && isUnused {
			isInTheWay, err = u.keepsOutEntries(ctx, p, fitting[0], fitting[1:])
		}
		if !isInTheWay {
			return fitting, err
		}
		fitting = fitting[1:]
	}
	return fitting, nil
}

// keepsOutEntries reports whether a directory may not inherit from an earlier one of which the trash has something.
func (u *undeleter) keepsOutEntries(ctx context.Context, p *past, heir *trashed, earlier []*trashed) (bool, error) {
	for _, former := range earlier {
		if !isDirectory(&former.Attr) || mayInherit(&heir.Attr, &former.Attr) {
			continue
		}
		isUnused, err := u.past.isUnused(ctx, p.generationOf(former))
		if err != nil || !isUnused {
			return err == nil, err
		}
	}
	return false, nil
}

// isUnused reports whether the trash is known to have nothing that was in a directory.
func (r *pastReader) isUnused(ctx context.Context, g *generation) (bool, error) {
	page := &pastPage{names: map[string]*past{}}
	err := r.read(ctx, g, g.query, page)
	if client.IsOutage(err) {
		return false, err
	}
	return err == nil && len(page.names) == 0, nil
}

func (p *past) generationOf(t *trashed) *generation {
	return p.beneath[slices.IndexFunc(p.beneath, func(g *generation) bool { return g.record != nil && g.attr.Inode == t.Attr.Inode })]
}

// takesName reports whether a record is to come back, in view of what has its name now.
func (u *undeleter) takesName(e *walk.Entry, t *trashed) bool {
	p := pastOf(e)
	wasInRemoved := slices.ContainsFunc(p.records, func(t trashed) bool { return t.in.record != nil })
	switch {
	case p.live == nil && !p.isLink:
		return true
	case !u.inPlace && (e.Parent == nil || isDirectory(&t.Attr) || wasInRemoved):
		return true // a removed tree is copied whole
	case p.isLink, isDirectory(p.live) && isDirectory(&t.Attr):
		return false
	case isDirectory(p.live) || isDirectory(&t.Attr):
		return u.how.Replace
	}
	return u.how.Replace || e.Parent == nil
}

// judge bars each generation whose entries the model may not get.
func (u *undeleter) judge(ctx context.Context, p *past, inPlace bool) (err error) {
	for _, g := range p.beneath {
		g.original = u.originalOf(g.attr, p.beneath)
	}
	isVault := false
	if inPlace && len(p.beneath) > 1 && p.model != nil && p.model.record == nil {
		var usage *meta.Reply
		usage, err = u.bulk.Do(ctx, &meta.Request{Op: meta.OpUsage, At: p.live.Inode})
		isVault = err == nil && usage.Vault.Inode == p.live.Inode
	}
	if client.IsOutage(err) {
		return err
	}
	for _, g := range p.beneath {
		switch {
		case g.in != nil && g.in.bar != nil:
			g.bar = g.in.bar
		case g == p.model:
		case p.passedOver == errNameShows:
			g.bar = errNameShows
		case p.model == nil || inPlace && p.isLink:
			g.bar = errNoDirectory
		case isVault:
			g.bar = errNowAVault
		case !mayInherit(p.model.finished().attr, g.finished().attr):
			g.bar = errOtherDirectory
		default:
			g.bar = err
		}
	}
	return nil
}

// finished returns the generation whose attributes a directory has, or was about to get.
func (g *generation) finished() *generation { return cmp.Or(g.original, g) }
