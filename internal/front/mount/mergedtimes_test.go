package mount

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"
)

// mergeStep is one machine's: a write (w), a setting of the mtime (s), or a close (c).
type mergeStep struct {
	machine int
	action  byte
}

func (s mergeStep) String() string { return fmt.Sprintf("%c%d", s.action, s.machine) }

// ordersOf returns each way to interleave some machines' actions, but for those that only swap two machines with the same.
func ordersOf(plans []string) (orders [][]mergeStep) {
	done := make([]int, len(plans))
	var extend func(order []mergeStep)
	extend = func(order []mergeStep) {
		isComplete := true
		for machine, plan := range plans {
			waitsForTwin := machine > 0 && plans[machine-1] == plan && done[machine-1] == 0
			if done[machine] == len(plan) || waitsForTwin {
				continue
			}
			isComplete = false
			done[machine]++
			extend(append(slices.Clone(order), mergeStep{machine, plan[done[machine]-1]}))
			done[machine]--
		}
		if isComplete {
			orders = append(orders, order)
		}
	}
	extend(nil)
	return orders
}

// checkMergedTimes plays every order against the model: the last write or setting decides. A setting's time stands, and
// a write gives one that is no earlier than itself, and that no other version had. The first machine sets the time that the file had.
func checkMergedTimes(t *testing.T, plans ...string) {
	r := newRig(t)
	var mounts []*Mount
	for range plans {
		mounts = append(mounts, r.mount())
	}
	timeOf := func(machine int) time.Time { return time.Unix(1e9+int64(machine), 0) }
	for _, order := range ordersOf(plans) {
		name := fmt.Sprint(order)
		r.ok(mounts[0].write(name, "start"))
		r.ok(os.Chtimes(mounts[0].path(name), timeOf(0), timeOf(0)))
		files := map[int]*os.File{}
		var set, written time.Time
		var mtimes []time.Time
		for _, step := range order {
			m, file := mounts[step.machine], files[step.machine]
			switch step.action {
			case 'w':
				if file == nil {
					file = r.openWith(m.path(name), os.O_WRONLY|os.O_APPEND)
					files[step.machine] = file
				}
				set, written = time.Time{}, time.Now()
				must(file.WriteString("."))
			case 's':
				set = timeOf(step.machine)
				r.ok(os.Chtimes(m.path(name), time.Time{}, set))
			case 'c':
				r.ok(file.Close())
				mtimes = append(mtimes, time.Unix(0, must(r.client.Stat(t.Context(), name)).Mtime))
				continue
			}
			if file != nil {
				r.awaitAsking(m, file)
			}
		}
		got := time.Unix(0, must(r.client.Stat(t.Context(), name)).Mtime)
		isOfWrite := !got.Before(written) && !slices.ContainsFunc(mtimes[:len(mtimes)-1], got.Equal)
		if set.IsZero() && !isOfWrite || !set.IsZero() && !got.Equal(set) {
			t.Errorf("%s: last written at %v and set to %v, its saves are dated %v, and it has %v", name, written, set, mtimes, got)
		}
	}
}

func TestTwoWritersMergeTheirMtimesInEveryOrder(t *testing.T) {
	checkMergedTimes(t, "wsc", "wsc")
	checkMergedTimes(t, "wsc", "wwc")
	checkMergedTimes(t, "wc", "wc", "s")
}

func TestTwoWritersAndASetterMergeTheirMtimesInEveryOrder(t *testing.T) {
	checkMergedTimes(t, "wsc", "wc", "s")
}

func TestThreeWritersMergeTheirMtimesInEveryOrder(t *testing.T) {
	checkMergedTimes(t, "wsc", "wc", "wc")
}

func TestThreeWritersAndASetterMergeTheirMtimesInEveryOrder(t *testing.T) {
	checkMergedTimes(t, "wc", "wc", "wc", "s")
}
