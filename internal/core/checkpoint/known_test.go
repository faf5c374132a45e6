//go:build known

package checkpoint_test

import "testing"

// Every copy of a third variant is away. The cell fails the test if the newcomer is ever whole with the altered record.
func TestARottenCopyAndALiarCannotMisleadAResyncThatOnlyTwoVariantsServe(t *testing.T) {
	c := newCell(t, "a1", "b1", "c1")
	c.forgetThePast()
	alter(t, c.executors[0], key(tables[0], numbers))
	alter(t, c.executors[2], key(tables[0], numbers))
	c.executors[1].away = true
	c.add("b2", habit{flushEvery: 1})
	c.churn(100)
}
