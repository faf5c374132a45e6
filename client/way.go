package client

import (
	"context"
	"fmt"
	"path"
	"slices"

	"ledgerline/meta"
)

// maxWayReadings is how often renames may foil the reading of a way.
const maxWayReadings = 32

// Way returns the directories that lead from the root down to the given one, with that one and without the root.
// Each has its name in Text. The path that those make has led to the directory at some moment of the call.
func (c *Client) Way(ctx context.Context, directory uint64) ([]meta.Attr, error) {
	var former string
	for range maxWayReadings {
		way, err := c.readWay(ctx, directory)
		if err != nil || len(way) < 2 {
			return way, err
		}
		// Renames between the reads could have made up a path, and one read of the whole shows that they have not.
		whole := pathAlong(way)
		found, err := attrOf(c.cells()[meta.CellOf(directory)].do(ctx, nil, &meta.Request{Op: meta.OpStat, Path: whole}))
		switch {
		case err == nil && found.Inode == directory:
			return way, nil
		case err == nil, err == meta.NotFound, err == meta.NotDirectory:
		case !isVerdict(err):
			return nil, err
		case whole == former:
			return way, nil // no one request can take that path, as if it is too long, so two readings must do
		}
		former = whole
	}
	return nil, fmt.Errorf("%w: the path keeps changing", meta.Overloaded)
}

func pathAlong(way []meta.Attr) string {
	names := []string{"/"}
	for _, dir := range way {
		names = append(names, dir.Text)
	}
	return path.Join(names...)
}

// readWay reads the directories one at a time, from the bottom up.
func (c *Client) readWay(ctx context.Context, directory uint64) ([]meta.Attr, error) {
	var way []meta.Attr
	for directory != meta.Root {
		if len(way) > meta.MaxSteps {
			return nil, meta.Loop
		}
		reply, err := c.Do(ctx, &meta.Request{Op: meta.OpStat, At: directory})
		if err != nil {
			return nil, err
		}
		if reply.Attr.Parent == 0 {
			return nil, meta.NotFound // it has been removed, and somebody has it open
		}
		way = append(way, reply.Attr)
		directory = reply.Attr.Parent
	}
	slices.Reverse(way)
	return way, nil
}

// PathOf returns the present path of a directory.
func (c *Client) PathOf(ctx context.Context, directory uint64) (string, error) {
	way, err := c.Way(ctx, directory)
	if err != nil {
		return "", err
	}
	return pathAlong(way), nil
}

// InheritedHold is a hold on a directory above an entry of a vault.
type InheritedHold struct {
	Name string `json:"name"`
	From string `json:"from"`
}

// InheritedHolds returns the holds above an entry, from the top down. Outside a vault they do not bind it, and it has none.
func (c *Client) InheritedHolds(ctx context.Context, entry *meta.Attr) (holds []InheritedHold, err error) {
	if entry.Parent <= meta.Root {
		return nil, nil // the root is no vault
	}
	usage, err := c.Do(ctx, &meta.Request{Op: meta.OpUsage, At: entry.Parent})
	if err != nil || usage.Vault.Inode == 0 {
		return nil, err
	}
	way, err := c.Way(ctx, entry.Parent)
	if err != nil {
		return nil, err
	}
	// Each cell has its own root, and only that of the entry's cell binds it.
	root, err := c.cells()[meta.CellOf(entry.Parent)].do(ctx, nil, &meta.Request{Op: meta.OpStat})
	if err != nil {
		return nil, err
	}
	from := "/"
	for _, dir := range slices.Insert(way, 0, root.Attr) {
		from = path.Join(from, dir.Text)
		for _, name := range dir.Holds {
			holds = append(holds, InheritedHold{name, from})
		}
	}
	return holds, nil
}
