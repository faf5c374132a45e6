package node

import "time"

// Sleeper is an Actor that says when it next needs to be woken, if no event comes first.
type Sleeper interface {
	// NextWake is called after each Flush.
	NextWake() Wake
}

// Wake holds until the next burst. Its zero value asks for every tick on time, and no more.
type Wake struct {
	// LateTicks is how many of the next ticks may come late. They come together, before whatever
	// ends the sleep, so the actor sees the same events in the same order as if it had been awake.
	// A stall may be counted for that many, so it must be 0 while any deadline runs against another node.
	LateTicks Ticks
	// FlushIn, unless 0, asks for a Flush after so long, to send what has been held back.
	FlushIn time.Duration
}

// NextWake returns an actor's word if it is a Sleeper, and the zero Wake otherwise.
func NextWake(actor Actor) Wake {
	if sleeper, ok := actor.(Sleeper); ok {
		return sleeper.NextWake()
	}
	return Wake{}
}
