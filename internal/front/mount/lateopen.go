package mount

import (
	"errors"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// closeLateOpen closes a writer's handle that the cell opened for a call which had failed by the time of the answer.
func closeLateOpen(session *client.Session, op meta.Op, opened *meta.Reply) {
	if op == meta.OpCreate && opened.Vault.Inode != 0 {
		lost := session.HandleLost(opened.Handle)
		for !isClosed(lost) && !markUnwritten(session, opened) {
			time.Sleep(depositRest)
		}
	}
	closeHandle(session, opened.Attr.Inode, opened.Handle)
}

// markUnwritten keeps a vault under rules 7 from locking the empty file of a create that failed, and reports whether its handle may be closed.
func markUnwritten(session *client.Session, made *meta.Reply) bool {
	send := senderOf(session)
	reply, err := send(&meta.Request{Op: meta.OpStat, At: made.Attr.Inode, Handle: made.Handle})
	if err != nil {
		return errors.Is(err, meta.BadHandle)
	}
	if reply.Attr.Version != made.Attr.Version || reply.Attr.Nlink == 0 {
		return true
	}
	_, err = send(&meta.Request{Op: meta.OpSetAttr, Flags: meta.Abandon, At: made.Attr.Inode, Handle: made.Handle, IfVersion: made.Attr.Version})
	return err == nil
}
