package certify

import (
	"maps"
	"math"
	"slices"

	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// The log is kept for a holder or challenger that lags, up to so many checkpoints and bytes.
	// A full log stops the cell, and a dawdler must not be able to fill it.
	maxSeatLag      = 240
	maxSeatLagBytes = 512 << 20
	// untoldRoom is taken for an executor's room while its warden has not told of it.
	untoldRoom = 512 << 20
	// stragglerTicks is how long the alarm for a straggler stays on show.
	stragglerTicks = 60 * node.Second
)

// trim lets the log and the kept checkpoints go as far as is safe.
func (c *Certifier) trim(entry *wire.Control) {
	behind := func(n uint64) uint64 { return c.state.Certified - min(n, c.state.Certified) }
	trim := min(c.survivingCheckpoint(), behind(judge.CurrentCheckpoints), c.replayableFrom(entry.Dissents...), c.provableFrom(entry.Dissents...))
	for place, seat := range c.state.Seats {
		if seat.Empty() || c.judge.Backlog(place).WriteBytes > maxSeatLagBytes {
			continue
		}
		for trim > max(c.state.Trimmed, behind(maxSeatLag)) && c.state.Checkpoint(trim).Round > c.judge.Voted(place) {
			trim--
		}
	}
	for _, seating := range entry.Seatings {
		if !seating.Seat.Empty() {
			trim = min(trim, seating.Seat.Base)
		}
	}
	entry.Trim = max(trim, c.state.Trimmed)

	limit := min(entry.Trim, behind(wire.MinKept))
	needed, straggler := c.oldestNeeded(c.state.Forgotten())
	entry.Forget = min(needed, limit)
	if needed < limit && (needed < behind(wire.MaxKept) || c.keptBytes() > c.room()) {
		// It gets no use from the checkpoints between those that it loses and those that another needs.
		next, _ := c.oldestNeeded(max(needed+1, c.state.Forgotten()+c.excess()))
		entry.Forget = min(next, limit)
		c.straggler = straggler
		c.stragglerUntil = c.judge.Now() + stragglerTicks
	}
}

// survivingCheckpoint is the newest that is still on some disk if any one
// variant is lying about holding it, and one more disk is lost. Executors on one
// machine are taken to share a disk, unless the cell has no other machine for them.
func (c *Certifier) survivingCheckpoint() uint64 {
	surviving := c.state.Certified
	for _, liar := range c.cell.Executors {
		honest := slices.DeleteFunc(slices.Clone(c.cell.Executors), func(m node.Member) bool { return m.Variant == liar.Variant })
		spread := slices.ContainsFunc(honest, func(m node.Member) bool { return c.judge.MachineOf(m.ID) != c.judge.MachineOf(honest[0].ID) })
		newestOn := map[string]uint64{}
		for _, member := range honest {
			durability := c.census.Of(member.ID).Status.GetDurability()
			if !c.judge.Present(member.ID) || c.judge.Accused(member.ID) || !c.state.Confirms(durability) {
				continue
			}
			disk := member.ID
			if spread {
				disk = c.judge.MachineOf(member.ID)
			}
			newestOn[disk] = max(newestOn[disk], durability.Number)
		}
		held := slices.Sorted(maps.Values(newestOn))
		if len(held) < 2 {
			return 0
		}
		surviving = min(surviving, held[len(held)-2])
	}
	return surviving
}

// oldestNeeded returns the lowest checkpoint that an executor may yet want to
// catch up from. One that needs any before the given one is beyond help, and holds nothing back.
func (c *Certifier) oldestNeeded(from uint64) (oldest uint64, by string) {
	oldest = c.state.Certified
	for _, member := range c.cell.Executors {
		applied := c.state.Forgotten()
		if status := c.census.Of(member.ID).Status; status != nil && (status.Phase != wire.Status_RECOVERING || status.Applied > 0) {
			applied = status.Applied
		}
		if !c.census.Hears(member.ID) {
			applied = max(applied, c.oldestInherited) // an earlier leader may have had later news of it
		}
		if applied >= from && applied < oldest {
			oldest, by = applied, member.ID
		}
	}
	return oldest, by
}

// excess guesses how many checkpoints are kept beyond the bound in bytes, taking them to be of one size.
func (c *Certifier) excess() uint64 {
	kept, room := c.keptBytes(), c.room()
	if kept <= room {
		return 0
	}
	return (c.state.Certified - c.state.Forgotten()) * (kept - room) / kept
}

// room is how many bytes of checkpoints some executor of each of two variants can keep, by their wardens' word.
// One of those is honest, and will serve them. Any that has far less room lets its own go sooner.
func (c *Certifier) room() uint64 {
	most := map[string]uint64{}
	for _, member := range c.cell.Executors {
		if !c.judge.Present(member.ID) {
			continue
		}
		room := uint64(untoldRoom)
		if told := c.census.Of(member.ID).Process.KeepBytes; told != nil {
			room = *told
		}
		most[member.Variant] = max(most[member.Variant], room)
	}
	rooms := slices.Sorted(maps.Values(most))
	if len(rooms) < 2 {
		return math.MaxUint64 // too few are heard to give anything up on their word
	}
	return rooms[len(rooms)-2]
}

// keptBytes is the second-highest of the seats' figures, which a liar cannot inflate.
func (c *Certifier) keptBytes() uint64 {
	sizes := []uint64{0, 0}
	for _, seat := range c.state.Seats[:wire.SeatCount] {
		if !seat.Empty() {
			sizes = append(sizes, c.census.Of(seat.Executor).Status.GetKeptBytes())
		}
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-2]
}
