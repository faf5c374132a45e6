package varianttest

import (
	"slices"
	"strings"

	"ledgerline/meta"
)

func (g *generator) name() string {
	if g.oneIn(g.oddNameEvery) {
		return pick(g, "a\x01", "a0", "a.", "\xff", "\xff\xff", "A", "aa", "...", strings.Repeat("n", meta.MaxName), strings.Repeat("n", meta.MaxName-1))
	}
	return pick(g, "a", "b", "ab", "abc", "ac")
}

func (g *generator) blindPath() string {
	var names []string
	for range 1 + g.IntN(3) {
		names = append(names, pick(g, g.name(), g.name(), g.name(), g.name(), "", ".", ".."))
	}
	if g.oneIn(20) {
		names[0] = strings.Repeat("n", meta.MaxName+1)
	}
	return strings.Join(names, "/")
}

// existing picks an inode from a list, and drops those that it finds gone.
func (g *generator) existing(list *[]uint64) (number uint64, way []meta.Place) {
	for len(*list) > 0 {
		number = pickRecent(g, *list)
		way, exists := g.rig.model.Way(number, g.IntN(100))
		if len(way) > 0 || number == meta.Root {
			return number, way
		}
		if exists && g.oneIn(2) {
			return number, nil
		}
		*list = slices.DeleteFunc(*list, func(other uint64) bool { return other == number })
	}
	return meta.Root, nil
}

// place names an inode from a list, or a name in it, in one of the many ways that a request can.
func (g *generator) place(list *[]uint64, inside bool) (r meta.Request) {
	number, way := g.existing(list)
	if inside {
		way = append(way, meta.Place{Directory: number, Name: g.name()})
	}
	var names []string
	for _, p := range way {
		names = append(names, p.Name)
	}
	remember(&g.paths, strings.Join(names, "/"), 40)
	switch draw := g.IntN(40); {
	case draw < 3:
		return meta.Request{Path: pickRecent(g, g.paths)}
	case draw < 4:
		return meta.Request{Path: pickRecent(g, g.paths) + "/" + g.name()}
	case draw < 5:
		return meta.Request{At: pick(g, number, pick(g, g.inodes...), 1<<40), Path: pick(g, "", "..", g.blindPath())}
	case len(way) == 0 || draw < 11 && !inside:
		return g.byNumber(number, way)
	case draw < 20 || way[0].Directory != meta.Root:
		from := pick(g, len(way)-1, g.IntN(len(way)))
		r.At = way[from].Directory
		names = names[from:]
	}
	switch g.IntN(30) {
	case 0:
		names = append(names, g.blindPath())
	case 1:
		names = slices.Insert(names, g.IntN(len(names)+1), pick(g, "", ".", "..", "a/.."))
	}
	r.Path = strings.Join(names, "/")
	return r
}

// byNumber names an inode with the right hint, a wrong one, or none.
func (g *generator) byNumber(number uint64, way []meta.Place) meta.Request {
	r := meta.Request{At: number}
	if len(way) > 0 && !g.oneIn(3) {
		last := way[len(way)-1]
		r.HintAt = pick(g, last.Directory, last.Directory, last.Directory, pick(g, g.directories...))
		r.HintName = pick(g, last.Name, last.Name, last.Name, last.Name, g.name(), last.Name[:1]+"/")
	}
	return r
}

func (g *generator) anyDirectories() *[]uint64 {
	if g.oneIn(g.anchorEvery) {
		return &g.anchors
	}
	return &g.directories
}

func (g *generator) choosePlaces(r *meta.Request) {
	op := r.Op
	list := pick(g, &g.inodes, &g.inodes, &g.inodes, &g.inodes, &g.inodes, &g.links, g.anyDirectories())
	switch op {
	case meta.OpList, meta.OpRmdir, meta.OpWatch, meta.OpMakeVault:
		list = pick(g, list, g.anyDirectories(), g.anyDirectories())
	case meta.OpRename:
		list = pick(g, list, list, g.anyDirectories())
	case meta.OpChanges, meta.OpUnwatch:
		list = pick(g, list, &g.watched, &g.watched, &g.watched)
	case meta.OpSetQuota, meta.OpSetUsage:
		list = pick(g, list, &g.anchors)
	}
	creates := op >= meta.OpCreate && op <= meta.OpSymlink
	switch {
	case op == meta.OpPlaces:
		*r = g.byNumber(g.existing(list))
	case creates && !g.oneIn(20) || g.oneIn(20):
		*r = g.place(g.anyDirectories(), true)
	default:
		*r = g.place(list, false)
	}
	r.Op = op
	if op != meta.OpLink && op != meta.OpRename {
		return
	}
	var to meta.Request
	switch g.IntN(4) {
	case 0:
		to = g.place(list, false)
	case 1:
		to = meta.Request{At: r.At, Path: r.Path[:strings.LastIndex(r.Path, "/")+1] + g.name()}
	default:
		to = g.place(g.anyDirectories(), true)
	}
	r.ToAt = to.At
	r.ToPath = to.Path
}
