package gateway

import "ledgerline/meta"

// The collect of release 0.4.0 knows neither the marks of backups nor the trash, and with --accept-loss it looks for their
// markers only when it begins. It does not name itself, but no later release speaks api.BareProtocol, and its requests have a fixed
// order: it reads the store's attribute, asks for the root as uid 0, asks for inodes by number, and lists the root. Only then does it
// remove anything, so it is refused that listing. Mounts send each of those requests too, but not in that order.

// oldCollect is how far a connection has come in that order.
type oldCollect uint8

const (
	sentNothing oldCollect = iota
	sentOther
	readStore
	beganCollection
	// sentOnlyNumbers is how a collection looks that began on another connection.
	sentOnlyNumbers
)

// refuses is given each request of an administrator's connection that speaks api.BareProtocol.
func (c *oldCollect) refuses(request []byte) bool {
	var r meta.Request            // a decoded call no longer shows its As
	_ = r.Decode(string(request)) // it has passed the check
	byNumber := r.Path == "" && r.Handle == 0 && r.Session == 0 && r.Flags == 0
	atRoot := byNumber && r.At <= meta.Root
	switch before := *c; {
	case r.Op == meta.OpList && atRoot && r.As == nil && r.Limit == 0:
		*c = sentOther
		return before == beganCollection || before == sentOnlyNumbers
	case before == beganCollection:
	case r.Op == meta.OpGetXattr && r.Name == meta.StoreXattr:
		*c = readStore
	case r.Op == meta.OpStat && atRoot && r.As != nil && before == readStore:
		*c = beganCollection
	case r.Op == meta.OpStat && byNumber && !atRoot && r.As == nil && (before == sentNothing || before == sentOnlyNumbers):
		*c = sentOnlyNumbers
	default:
		*c = sentOther
	}
	return false
}
