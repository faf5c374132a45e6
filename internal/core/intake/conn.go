package intake

import (
	"fmt"
	"slices"
	"unsafe"

	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// Client is what only the holder of a connection knows of it. The actor calls its methods, which must not block.
type Client interface {
	voter.Caller
	// MayBeServed is asked just before the voter gets a request. If not, that is refused with NO_MAJORITY.
	MayBeServed(r voter.Request) bool
	// WithLocalCursors translates the cursors of a Watch or a Changes, and of its reply.
	WithLocalCursors(r voter.Request) voter.Request
	// HasLeft reports whether the connection has ended.
	HasLeft() bool
	// ChargeRefusal is told of each request that the queue has shed.
	ChargeRefusal()
}

// Conn is one connection of a caller.
type Conn struct {
	intake  *Intake
	account *Account
	client  Client
	caller  meta.Caller
	// encoded is the caller, which leads each of its calls.
	encoded []byte

	// These belong to the actor. bulkyBytes is the mean size of its latest bulky replies.
	window     window
	bulkyBytes int
}

// Connect may be called by any goroutine.
func (in *Intake) Connect(caller meta.Caller, a *Account, client Client) *Conn {
	who := &Conn{intake: in, account: a, client: client, caller: caller, encoded: caller.Append(nil)}
	who.sizeWindow()
	return who
}

// CallerBytes is how much longer a call is than its request.
func (who *Conn) CallerBytes() int { return len(who.encoded) }

// Admit appends the call for a client's encoded request, and fills decoded with what the executors will read.
// Unless it fails, the caller's account must be settled for the call. Decoded lasts as long as the memory of both.
func (who *Conn) Admit(calls, request []byte, decoded *meta.Call) ([]byte, error) {
	grown := append(append(calls, who.encoded...), request...)
	err := Check(grown[len(calls):], decoded)
	if err != nil {
		return calls, err
	}
	changed, err := who.amend(&decoded.Request)
	if err == nil && changed {
		grown, err = who.rewrite(calls, request, decoded)
	}
	if err != nil {
		return calls, err
	}
	if !who.account.admit(decoded.Op, len(grown)-len(calls)) {
		who.intake.overQuota.Add(1)
		return calls, TooManyCalls
	}
	return grown, nil
}

// Check decodes a call exactly as every executor will. The result shares the call's memory.
func Check(call []byte, decoded *meta.Call) error {
	err := decoded.Decode(unsafe.String(unsafe.SliceData(call), len(call)))
	if err == nil && (decoded.Name == meta.StoreXattr || decoded.Name == meta.HomesXattr) && !decoded.Op.IsRead() && !decoded.Caller.Admin {
		// The root's mode would protect it only for as long as nobody changed that.
		err = fmt.Errorf("%w: only an administrator can change %s", meta.NotPermitted, decoded.Name)
	}
	return err
}

// amend sets the fields that a client does not get to choose.
func (who *Conn) amend(r *meta.Request) (changed bool, err error) {
	ifInode, prefix := r.IfInode, r.Prefix
	err = bindLocator(r, who.intake.cell, who.caller.Admin || who.caller.GivesRoots)
	if !who.caller.Admin {
		// A short backlink has whoever names the file by its number list all names with
		// that prefix, and nothing bounds those. No reply shows whether a backlink is short.
		r.Prefix = 0
	}
	return r.IfInode != ifInode || r.Prefix != prefix, err
}

// rewrite appends an amended call in place of the one that was decoded, and decodes that in its turn.
func (who *Conn) rewrite(calls, request []byte, decoded *meta.Call) ([]byte, error) {
	var whole meta.Request
	_ = whole.Decode(string(request)) // it has passed Check, which takes its As away
	whole.IfInode, whole.IfVersion = decoded.IfInode, decoded.IfVersion
	whole.Prefix = decoded.Prefix
	grown := whole.Append(append(calls, who.encoded...))
	return grown, Check(grown[len(calls):], decoded)
}

// CallFor returns a call that the gateway makes in the caller's name. It counts against no quota.
func (who *Conn) CallFor(r *meta.Request, to voter.Recipient) voter.Request {
	return callOf(who.encoded, r, to)
}

// OwnCall returns a call that the gateway makes for itself.
func OwnCall(r *meta.Request, to voter.Recipient) voter.Request { return callOf(operator, r, to) }

func callOf(caller []byte, r *meta.Request, to voter.Recipient) voter.Request {
	return voter.Request{Op: r.Op, Weight: r.Weight(), Call: r.Append(slices.Clone(caller)), To: to}
}

// RequestIn returns a copy of the request in one of the connection's calls, with its As. It is for the few that take a detour.
func (who *Conn) RequestIn(r voter.Request) *meta.Request {
	request := new(meta.Request)
	_ = request.Decode(string(r.Call[len(who.encoded):])) // it has passed Check
	return request
}
