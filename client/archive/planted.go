package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// ErrPlanted says that a path passes a symlink by which another user decides where it leads.
var ErrPlanted = errors.New("give the real path")

// StatUnplanted is Stat for a command that destroys or locks. It follows a symlink only if nobody but root and the caller
// can have made it or moved it there, and otherwise fails with ErrPlanted. The caller must keep to the inode that it returns.
func StatUnplanted(ctx context.Context, c *client.Client, path string) (*meta.Attr, error) {
	bulk, uid := c.Bulk(), c.User().UID
	at, depth, isWayShared := uint64(meta.Root), 0, false
	rest := namesIn(path)
	for links := 0; links <= meta.HeavySymlinks; {
		name := ""
		if len(rest) > 0 {
			name, rest = rest[0], rest[1:]
		}
		depth++
		reply, err := bulk.Do(ctx, &meta.Request{Op: meta.OpStat, At: at, Path: name, Flags: (&walk.Entry{Depth: depth}).Weight()})
		if err != nil {
			return nil, err
		}
		found := &reply.Attr
		isOthers := found.UID != 0 && found.UID != uid
		switch {
		case found.Type != meta.TypeSymlink && len(rest) == 0:
			return found, nil
		case found.Type != meta.TypeSymlink:
			at = found.Inode
			isWayShared = isWayShared || isOthers || found.Mode&0o022 != 0 && found.Mode&unix.S_ISVTX == 0
		case isOthers:
			return nil, planted(name, found, fmt.Sprint("uid ", found.UID, " can point elsewhere"))
		case isWayShared:
			return nil, planted(name, found, "another user can have moved there")
		default:
			links++
			rest = slices.Concat(namesIn(found.Text), rest)
			if strings.HasPrefix(found.Text, "/") {
				at, depth = meta.Root, 0
			}
		}
	}
	return nil, meta.Loop
}

func planted(name string, link *meta.Attr, why string) error {
	return fmt.Errorf("%w: %s is a symlink to %s, which %s; %w", meta.NotPermitted, walk.Printable(name), walk.Printable(link.Text), why, ErrPlanted)
}

// refusePlanted fails only with ErrPlanted or an outage. The path need not lead anywhere yet.
func refusePlanted(ctx context.Context, c *client.Client, path string) error {
	_, err := StatUnplanted(ctx, c, path)
	if errors.Is(err, ErrPlanted) || client.IsOutage(err) {
		return err
	}
	return nil
}

func namesIn(path string) []string {
	return strings.FieldsFunc(path, func(c rune) bool { return c == '/' })
}
