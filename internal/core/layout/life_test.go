package layout

import (
	"testing"

	"ledgerline/internal/core/wire"
)

func TestAnotherWardensLayoutCountsOnlyForALifeThatHasCommitted(t *testing.T) {
	const own, later = 5, 9
	for name, told := range map[string]struct {
		life                *wire.Life
		serial, recoveredAt uint64
		takes               bool
	}{
		"a recovery":                          {&wire.Life{At: later}, 3, later, true},
		"a recovery from an earlier layout":   {&wire.Life{At: later}, 1, later, true},
		"a beginning":                         {&wire.Life{At: later, BeganAt: later}, 3, 0, true},
		"a beginning, with an earlier layout": {&wire.Life{At: later, BeganAt: later}, 1, 0, false},
		"a recovery that is only installed":   {&wire.Life{At: own}, 3, later, false},
		"a warden that missed the recovery":   {&wire.Life{At: later}, 3, own, false},
		"no life":                             {new(wire.Life), 3, 0, false},
	} {
		c := &Choice{Committed: &wire.CellLayout{Serial: 2}, RecoveredAt: own}
		next := &wire.CellLayout{Serial: told.serial}
		if changed := c.HearOfLife(told.life, next, told.recoveredAt); changed != told.takes || (c.Committed == next) != told.takes {
			t.Errorf("%s: the choice is %+v", name, c)
		}
	}
}
