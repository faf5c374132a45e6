package archive

import (
	"context"
	"path"
	"slices"
	"strings"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// coverageEntries bounds the listing of a directory that several runs may cover between them.
const coverageEntries = 4 * maxRecords

// MarkWhole sets IsOfWhole for the finished runs at the cluster's own address that cover the whole tree: that of the root, or
// later ones of its parts if those leave nothing out. A failure to look leaves the root's.
func MarkWhole(ctx context.Context, c *client.Client, all []Fixity) {
	parts := map[string]*Fixity{}
	var whole []*Fixity
	for i := range all {
		switch f := &all[i]; {
		case f.Store != "" || len(f.Results) == 0 || f.Superseded:
		case f.Path == "/":
			whole = []*Fixity{f}
		default:
			parts[f.Path] = f
		}
	}
	if len(parts) > 0 {
		covering, isCovered := cover(ctx, c.Bulk(), &walk.Entry{Name: "/", Attr: meta.Attr{Inode: meta.Root}}, parts)
		if isCovered && len(covering) > 0 {
			whole = covering
		}
	}
	for _, f := range whole {
		f.IsOfWhole = true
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
