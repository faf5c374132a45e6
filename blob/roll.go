package blob

import (
	"context"
	"errors"
	"slices"

	"ledgerline/client"
	"ledgerline/meta"
)

// A store cannot show what it lacks. So the first cell keeps a roll of the finished marks. A mark is put
// there after it is whole in the store, and taken off before it leaves the store.

// maxRoll keeps the assignment to half of what an attribute holds. Older marks are kept by the store alone.
const maxRoll = 1024

func (a *assignment) addMarks(ids ...string) {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Marks, ids))))
	a.Marks = all[max(len(all)-maxRoll, 0):]
}

// lengthenRoll makes only the change's checks if the root is over its quota, or the cell takes no writes.
// A backup is wanted most then. The store keeps its mark all the same, and a later collection adopts that.
func (s *Store) lengthenRoll(ctx context.Context, change func(*assignment) error) error {
	err := update(ctx, s.client, 0, change)
	if !errors.Is(err, meta.NoSpace) && !client.IsOutage(err) {
		return err
	}
	a, err := assignmentOrNone(ctx, s.client, 0)
	if err != nil {
		return err
	}
	return change(&a)
}

// strikeMark takes a mark off the roll, and reports whether it was there.
func (s *Store) strikeMark(ctx context.Context, id string) (wasThere bool, err error) {
	err = update(ctx, s.client, 0, func(a *assignment) error {
		wasThere = wasThere || slices.Contains(a.Marks, id)
		a.Marks = slices.DeleteFunc(a.Marks, func(other string) bool { return other == id })
		return nil
	})
	return wasThere, err
}

// adoptMarks puts on the roll the finished marks of other histories, and of release 0.5.0, which kept no roll.
// It takes off those that another history has released.
func (s *Store) adoptMarks(ctx context.Context) error {
	a, err := assignmentOrNone(ctx, s.client, 0)
	if err != nil {
		return err
	}
	marks, err := s.Marks(ctx)
	for _, id := range a.Marks {
		if err == nil && !slices.ContainsFunc(marks, func(m Mark) bool { return m.ID == id }) {
			_, err = s.strikeMark(ctx, id)
		}
	}
	unknown := finishedBut(marks, a.Marks)
	if err != nil || len(unknown) == 0 {
		return err
	}
	err = s.lengthenRoll(ctx, func(a *assignment) error {
		if a.ID != s.id {
			return errOvertaken
		}
		a.addMarks(unknown...)
		return nil
	})
	if err != nil {
		return err
	}
	marks, err = s.Marks(ctx)
	left := finishedBut(marks, nil)
	for _, id := range unknown {
		if err == nil && !slices.Contains(left, id) { // it was being released
			_, err = s.strikeMark(ctx, id)
		}
	}
	return err
}

func finishedBut(marks []Mark, known []string) (ids []string) {
	for _, m := range marks {
		if m.IsFinished() && !slices.Contains(known, m.ID) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}
