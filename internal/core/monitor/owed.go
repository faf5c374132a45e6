package monitor

import (
	"slices"
	"strings"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
)

// An admission may give up rounds that revoked certificates, so it brings the revocations that its administrator knows of.
// A monitor owes those until its log has them. They go with each message by which its word can count, and a leader
// that owes any serves nobody (journal/revocations-before-serving.md).

// owedFile has an entry a line. Its folder is there only while any is owed.
const (
	owedDir  = "owed"
	owedFile = owedDir + "/revocations"
)

func (m *Monitor) readOwed() error {
	names, err := m.env.Disk().List(owedDir)
	if len(names) == 0 {
		return err
	}
	text, err := disk.ReadFile(m.env.Disk(), owedFile)
	m.owed = strings.Fields(string(text))
	return err
}

// takeWord carries out an admission.
func (m *Monitor) takeWord(command *wire.Command) error {
	err := m.waive()
	if err == nil {
		m.owe(command.Revoked)
	}
	return err
}

// owe takes entries from an admission, or from a peer that owes them.
func (m *Monitor) owe(entries []string) {
	added := revocation.Missing(entries, m.state.Revoked, m.owed)
	if len(added) == 0 {
		return
	}
	m.keepOwed(slices.Concat(m.owed, added))
	if m.leader != nil {
		m.leader.control.Repeat(added)
		m.leader.refuse(wire.Refusal_NO_MAJORITY, m.leader.drain())
		m.leader.announce(true)
	}
}

// settleOwed forgets those that the log has.
func (m *Monitor) settleOwed() {
	left := revocation.Missing(m.owed, m.state.Revoked)
	if len(left) < len(m.owed) {
		m.keepOwed(left)
	}
}

func (m *Monitor) keepOwed(entries []string) {
	m.owed = entries
	m.replica.disk.Do(func() error {
		if len(entries) == 0 {
			return m.env.Disk().Remove(owedDir)
		}
		return disk.Replace(m.env.Disk(), owedFile, []byte(strings.Join(entries, "\n")))
	}, nil)
}
