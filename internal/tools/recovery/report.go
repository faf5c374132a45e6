package recovery

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// ErrObstacles says that a plan needs a choice of the operator's, which its report names.
var ErrObstacles = errors.New("the recovery cannot go on as it is, and nothing was changed")

// Report says what is in each folder, what the new log would be, what may be lost, and what stands in the way.
func (p *Plan) Report(w io.Writer) {
	fmt.Fprintf(w, "Found of %s:\n", p.cell.Name)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "  FOLDER\tMACHINE\tVARIANT\tCHECKPOINT\tCUT AT\tROUNDS\tWHAT BECOMES OF IT")
	for _, f := range p.folders {
		fmt.Fprintf(table, "  %s\t%s\t%s\t%s\t%s\n", f.Name, f.Machine, p.describeCheckpoint(f), describeRounds(f), p.fate(f))
	}
	table.Flush()
	section(w, "Not read:", p.unread())
	if p.fork == nil {
		section(w, "The new log:", p.outline())
		section(w, "What may be lost:", p.losses())
	}
	section(w, "What stands in the way:", p.obstacles())
}

func section(w io.Writer, heading string, lines []string) {
	if len(lines) > 0 {
		fmt.Fprintf(w, "\n%s\n  - %s\n", heading, strings.Join(lines, "\n  - "))
	}
}

func stamp(wallTime int64) string {
	return time.Unix(0, wallTime).UTC().Format("2006-01-02 15:04:05.000Z")
}

func list(names []string) string { return strings.Join(names, ", ") }

// describeCheckpoint fills three columns, from the variant on.
func (p *Plan) describeCheckpoint(f *Folder) string {
	if f.isMonitors() {
		return "monitor\t-\t-"
	}
	number := p.checkpointOf(f)
	for _, c := range f.Certificates {
		if c.Number == number {
			return fmt.Sprintf("%s\t%d\t%s", f.Variant, number, stamp(c.WallTime))
		}
	}
	return f.Variant + "\t-\t-"
}

func describeRounds(f *Folder) string {
	if len(f.Rounds) == 0 {
		return "-"
	}
	first, last := roundsIn(f)
	return fmt.Sprintf("%d-%d", first, last)
}

func (p *Plan) fate(f *Folder) string {
	switch {
	case !f.inUse() && p.leavesOut(f):
		return "left out"
	case !f.inUse():
		return "read, and left as it is"
	case f.isMonitors() && f.LastRound == 0 && f.Trouble == "":
		return "has no rounds; gets the new log"
	case f.isMonitors():
		return "its log is set aside; gets the new log"
	case p.leavesOut(f):
		return "left out and set aside; resyncs"
	case p.fork != nil:
		return "undecided"
	case !p.surplusOf(f).none():
		return "in doubt: see below"
	case p.keepsStore(f):
		return "keeps its store"
	}
	return "has no current store; resyncs"
}

func (p *Plan) unread() (lines []string) {
	for _, machine := range p.unheardMachines {
		lines = append(lines, fmt.Sprintf("Nothing was gathered on the machine %s.", machine))
	}
	for _, f := range p.folders {
		if f.Trouble != "" {
			// The text may hold names that a liar chose.
			lines = append(lines, fmt.Sprintf("Part of %s: %.300q", f.Name, f.Trouble))
		}
	}
	return lines
}

func (p *Plan) outline() []string {
	h := p.history
	writes := 0
	for _, round := range h.rounds {
		writes += writesIn(round.Round)
	}
	lines := []string{
		fmt.Sprintf("It begins at checkpoint %d. The seats then replay %d rounds, with %d writes.", h.base().Number, len(h.rounds), writes),
		fmt.Sprintf("It ends with round %d, of %s.", h.lastRound(), stamp(h.lastWallTime())),
		fmt.Sprintf("Sessions, leases and retry records go on from there. Certificates that stay revoked: %d.", len(p.revoked)),
	}
	if len(p.storeVariants()) == 1 && p.trustedStore() != "" {
		lines = append(lines, fmt.Sprintf("Only one variant has a store. Once the cell is started, run: ledgerline trust %s", p.trustedStore()))
	}
	return lines
}

func (p *Plan) losses() (lines []string) {
	const consequences = "Fencing tokens and inode numbers drawn in lost rounds will be drawn again, and renewals in them are undone, so restart the clients."
	end := stamp(p.history.lastWallTime())
	switch {
	case p.kept == nil:
		lines = append(lines,
			fmt.Sprintf("No folder has a copy of the monitors' state, so it is not known who held the seats. Writes confirmed after %s may be lost.", end),
			consequences, "Revocations may be lost. Repeat them with: ledgerline cert revoke")
	case len(p.missingSeats) == 0:
		lines = append(lines, fmt.Sprintf("Nothing. Every confirmed write is in the journals of two seats, and those of all the last seats (%s) are here.", list(p.seats)),
			"That holds even if one of them lies. It does not if they are old copies, so check the time at which the log ends.")
	case len(p.missingSeats) == 1:
		lines = append(lines, fmt.Sprintf("The last seats were %s, and the journal of %s is missing or old. Every confirmed write is in two journals, so none is lost unless another of them hides it.",
			list(p.seats), p.missingSeats[0]))
	default:
		lines = append(lines, fmt.Sprintf("The last seats were %s, and the journals of %s are missing or old. Writes confirmed after %s may be lost.",
			list(p.seats), list(p.missingSeats), end), consequences)
	}
	for _, f := range p.folders {
		if !p.leavesOut(f) {
			continue
		}
		s := p.surplusOf(f)
		if !s.none() {
			lines = append(lines, fmt.Sprintf("%s is left out, with %s.", f.Name, s))
		}
	}
	return lines
}

func (s surplus) String() string {
	return fmt.Sprintf("%d rounds (%d writes) and %d certificates that the new log lacks", s.rounds, s.writes, s.certificates)
}

// obstacles are the questions that only the operator can answer.
func (p *Plan) obstacles() (lines []string) {
	if p.fork != nil {
		return []string{fmt.Sprintf("%s and %s hold different histories, and both are real: the cell began anew, or was recovered, without one of them. "+
			"Choose by the checkpoints and times above, and name each folder of the other history with --without.", p.fork.one.Name, p.fork.other.Name)}
	}
	for _, f := range p.executors {
		s := p.surplusOf(f)
		switch {
		case s.none():
		case s.proven > 0:
			lines = append(lines, fmt.Sprintf("%s holds %s. Some were committed, but do not follow the log's last round. "+
				"Find the folders with the rounds between, or give them up with --without %[1]s.", f.Name, s))
		default:
			lines = append(lines, fmt.Sprintf("%s holds %s. No monitor signed them and no other variant has them, so they are probably forged. "+
				"Leave it out with --without %[1]s, or take its word with --trust %[1]s.", f.Name, s))
		}
	}
	variants := p.storeVariants()
	switch {
	case len(variants) == 0:
		lines = append(lines, "No executor has a store to go on from. Gather on more machines, or import a backup.")
	case len(variants) == 1 && p.trustedStore() == "":
		example := p.executors[slices.IndexFunc(p.executors, p.keepsStore)]
		lines = append(lines, fmt.Sprintf("Only the variant %s has a store to go on from, and nothing could check it. Gather on more machines, or take its word with --trust %s.",
			variants[0], example.Name))
	}
	if (p.kept == nil || len(p.missingSeats) > 0) && !p.choices.AcceptLoss {
		lines = append(lines, "It is not certain that every confirmed write is here. Gather what is missing if it still exists, or go on with --accept-loss.")
	}
	return lines
}
