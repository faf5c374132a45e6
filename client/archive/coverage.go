package archive

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

const (
	// coverageEntries bounds the listing of a directory that several runs may cover between them.
	coverageEntries = 4 * maxRecords
	// proofTime is how long a run of a part tries to show that the parts have covered the tree.
	proofTime = time.Minute
)

// MarkWhole sets IsOfWhole for the finished runs at the cluster's own address that cover the whole tree: that of the root, or
// later ones of its parts if those leave nothing out, and one of them has shown that no file slipped between them. A failure to look leaves the root's.
func MarkWhole(ctx context.Context, c *client.Client, all []Fixity) {
	whole := coverByParts(ctx, c, all)
	if len(whole) == 0 || !slices.ContainsFunc(all, func(f Fixity) bool { return !f.wholeSince.Before(firstBegan(whole)) }) {
		whole = nil
		for i := range all {
			if all[i].canCover() && all[i].Path == "/" {
				whole = []*Fixity{&all[i]}
			}
		}
	}
	for _, f := range whole {
		f.IsOfWhole = true
	}
}

func (f *Fixity) canCover() bool { return f.HasReadTheStore() && !f.Superseded }

// coverByParts returns the runs of parts whose paths leave nothing out now, or else none.
func coverByParts(ctx context.Context, c *client.Client, all []Fixity) []*Fixity {
	parts := map[string]*Fixity{}
	for i := range all {
		if all[i].canCover() && all[i].Path != "/" {
			parts[all[i].Path] = &all[i]
		}
	}
	if len(parts) == 0 {
		return nil
	}
	covering, _ := cover(ctx, c.Bulk(), &walk.Entry{Name: "/", Attr: meta.Attr{Inode: meta.Root}}, parts)
	return covering
}

func firstBegan(runs []*Fixity) time.Time {
	return slices.MinFunc(runs, func(a, b *Fixity) int { return a.Results[0].Began.Compare(b.Results[0].Began) }).Results[0].Began
}

// proveWhole follows a run of a part. The proof is made now, since the cells soon forget their arrivals. Without one the tree counts as read in part.
func (v *verifier) proveWhole(ctx context.Context) {
	if v.now.Starts == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, proofTime)
	defer cancel()
	c := v.books.Client()
	all, _ := History(ctx, c)
	covering := coverByParts(ctx, c, all)
	if len(covering) > 0 && isUncrossed(ctx, c, covering) {
		_, _ = v.changeRecord(ctx, func(r *record) { r.WholeSince = firstBegan(covering) })
	}
}

// cover returns the runs that cover a directory's entries. Each entry's Name is its whole path.
func cover(ctx context.Context, bulk *client.Bulk, dir *walk.Entry, parts map[string]*Fixity) (covering []*Fixity, isCovered bool) {
	reply, err := bulk.Do(ctx, &meta.Request{Op: meta.OpList, At: dir.Attr.Inode, Limit: coverageEntries, Flags: dir.Weight()})
	if err != nil || reply.More {
		return nil, false
	}
	for name, attr := range reply.Page.All() {
		e := &walk.Entry{Name: path.Join(dir.Name, name), Attr: *attr, Depth: dir.Depth + 1}
		own := parts[e.Name]
		switch {
		case own != nil && (own.top == 0 || own.top == attr.Inode):
			covering = append(covering, own)
		case !e.IsDir() && attr.Locator == "", e.IsDir() && attr.Size == 0:
		case e.IsDir() && hasPathBeneath(parts, e.Name):
			beneath, isCovered := cover(ctx, bulk, e, parts)
			if !isCovered {
				return nil, false
			}
			covering = slices.Concat(covering, beneath)
		default:
			return nil, false
		}
	}
	return covering, true
}

func hasPathBeneath(parts map[string]*Fixity, dir string) bool {
	for name := range parts {
		if strings.HasPrefix(name, dir+"/") {
			return true
		}
	}
	return false
}
