package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"ledgerline/internal/core/revocation"
)

// ErrObstacles says that a plan needs a choice of the operator's, which its report names.
var ErrObstacles = errors.New("the recovery cannot go on as it is, and nothing was changed")

// Report is a plan as the operator sees it. Its lists hold whole sentences.
type Report struct {
	Cell    string         `json:"cell"`
	Folders []FolderReport `json:"folders"`
	Unread  []string       `json:"unread"`
	Outline []string       `json:"outline"`
	Losses  []string       `json:"losses"`
	// Obstacles is empty if the recovery can go on.
	Obstacles []string `json:"obstacles"`
}

// FolderReport is what one folder claims to hold, and what becomes of it.
type FolderReport struct {
	Name    string `json:"name"`
	Machine string `json:"machine"`
	// Variant is empty for a monitor.
	Variant    string    `json:"variant,omitempty"`
	Checkpoint uint64    `json:"checkpoint,omitempty"`
	CutAt      time.Time `json:"cut_at,omitzero"`
	FirstRound uint64    `json:"first_round,omitempty"`
	LastRound  uint64    `json:"last_round,omitempty"`
	Fate       string    `json:"fate"`
}

// Report says what is in each folder, what the new log would be, what may be lost, and what stands in the way.
func (p *Plan) Report() *Report {
	r := &Report{Cell: p.cell.Name, Unread: p.unread(), Obstacles: p.obstacles()}
	r.Unread = append(r.Unread, p.absentMajority()...)
	for _, f := range p.folders {
		r.Folders = append(r.Folders, p.describe(f))
	}
	if p.fork == nil && len(p.storeVariants()) > 0 {
		r.Outline = p.outline()
		r.Losses = p.losses()
	}
	return r
}

func (p *Plan) describe(f *Folder) FolderReport {
	r := FolderReport{Name: f.Name, Machine: f.Machine, Variant: f.Variant, Checkpoint: p.checkpointOf(f), Fate: p.fate(f)}
	r.FirstRound, r.LastRound = roundsIn(f)
	for _, c := range f.Certificates {
		if c.Number == r.Checkpoint {
			r.CutAt = time.Unix(0, c.WallTime).UTC()
		}
	}
	return r
}

func (r *Report) String() string {
	text := new(strings.Builder)
	fmt.Fprintf(text, "Found of %s:\n", r.Cell)
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "  FOLDER\tMACHINE\tVARIANT\tCHECKPOINT\tROUNDS\tWHAT BECOMES OF IT")
	for _, f := range r.Folders {
		checkpoint := "-"
		if !f.CutAt.IsZero() {
			checkpoint = fmt.Sprintf("%d, of %s", f.Checkpoint, f.CutAt.Format(timeFormat))
		}
		rounds := "-"
		if f.LastRound > 0 {
			rounds = fmt.Sprintf("%d-%d", f.FirstRound, f.LastRound)
		}
		fmt.Fprintf(table, "  %s\t%s\t%s\t%s\t%s\t%s\n", f.Name, f.Machine, cmp.Or(f.Variant, "monitor"), checkpoint, rounds, f.Fate)
	}
	table.Flush()
	section(text, "Not read:", r.Unread)
	section(text, "The new log:", r.Outline)
	section(text, "What may be lost:", r.Losses)
	section(text, "What stands in the way:", r.Obstacles)
	return text.String()
}

func section(w io.Writer, heading string, lines []string) {
	if len(lines) > 0 {
		fmt.Fprintf(w, "\n%s\n  - %s\n", heading, strings.Join(lines, "\n  - "))
	}
}

const timeFormat = "2006-01-02 15:04:05.000Z"

func stamp(wallTime int64) string { return time.Unix(0, wallTime).UTC().Format(timeFormat) }

func list(names []string) string { return strings.Join(names, ", ") }

func (p *Plan) fate(f *Folder) string {
	switch {
	case p.restored[f.Node] == f && p.keepsStore(f):
		return "is put back in use, and keeps its store"
	case p.restored[f.Node] == f:
		return "is put back in use, but cannot follow the new log"
	case p.restored[f.Node] != nil && f.inUse():
		return "is set aside, to make way for " + p.restored[f.Node].Name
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
	case !p.staysInUse(f):
		return "was condemned; its warden sets it aside"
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
	rounds := h.replayed()
	end, _ := h.end()
	endedAt := h.base().WallTime
	for _, round := range rounds {
		writes += writesIn(round.Round)
		endedAt = round.decoded.WallTime
	}
	lines := []string{
		fmt.Sprintf("It begins at checkpoint %d. The seats then replay %d rounds, with %d writes.", h.base().Number, len(rounds), writes),
		fmt.Sprintf("It ends with round %d, of %s.", end, stamp(endedAt)),
		fmt.Sprintf("Sessions, leases and retry records go on from there. Certificates that stay revoked: %d.", revocation.Certificates(p.revoked)),
	}
	if len(p.storeVariants()) == 1 && p.trustedStore() != "" {
		lines = append(lines, fmt.Sprintf("Only one variant has a store. If the started cell asks for a copy to trust, run: ledgerline trust %s", p.trustedStore()))
	}
	return lines
}

func (s surplus) String() string {
	return fmt.Sprintf("%d rounds (%d writes) and %d certificates that the new log lacks", s.rounds, s.writes, s.certificates)
}

// obstacles are the questions that only the operator can answer.
func (p *Plan) obstacles() []string {
	if mixed := p.mixedLives(); mixed != nil {
		return mixed
	}
	return p.obstaclesInOneLife()
}

func (p *Plan) obstaclesInOneLife() (lines []string) {
	if p.fork != nil {
		return []string{fmt.Sprintf("%s and %s hold different histories, and both are real: the cell began anew, or was recovered, without one of them. "+
			"Choose by the checkpoints and times above, and name each folder of the other history with --without.", p.fork.one.Name, p.fork.other.Name)}
	}
	variants := p.storeVariants()
	for _, f := range p.executors {
		s := p.surplusOf(f)
		switch {
		case s.none():
		case s.proven > 0 && len(variants) == 0: // there is no log yet for them to follow
		case s.proven > 0 && f.canBeRestored() && !p.staysInUse(f):
			lines = append(lines, fmt.Sprintf("%s holds %s. Some were committed, but do not follow the log's last round. "+
				"Put its store back with --restore %[1]s, find the folders with the rounds between, or give them up with --without %[1]s.", f.Name, s))
		case s.proven > 0:
			lines = append(lines, fmt.Sprintf("%s holds %s. Some were committed, but do not follow the log's last round. "+
				"Find the folders with the rounds between, or give them up with --without %[1]s.", f.Name, s))
		default:
			lines = append(lines, fmt.Sprintf("%s holds %s. No monitor signed them and no other variant has them, so they are probably forged. "+
				"Leave it out with --without %[1]s, or take its word with --trust %[1]s.", f.Name, s))
		}
	}
	switch {
	case len(variants) == 0:
		lines = append(lines, "No executor has a store to go on from. Gather on more machines, or import a backup.")
	case len(variants) == 1 && p.trustedStore() == "":
		example := p.executors[slices.IndexFunc(p.executors, p.keepsStore)]
		lines = append(lines, fmt.Sprintf("Only the variant %s has a store to go on from, and nothing could check it. Gather on more machines. "+
			"Failing that, take its word with --trust %s; or if you suspect it, see what --without leaves.",
			variants[0], example.Name))
	}
	restorable := p.restorable()
	if len(lines) > 0 && len(variants) < 2 && len(restorable) > 0 {
		lines = append(lines, fmt.Sprintf("There are whole stores in folders that were condemned: %s. "+
			"Put them back in use with --restore, but not those of a variant that lied.", list(restorable)))
	}
	if len(p.doubts()) > 0 && !p.choices.AcceptLoss {
		lines = append(lines, "It is not certain that every confirmed write is here. Gather what is missing if it still exists, or go on with --accept-loss.")
	}
	return lines
}

// restorable names the whole stores that no executor would run on.
func (p *Plan) restorable() (names []string) {
	for _, f := range p.executors {
		if f.canBeRestored() && p.holdsState(f) && !p.staysInUse(f) && p.restored[f.Node] == nil {
			names = append(names, f.Name)
		}
	}
	return names
}
