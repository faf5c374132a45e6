package sqlite

import "iter"

// nameList is some names of a group in order, with none left out between them.
// Each is the name as bytes, then an entry's inode, or 0, as a uint.
type nameList struct {
	encoder
	count    int
	complete bool // no name follows
}

func (l *nameList) reset() { *l = nameList{encoder: l.encoder[:0]} }

func (l *nameList) add(name []byte, inode uint64) {
	l.encoder, l.count = l.bytes(name).uint(inode), l.count+1
}

func (l *nameList) addLeaf(change *leaf) {
	if !change.deleted {
		l.encoder, l.count = l.string(change.name).uint(change.inode), l.count+1
	}
}

// storedNames gives the names of a group that are greater than after, and their
// inodes, as the store has them.
func (r *reader) storedNames(g group, after string) iter.Seq2[[]byte, uint64] {
	return func(yield func([]byte, uint64) bool) {
		start := r.keep(encoder(r.room()).key(g.table, g.number, after).byte(0))
		end := r.keep(encoder(r.room()).key(g.table, g.number+1, ""))
		hash := hashKey(start[:groupBytes])
		_, err := r.storeView().scan(&r.merger, span{start, end},
			func(f filter) bool { return f.admits(hash) },
			func(key, value []byte) bool {
				var inode uint64
				if d := decoder(value); g.table == tableEntry {
					inode = d.uint()
				}
				return yield(key[groupBytes:], inode)
			})
		if err != nil {
			panic(storeFailure{err})
		}
	}
}

// names returns at most limit of some older names, as the cursor r.unstored changes
// them. Complete says that no older name follows. The list is valid until the next.
func (r *reader) names(older iter.Seq2[[]byte, uint64], complete bool, limit int) *nameList {
	list, change := &r.nameList, r.unstored.next()
	list.reset()
	for name, inode := range older {
		for ; list.count < limit && change != nil && change.name < string(name); change = r.unstored.next() {
			list.addLeaf(change)
		}
		if list.count < limit && (change == nil || change.name != string(name)) {
			list.add(name, inode)
		}
		if list.count == limit {
			break
		}
	}
	for ; complete && list.count < limit && change != nil; change = r.unstored.next() {
		list.addLeaf(change)
	}
	list.complete = complete && list.count < limit
	return list
}
