package rules

import (
	"slices"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/meta"
)

// The classes of feed.
const (
	superuserClass = iota
	ownerClass
)

func (r *request) class() uint64 {
	if r.isSuperuser() {
		return superuserClass
	}
	return ownerClass
}

func (r *request) isWatched(directory uint64) bool {
	// A listing asks this of every subdirectory.
	if r.Op == meta.OpList && !r.IsGuess() && !r.Settings().EverWatched {
		return false
	}
	return r.Get(layout.Watches.Pair(directory, superuserClass)) != nil || r.Get(layout.Watches.Pair(directory, ownerClass)) != nil
}

// ownFeed returns the caller's feed on an inode, whose number is 0 if there is none.
func (r *request) ownFeed(i *inode) (feed layout.Feed, isForeign bool) {
	watch := layout.ParseWatch(r.Get(layout.Watches.Pair(i.Inode, r.class())))
	watcher := watch.Caller().User
	if watcher.UID != r.Caller.UID {
		return layout.Feed{}, false
	}
	sameGroups := hasGroupsOf(&watcher, &r.Caller.User) && hasGroupsOf(&r.Caller.User, &watcher)
	return watch.Feed, r.class() == ownerClass && !sameGroups
}

// hasGroupsOf reports whether a user is in every group of another.
func hasGroupsOf(user, other *meta.User) bool {
	return inGroup(user, other.GID) && !slices.ContainsFunc(other.Groups, func(gid uint32) bool { return !inGroup(user, gid) })
}

// isProvisional reports whether a watch record is that of a tool which needs the feed only for a while (§12).
func (r *request) isProvisional(key layout.Key) bool {
	return key.Minor == superuserClass && layout.ParseWatch(r.Get(key)).Caller().GID == meta.NoGroup
}

// endFeed ends the feed of a watch record, if there is one.
func (r *request) endFeed(key layout.Key) {
	value := r.Get(key)
	if value == nil {
		return
	}
	r.Delete(key)
	watch := layout.ParseWatch(value)
	if watch.First != watch.Next {
		r.Put(layout.EndedFeeds.Of(watch.Number), layout.EndedFeed{First: watch.First, Next: watch.Next, Name: watch.Caller().Name}.Encode())
	}
}

func (r *request) endFeeds(directory uint64) {
	r.endFeed(layout.Watches.Pair(directory, superuserClass))
	r.endFeed(layout.Watches.Pair(directory, ownerClass))
}

func (r *request) watch() {
	subject := r.subject()
	if subject == nil {
		return
	}
	feed, isForeign := r.ownFeed(subject)
	if isForeign {
		feed = layout.Feed{}
	}
	r.refuse(meta.NotDirectory, !subject.IsDirectory())
	r.refuse(meta.NotFound, subject.IsOrphan())
	r.refuse(meta.NotPermitted, !r.owns(subject.Access))
	r.refuse(meta.AccessDenied, !r.may(toRead|toSearch, subject.Access))
	r.refuse(meta.NoSpace, feed.Number == 0 && (r.isOutOf(live.Watches) || r.feedsOn(subject.way) >= meta.MaxFeeds))
	if r.refused() {
		return
	}
	key := layout.Watches.Pair(subject.Inode, r.class())
	if feed.Number == 0 {
		first := layout.MostEventsInWrite * r.number()
		feed = layout.Feed{Number: r.number(), First: first, Next: first}
		feed.BeginIn(r.Settings().FreeSlot())
		r.endFeed(key)
		r.Put(key, layout.Watch{Feed: feed, Watcher: layout.EncodeWatcher(&r.Caller)}.Encode())
	} else if r.isProvisional(key) {
		watch := layout.ParseWatch(r.Get(key))
		watcher := watch.Caller()
		watcher.GID = r.Caller.GID
		watch.Watcher = layout.EncodeWatcher(&watcher)
		r.Put(key, watch.Encode())
	}
	r.replyAttr(subject)
	r.replyNumber(cursorTag, feed.CursorOf(feed.Next))
}

// feedsOn counts the directories of a way that have a feed of the caller's class.
func (r *request) feedsOn(w way) (count int) {
	for i := range w {
		if r.Settings().WatchersOf(w[i].Inode)[r.class()] != nil {
			count++
		}
	}
	return count
}

func (r *request) unwatch() {
	subject := r.subject()
	if subject == nil {
		return
	}
	first := r.Settings().WatchersOf(subject.Inode)[superuserClass]
	r.refuse(meta.NotPermitted, !r.owns(subject.Access))
	r.refuse(meta.NotPermitted, r.isSuperuser() && !r.isOperator() && first != nil && first.Name != r.Caller.Name)
	if r.refused() {
		return
	}
	for class := range uint64(live.Classes) {
		key := layout.Watches.Pair(subject.Inode, class)
		isSpared := class == superuserClass && r.Caller.GID == meta.NoGroup && !r.isProvisional(key)
		if (class == r.class() || r.overrides()) && !isSpared {
			r.endFeed(key)
		}
	}
}

func (r *request) changes() {
	subject := r.subject()
	if subject == nil {
		return
	}
	feed, isForeign := r.ownFeed(subject)
	r.refuse(meta.NotPermitted, !r.owns(subject.Access))
	r.refuse(meta.Invalid, feed.Number == 0)
	r.refuse(meta.AccessDenied, !r.may(toRead|toSearch, subject.Access))
	from, isNamed := feed.SequenceOf(r.Cursor)
	r.refuse(meta.CursorExpired, isForeign || !isNamed)
	if r.refused() {
		return
	}
	events := r.scanSome(layout.Events.Pair(feed.Number, from), min(feed.Next-from, uint64(r.pageLimit())))
	for listed := 0; events.Valid(); listed++ {
		cursor := feed.CursorOf(events.Key.Minor)
		if r.isFull(listed) {
			r.replyMore()
			r.replyNumber(cursorTag, cursor)
			return
		}
		r.replyEvent(cursor, events.Value)
		events.Next()
	}
	if r.Get(layout.AnyJob.Of(0)) != nil {
		r.replyMore()
	}
	r.replyNumber(cursorTag, feed.CursorOf(feed.Next))
}

// replyEvent cuts an event into its two sections, whose fields are in the order of the record's.
func (r *request) replyEvent(cursor uint64, event []byte) {
	in := layout.Reader{Rest: event}
	r.reply = r.reply.Byte(eventTag).Uint(cursor).Byte(in.Byte()).Int(in.Int()).Bytes(in.Bytes()).Uint(in.Uint()).Uint(in.Uint())
	operation, flags, detail, term, text, directory := meta.Op(in.Byte()), in.Uint(), in.Uint(), in.Int(), in.Bytes(), in.Uint()
	r.reply = r.reply.Bytes(in.Rest)
	if !r.has(meta.WithDetails) {
		return
	}
	if (operation == meta.OpSetXattr || operation == meta.OpRemoveXattr) && r.hidesXattr(string(text)) {
		text = nil
	}
	r.reply = r.reply.Byte(detailTag).Byte(byte(operation)).Uint(flags).Uint(detail).Int(term).Bytes(text).Uint(directory)
}
