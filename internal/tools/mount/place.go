package mount

import (
	"context"
	"errors"

	"ledgerline/client"
	"ledgerline/meta"
)

// place is a name by which the kernel came to an inode.
type place struct {
	directory uint64
	name      string
}

func (n *node) setPlace(p place) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.place = p
}

// otherPlace returns the node's place, if the cell may not know of a link there.
func (n *node) otherPlace() (place, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.place, n.place.directory != 0 && n.place.directory != n.attr.Parent && n.attr.Type != meta.TypeDirectory
}

// reach sends a request whose subject is a node, by its number. The cell checks
// the way to a number only through the links that the inode lists, which leaves
// out those made under version 1 of the rules and those beyond meta.MaxParents.
// So a request that is denied is sent again, by the name that the kernel last used.
func (fs *filesystem) reach(n *node, request meta.Request, send func(*meta.Request) (*meta.Reply, error)) (*meta.Reply, error) {
	request.At = n.inode
	reply, err := send(&request)
	p, found := n.otherPlace()
	if !errors.Is(err, meta.AccessDenied) || !found {
		return reply, err
	}
	// Reads ignore IfInode, so the name is looked up first.
	named, lookupErr := fs.cell.do(&meta.Request{Op: meta.OpStat, At: p.directory, Path: p.name, As: request.As})
	if lookupErr != nil || named.Attr.Inode != n.inode {
		return reply, err
	}
	if request.Op == meta.OpStat {
		return named, nil
	}
	request.At = p.directory
	request.Path = p.name
	request.IfInode = n.inode
	return send(&request)
}

func senderOf(session *client.Session) func(*meta.Request) (*meta.Reply, error) {
	return func(request *meta.Request) (*meta.Reply, error) { return session.Do(context.Background(), request) }
}
