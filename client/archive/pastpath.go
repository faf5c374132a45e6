package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// This file looks a path up through live and removed directories alike.

// formerHomeTime is how long a lookup waits for a cell that it can do without. It outlasts an election.
const formerHomeTime = 4 * time.Second

// Warner is an Observer that also hears of what fails no job.
type Warner interface{ Warn(doubt error) }

func warn(o Observer, doubt error) {
	warner, takesWarnings := o.(Warner)
	if takesWarnings {
		warner.Warn(doubt)
	}
}

// danglingLink is a lookup's error at a symlink whose target is gone, and so may be in the trash.
type danglingLink struct{ target string }

func (danglingLink) Error() string { return "the symlink leads nowhere" }

// namesDirectory reports whether a path asks for a directory, and so follows a final symlink.
func namesDirectory(path string) bool {
	return strings.HasSuffix(path, "/") || strings.HasSuffix(path, "/.")
}

// top looks a path up. The caller opens it.
func (r *pastReader) top(ctx context.Context, whole string, o Observer) (*walk.Entry, error) {
	e, err := r.resolve(ctx, whole, meta.HeavySymlinks)
	if errors.Is(err, ErrNotInTrash) {
		err = cmp.Or(r.unheard, err)
	}
	if err == nil && r.unheard != nil {
		warn(o, fmt.Errorf("if a volume of this name was once in a cell that does not answer, its trash is left out: %w", r.unheard))
	}
	return e, walk.About(whole, err)
}

func (r *pastReader) resolve(ctx context.Context, whole string, linksLeft int) (*walk.Entry, error) {
	plain, err := r.withoutDotDot(ctx, whole)
	if err != nil {
		return nil, err
	}
	e := &walk.Entry{Name: "/", Note: &past{live: &meta.Attr{Inode: meta.Root, Type: meta.TypeDirectory, Mode: 0o755}}}
	names := strings.FieldsFunc(path.Join("/", plain), func(c rune) bool { return c == '/' })
	for i, name := range names {
		r.open(e)
		p, err := r.lookUp(ctx, e, name, i+1 < len(names) || namesDirectory(plain))
		link, isDangling := errors.AsType[danglingLink](err)
		switch {
		case isDangling && linksLeft == 0:
			return nil, meta.Loop
		case isDangling && namesDirectory(plain):
			return r.resolve(ctx, link.target+"/"+path.Join(names[i+1:]...)+"/", linksLeft-1)
		case isDangling:
			return r.resolve(ctx, link.target+"/"+path.Join(names[i+1:]...), linksLeft-1)
		case err != nil:
			return nil, err
		}
		p.above = e
		e = &walk.Entry{Name: path.Join(e.Name, name), Depth: i + 1, Note: p}
	}
	return e, nil
}

// withoutDotDot has the cell follow the symlinks before a "..", so it looks at those first.
func (r *pastReader) withoutDotDot(ctx context.Context, whole string) (string, error) {
	names := namesIn(whole)
	for len(names) > 0 && names[len(names)-1] != ".." {
		names = names[:len(names)-1]
	}
	if len(names) > 0 {
		err := refusePlanted(client.PassingRoot(ctx), r.bulk.Client(), strings.Join(names, "/"))
		if err != nil {
			return "", err
		}
	}
	return walk.WithoutDotDot(ctx, r.bulk.Client(), whole)
}

func (r *pastReader) lookUp(ctx context.Context, dir *walk.Entry, name string, follows bool) (*past, error) {
	entry, err := r.statIn(ctx, pastOf(dir).live, name, dir.Weight())
	p := &past{live: entry, liveIn: pastOf(dir).liveGeneration(), isLink: follows && entry != nil && entry.Type == meta.TypeSymlink}
	page := &pastPage{names: map[string]*past{name: p}}
	for _, g := range pastOf(dir).beneath {
		if err == nil {
			err = r.readName(ctx, g, name, page)
		}
	}
	if err == nil && p.isLink {
		p.live, err = r.follow(ctx, path.Join(dir.Name, name), p.hadDirectory())
	}
	switch {
	case err != nil:
		return nil, err
	case p.live != nil || len(p.records) > 0 && !p.isLink || p.hadDirectory():
		return p.sorted(), nil
	case !p.isLink:
		return nil, ErrNotInTrash
	case path.IsAbs(entry.Text):
		return nil, danglingLink{entry.Text}
	}
	return nil, danglingLink{dir.Name + "/" + entry.Text}
}

// follow returns where a symlink leads, or nil. A listing follows none, and shows a removed directory under the name that
// a symlink has now. So that directory is all that the path means, if another user chose the symlink, or the reader keeps to listings.
func (r *pastReader) follow(ctx context.Context, link string, hadDirectory bool) (*meta.Attr, error) {
	if hadDirectory && r.keepsToListings {
		return nil, nil
	}
	target, err := StatUnplanted(ctx, r.bulk.Client(), link)
	if hadDirectory && errors.Is(err, ErrPlanted) || errors.Is(err, meta.NotDirectory) {
		return nil, nil
	}
	return target, unlessGone(err)
}

func (p *past) hadDirectory() bool {
	for _, t := range p.records {
		if isDirectory(&t.Attr) {
			return true
		}
	}
	return false
}

func (r *pastReader) readName(ctx context.Context, g *generation, name string, page *pastPage) error {
	queries := r.queriesOf(g)
	home := queries[0].Cell
	var err error
	if len(queries) > 1 {
		home, err = r.bulk.HomeOf(ctx, name)
	}
	for _, q := range queries {
		q.Name = name
		if err == nil && (q.Cell == home || r.answers(ctx, q.Cell)) {
			err = r.read(ctx, g, q, page)
		}
	}
	return err
}

// answers asks a cell that can have had a top-level name only before it came to its present home. No volume depends on such a cell.
func (r *pastReader) answers(ctx context.Context, cell int) bool {
	limited, cancel := context.WithTimeout(ctx, formerHomeTime)
	defer cancel()
	_, err := r.bulk.Client().Gauges(limited, cell)
	if err != nil && limited.Err() != nil {
		err = fmt.Errorf("%w (in %s)", meta.NoMajority, r.bulk.Client().Cells()[cell])
	}
	isDown := client.IsOutage(err) && !errors.Is(err, meta.Overloaded) || errors.Is(err, client.ErrUnreachable)
	if isDown {
		r.unheard = err
	}
	return !isDown
}

// statIn returns nil for what is not there. It goes by the directory's inode, since its path may lead elsewhere by now.
func (r *pastReader) statIn(ctx context.Context, dir *meta.Attr, name string, flags meta.Flags) (*meta.Attr, error) {
	if !isDirectory(dir) {
		return nil, nil
	}
	reply, err := r.bulk.Do(ctx, &meta.Request{Op: meta.OpStat, At: dir.Inode, Path: name, Flags: flags})
	switch {
	case err == nil:
		return &reply.Attr, nil
	case errors.Is(err, meta.NotDirectory):
		return nil, nil
	}
	return nil, unlessGone(err)
}
