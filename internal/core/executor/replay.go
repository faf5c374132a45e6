package executor

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

// A standby that the leader has held back may be asked to replay disputed rounds. They pass through a seat's
// pipeline, but are neither journaled nor answered, and make no checkpoint. Only the status tells the result.
// At a leap the replay waits. If it has agreed so far, the leader lets the store take the leap's checkpoint, and a new machine goes on.

// dueReplay returns the replay that the view asks for, unless it has been made.
func (h *Host) dueReplay() *wire.Replay {
	asked := h.view.Member(h.env.Self().ID).GetReplay()
	if h.replayed.GetSerial() == asked.GetSerial() && h.replayed.GetRound() == asked.GetLastRound() {
		return nil
	}
	return asked
}

func (h *Host) startReplay(replay *wire.Replay) {
	if !h.manager.IsAt(replay.Base) {
		return
	}
	s := &seat{Host: h, replay: replay}
	started := h.manager.Start(replay.Base, s.started)
	if started {
		h.seat = s
		h.replayed = &wire.Replayed{Serial: replay.Serial}
	}
}

// replayIsOver reports whether the machine of a replay is to stop. One that has begun to
// goes through with it, even if a new leader asks for the same replay again.
func (s *seat) replayIsOver(due *wire.Replay) bool {
	return s.replay.Serial != due.GetSerial() || s.replay.Base != due.GetBase() || s.machine != nil && s.next == 0
}

// sealReplayed is a replay's last stage, in place of the journal.
func (s *seat) sealReplayed(batch []*step, resultBytes int) {
	replayed := proto.CloneOf(s.replayed) // a status that was sent points to the old one
	s.journaling.Do(func() error {
		for _, step := range batch {
			s.votes = step.seal(s.votes)
			if step.entry.Number == s.replay.Round {
				replayed.Answer = step.answerTo(s.replay.Question)
			}
			if step.entry.Number <= s.replay.LastRound {
				replayed.Round, replayed.Chain = step.entry.Number, s.votes
				replayed.AtLeap = step.leaps()
			}
		}
		return nil
	}, func() {
		s.toJournal.busy = false
		s.unjournaledBytes -= resultBytes
		s.replayed = replayed
	})
}

// answerTo returns a sealed round's vote or, if there is a question, the digest of its reply to that.
func (s *step) answerTo(question []byte) []byte {
	if len(question) == 0 {
		return s.entry.Chain
	}
	for _, b := range s.bundles {
		answer, asked := bytes.CutPrefix(wire.ReplyDigests(b.Gateway, []*wire.Reply{s.replyTo(b)}), question)
		if asked {
			return answer
		}
	}
	return nil
}
