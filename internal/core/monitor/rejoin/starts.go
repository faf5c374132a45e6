package rejoin

// Nonce is the random name of one instance of a monitor. It is never 0.
type Nonce uint64

// Instances has a nonce for each monitor, by its ID.
type Instances [MaxMonitors + 1]Nonce

// Starts is what one instance of a monitor has learned of its peers' starts.
//
// Raft cannot take a vote or an acknowledgement back within a term. So when one may have
// been forgotten, a leader or a candidate must start over in a new term.
//
// Among five monitors, a leader can be unknown to the three peers that admit a fourth,
// and then count that one's old word together with theirs. So each of them passes on the
// instances that it has answered with all that it sends. Among three, the leader always
// takes part in an admission. Among four, any two majorities share two members.
type Starts struct {
	monitors int
	// answered has the last instance of each peer that asked this monitor, and
	// told the same as each peer last gave it.
	answered Instances
	told     [MaxMonitors + 1]Instances
}

// NewStarts returns what a monitor knows when it starts.
func NewStarts(monitors int) Starts { return Starts{monitors: monitors} }

// Relays reports whether Raft's messages must carry what Answered returns.
func (s *Starts) Relays() bool { return s.monitors == MaxMonitors }

// Answered returns the last instance of each peer that has asked this monitor.
func (s *Starts) Answered() Instances { return s.answered }

// Asked takes the question of a peer whose log ends at last. A leader passes its term and
// the last index that the peer has acknowledged in it, and others a zero Position.
func (s *Starts) Asked(peer ID, instance Nonce, last, acknowledged Position) (startOver bool) {
	if s.answered[peer] == instance {
		return false
	}
	// Even a peer that has lost nothing has forgotten which instances it answered.
	news := s.Relays() && !s.knows(peer, instance)
	s.answered[peer] = instance
	return news || acknowledged.Index > 0 && last.Before(acknowledged)
}

// Told takes the instances that came with a peer's message, before Raft sees that.
func (s *Starts) Told(peer ID, instances Instances) (startOver bool) {
	for monitor, instance := range instances {
		startOver = startOver || instance != 0 && !s.knows(ID(monitor), instance)
	}
	s.told[peer] = instances
	return startOver
}

func (s *Starts) knows(monitor ID, instance Nonce) bool {
	for _, instances := range s.told {
		if instances[monitor] == instance {
			return true
		}
	}
	return s.answered[monitor] == instance
}
