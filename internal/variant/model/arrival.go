package model

import "ledgerline/meta"

// This file has the ring of the inodes that Rename and Link have given a place (§7 and §8).

// arrival is a record of that ring. The one in slot 0 has only a sequence, which is the arrival count.
type arrival struct{ sequence, inode, directory uint64 }

func decodeArrival(d decoder) arrival {
	a := arrival{sequence: d.uint()}
	if d != "" {
		a.inode = d.uint()
		a.directory = d.uint()
	}
	return a
}

func arrivalKey(sequence uint64) string { return key(arrivalTable, 1+(sequence-1)%meta.KeptArrivals) }

func (s *state) arrivalCount() uint64 {
	first, _ := read(s, key(arrivalTable, 0), decodeArrival)
	return first.sequence
}

func (s *state) arrive(inode uint64, at place) {
	count := s.arrivalCount() + 1
	s.put(key(arrivalTable, 0), encoder{}.uint(count))
	s.put(arrivalKey(count), encoder{}.uint(count).uint(inode).uint(at.directory.number))
}

func (r *request) arrivals() meta.Code {
	count := r.arrivalCount()
	var listed uint64
	if r.Cursor < count && count-r.Cursor <= meta.KeptArrivals {
		listed = min(count-r.Cursor, uint64(r.limit()))
	}
	r.reply = r.section(arrivalsTag).uint(r.globals().leap).uint(count).uint(listed)
	for i := range listed {
		a := decodeArrival(decoder(r.need(arrivalKey(r.Cursor + 1 + i))))
		r.reply = r.reply.uint(a.inode).uint(a.directory)
	}
	return meta.OK
}

func (a *audit) checkArrivals() {
	count := a.arrivalCount()
	if count > 0 {
		a.expect(key(arrivalTable, 0))
	}
	for age := range min(count, meta.KeptArrivals) {
		value := a.expect(arrivalKey(count - age))
		a.require(value != "" && decodeArrival(decoder(value)).sequence == count-age, "arrival %d is not in its slot", count-age)
	}
}
