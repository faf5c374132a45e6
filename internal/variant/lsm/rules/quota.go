package rules

import (
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

func (i *inode) isDirectoryInRoot() bool { return i.IsDirectory() && len(i.way) == 1 }

func (r *request) isVolume(i *inode) bool {
	return i.isDirectoryInRoot() && r.Settings().HasAccount(i.Inode)
}

// accountAt returns, to a write, the account of the places in a way's last directory.
func (r *request) accountAt(w way) uint64 {
	if len(w) > 1 && r.Settings().HasAccount(w[1].Inode) {
		return w[1].Inode
	}
	return meta.Root
}

func (r *request) accountOf(i *inode) uint64 {
	if i.IsOrphan() {
		return i.Account
	}
	return r.accountAt(i.way)
}

// recharge has an inode's account follow a change of its charge.
func (r *request) recharge(i *inode, before uint64) {
	after := i.Charge()
	if after == before {
		return
	}
	r.charge.Account = r.accountOf(i)
	r.charge.Gained = after - min(before, after)
	r.charge.Lost = before - min(before, after)
}

func (r *request) usage() {
	subject := r.subject()
	if subject == nil {
		return
	}
	w := subject.way
	if subject.IsDirectory() && !subject.IsOrphan() {
		w = subject.into()
	}
	number := max(subject.Account, meta.Root)
	if len(w) > 1 && r.Get(layout.Accounts.Of(w[1].Inode)) != nil {
		number = w[1].Inode
	}
	account := layout.ParseAccount(r.Get(layout.Accounts.Of(number)))
	r.reply = r.reply.Byte(usageTag).Uint(number).Raw(account.Encode())
	r.replyVault(w)
	if subject.IsPart() {
		r.replyMore()
	}
	if r.has(meta.WithDetails) {
		r.replyGauges(number)
	}
	if r.has(meta.WithHistory) {
		r.reply = r.reply.Byte(historyTag).Int(subject.Opened).Uint(subject.Overwritten).Int(layout.ParseGauge(r.Get(switchedKey)))
	}
}

func forAdministrators(operation func(*request)) func(*request) {
	return onlyFor(func(caller *meta.Caller) bool { return caller.Admin }, operation)
}

func forOperators(operation func(*request)) func(*request) {
	return onlyFor(live.IsOperator, operation)
}

func onlyFor(isPermitted func(*meta.Caller) bool, operation func(*request)) func(*request) {
	return func(r *request) {
		r.refuse(meta.NotPermitted, !isPermitted(&r.Caller))
		if !r.refused() {
			operation(r)
		}
	}
}

func (r *request) setQuota() {
	subject := r.subject()
	if subject == nil {
		return
	}
	r.refuse(meta.Invalid, subject.Inode != meta.Root && !subject.isDirectoryInRoot())
	if r.refused() {
		return
	}
	key := layout.Accounts.Of(subject.Inode)
	account := layout.ParseAccount(r.Get(key))
	account.FileLimit = r.Files
	account.ByteLimit = r.Size
	r.Put(key, account.Encode())
	r.recordOrder(topicOf(subject))
}

func (r *request) setUsage() {
	subject := r.subject()
	if subject == nil {
		return
	}
	key := layout.Accounts.Of(subject.Inode)
	value := r.Get(key)
	r.refuse(meta.Invalid, value == nil)
	if r.refused() {
		return
	}
	account := layout.ParseAccount(value)
	files, bytes := int64(r.Files), int64(r.Size)
	if r.has(meta.Relative) {
		files, bytes = layout.Moved(account.Files, r.Files, r.Start), layout.Moved(account.Bytes, r.Size, r.Length)
	}
	if subject.Inode != meta.Root {
		rest := layout.ParseAccount(r.Get(layout.Accounts.Of(meta.Root)))
		rest.Files = balanced(rest.Files, account.Files, files)
		rest.Bytes = balanced(rest.Bytes, account.Bytes, bytes)
		r.Put(layout.Accounts.Of(meta.Root), rest.Encode())
	}
	account.Files, account.Bytes = files, bytes
	r.Put(key, account.Encode())
	r.recordOrder(topicOf(subject))
}

// balanced returns what a figure of account 1 becomes when SetUsage changes a volume's.
func balanced(figure, before, after int64) int64 {
	if layout.IsLost(before) || layout.IsLost(after) {
		return figure
	}
	return layout.Moved(figure, uint64(before), uint64(after))
}

func (r *request) setShares() {
	var value []byte
	if r.Limit > 1 {
		value = layout.Writer(nil).Uint(uint64(r.Limit))
	}
	r.Put(layout.Shares.Named(0, r.Name), value)
	r.recordOrder(topic{})
}

func (r *request) setLongestTerm() {
	globals := layout.ParseGlobals(r.Must(globalsKey))
	globals.LongestTerm = r.Period
	r.Put(globalsKey, globals.Encode())
	r.recordOrder(topic{})
}

func (r *request) revoke() {
	name := r.Name
	override := r.has(meta.Override)
	sessions := txn.Survey(r.Tx, func(t *live.Tables) []uint64 { return t.SessionsOf(name, override, meta.RevokeBatch+1) })
	for _, number := range sessions[:min(len(sessions), meta.RevokeBatch)] {
		lingers := !override && txn.Survey(r.Tx, func(t *live.Tables) bool { return t.HasLeases(number) })
		r.amendSession(number, func(session *layout.Session) {
			session.TTL = 0
			if !lingers {
				session.Deadline = 0
			}
		})
	}
	watches := r.Settings().WatchesOf(name, meta.RevokeBatch+1)
	for _, key := range watches[:min(len(watches), meta.RevokeBatch)] {
		r.endFeed(key)
	}
	if max(len(sessions), len(watches)) > meta.RevokeBatch {
		r.replyMore()
	}
	r.recordOrder(topic{})
}
