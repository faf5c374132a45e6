//go:build known

package flow

import "testing"

// journal/bugs/J80-slow-or-lying.md explains this.
func TestALiarCannotSlowAStarvedCell(t *testing.T) {
	c := newCell(500)
	c.slowestLag = trailing
	c.run(long, load(900))
	expectShare(t, "beside a liar the load", c.run(long, load(900)).done["a"], 500, 0.9, 1.05)
}
