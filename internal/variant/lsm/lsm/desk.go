package lsm

// Desk is what lookups that take turns on one processor share, so that none of them touches memory that other processors are changing.
// They have it from their Source, if that is a DeskSource. The zero Desk is empty.
type Desk struct {
	readings []*reading
	held     []heldVersion
}

// DeskSource is a Source with a desk.
type DeskSource interface {
	Source
	Desk() *Desk
}

type heldVersion struct {
	tree    *Tree
	version *version
}

// Clear lets go of the tables that the lookups used. None may be under way.
func (d *Desk) Clear() {
	for _, held := range d.held {
		held.tree.release(held.version)
	}
	clear(d.held)
	d.held = d.held[:0]
}

// hold returns a tree's current version, which lasts until Clear.
func (d *Desk) hold(t *Tree) *version {
	current := t.current.Load()
	for _, held := range d.held {
		if held.version == current {
			return current
		}
	}
	current = t.hold()
	d.held = append(d.held, heldVersion{t, current})
	return current
}

func (d *Desk) takeReading() *reading {
	if len(d.readings) == 0 {
		return &reading{desk: d}
	}
	r := d.readings[len(d.readings)-1]
	d.readings = d.readings[:len(d.readings)-1]
	return r
}
