package record

import (
	"bytes"
	"math"
)

// Merge joins sorted batches into one. Of several changes to one key, that of
// the latest batch wins. The result may be one of the arguments.
//
// A checkpoint is merged from a hundred rounds or more, so each change is copied only once.
func Merge(batches ...Batch) Batch {
	switch len(batches) {
	case 0:
		return nil
	case 1:
		return batches[0]
	}
	size := 0
	for _, b := range batches {
		size += len(b)
	}
	merged := make(Batch, 0, size)
	t := newTournament(batches)
	var lastKey []byte
	for winner := t.play(1); t.cursors[winner.batch].change != nil; winner = t.advance(winner.batch) {
		c := &t.cursors[winner.batch]
		if len(merged) == 0 || !bytes.Equal(c.key, lastKey) {
			merged = append(merged, c.change...)
			lastKey = c.key
		}
	}
	// A checkpoint is kept for a while, and counted by its length.
	if len(merged) < size/2 {
		return bytes.Clone(merged)
	}
	return merged
}

// tournament is a tree of losers, which finds the least key of all the batches in one match for each level.
type tournament struct {
	cursors []cursor
	// losers has the loser of each match. Match 1 is the final, match n is between the winners
	// of 2n and 2n+1, and the numbers from len(cursors) on stand for the batches.
	losers []player
}

// cursor is at the first change of a batch that has not been merged. Past the last, change is nil.
type cursor struct {
	key          []byte
	change, rest Batch
}

// player is a cursor with its key's prefix, which decides most matches.
type player struct {
	prefix uint64
	batch  int
}

func newTournament(batches []Batch) *tournament {
	t := &tournament{cursors: make([]cursor, len(batches)), losers: make([]player, len(batches))}
	for i, b := range batches {
		t.cursors[i].rest = b
	}
	return t
}

// play holds a match and all those before it for the first time, and returns the winner.
func (t *tournament) play(match int) player {
	if match >= len(t.cursors) {
		return t.next(match - len(t.cursors))
	}
	winner, loser := t.play(2*match), t.play(2*match+1)
	if loser.prefix < winner.prefix || loser.prefix == winner.prefix && t.winsTie(loser.batch, winner.batch) {
		winner, loser = loser, winner
	}
	t.losers[match] = loser
	return winner
}

// advance moves the last winner's batch on, and returns the new winner.
func (t *tournament) advance(batch int) player {
	winner := t.next(batch)
	for match := (batch + len(t.cursors)) / 2; match > 0; match /= 2 {
		loser := t.losers[match]
		swap := loser.prefix < winner.prefix
		if loser.prefix == winner.prefix {
			swap = t.winsTie(loser.batch, winner.batch)
		}
		if swap {
			winner, loser = loser, winner
		}
		t.losers[match] = loser
	}
	return winner
}

func (t *tournament) next(batch int) player {
	c := &t.cursors[batch]
	change, rest, ok := c.rest.Next()
	if !ok {
		*c = cursor{}
		return player{math.MaxUint64, batch}
	}
	*c = cursor{key: change.Key, change: c.rest[:len(c.rest)-len(rest)], rest: rest}
	return player{prefix(change.Key), batch}
}

// winsTie is for equal prefixes. Of equal keys the later batch's comes first.
func (t *tournament) winsTie(batch, other int) bool {
	x, y := &t.cursors[batch], &t.cursors[other]
	if x.change == nil || y.change == nil {
		return y.change == nil
	}
	order := bytes.Compare(x.key, y.key)
	return order < 0 || order == 0 && batch > other
}
