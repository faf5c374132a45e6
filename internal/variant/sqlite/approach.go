package sqlite

import "slices"

// findDirectories does what takeShortcut does, for all the places a level at a time.
// Each climbs to the longest shortcut that holds, and descends from there.
func (p *prefetcher) findDirectories(now uint64) {
	p.moving = p.moving[:0]
	for i := range p.places {
		at := &p.places[i]
		at.before, at.name = splitPath(at.path)
		if at.usual = isPlainName(at.name); at.usual {
			at.reached, at.approach = len(at.before), &p.approaches[i]
			p.moving = append(p.moving, at)
		}
	}
	for len(p.moving) > 0 {
		p.climb(now)
	}
	p.eachUsual(func(at *place) {
		if at.reached < len(at.before) {
			p.moving = append(p.moving, at)
		}
	})
	for len(p.moving) > 0 {
		p.descend(now)
	}
}

// move takes a step for the moving places, and keeps those that have another to take.
func (p *prefetcher) move(continues func(*place) bool) {
	p.moving = slices.DeleteFunc(p.moving, func(at *place) bool {
		p.begin(at.call)
		return !continues(at)
	})
}

func (p *prefetcher) climb(now uint64) {
	for _, at := range p.moving {
		p.nameShortcut(at.approach, at.from, at.before[:at.reached])
		at.cacheHash = p.cache.expect(at.approach.key)
	}
	for _, at := range p.moving {
		p.cache.expectItem(at.cacheHash, len(at.approach.key))
	}
	p.move(func(at *place) bool {
		if p.recallShortcut(at.approach) {
			return false
		}
		above, name := splitPath(at.before[:at.reached])
		if name == "" {
			at.usual = p.beginShortcut(at.approach, at.from, now)
			return false
		}
		at.reached, at.usual = len(above), hasShortcut(at.before[:at.reached], name)
		return at.usual
	})
}

func (p *prefetcher) descend(now uint64) {
	p.scout.reset()
	for _, at := range p.moving {
		name, rest := cutComponent(at.before[at.reached:])
		at.reached = len(at.before) - len(skipSlashes(rest))
		at.trail = p.scout.add(tableEntry, at.approach.directory, name, once)
	}
	p.sendScout()
	p.move(func(at *place) bool {
		at.below = p.scout.trails[at.trail].inode()
		at.usual = at.below != 0
		return at.usual
	})
	p.scout.reset()
	for _, at := range p.moving {
		at.trail = p.scout.add(tableInode, at.below, "", once)
	}
	p.sendScout()
	p.move(func(at *place) bool {
		p.nameShortcut(at.approach, at.from, at.before[:at.reached])
		at.usual = p.extendShortcut(at.approach, p.scout.trails[at.trail].node(), now)
		return at.usual && at.reached < len(at.before)
	})
}
