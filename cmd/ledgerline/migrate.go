package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/tools/backup"
	"ledgerline/meta"
)

const (
	// pinsAtOnce is low, because each is a heavy request.
	pinsAtOnce = 8
	// overloadRest is how long a pin gives way to clients.
	overloadRest = 100 * time.Millisecond
	// pinPatience allows 50 ms for each link that a file can have, since a gateway answers a Pin only after a round for each.
	pinPatience = meta.MaxLinks * 50 * time.Millisecond
	// maxSurveys is how often a migration copies the cell. One is enough, unless a figure was wrong or a lock changed meanwhile.
	maxSurveys = 5
)

// migration takes one cell from rules 5 to rules 6 (spec/SPEC.md §19). Every step is safe to repeat, and to take beside clients.
type migration struct {
	*invocation
	admin     client.Admin
	index     int
	cell      backup.Live
	job       backup.Job
	warnings  io.Writer
	openStore func(context.Context, *client.Client) (*blob.Store, error)
	// began is by the cell's clock.
	began time.Time

	// again says that the latest survey does not show that all is mended.
	again atomic.Bool
	// tooDeep is a locked inode that no request can reach.
	tooDeep atomic.Uint64
}

// switchTo takes the cell to some rules, through the migration if that is still to be done.
func (m *migration) switchTo(rules meta.Rules) error {
	all, err := m.Status(m.ctx)
	if err != nil {
		return err
	}
	switch status := all.Cells[m.index]; {
	case status.Error != "" || status.Stale:
		return fmt.Errorf("%w: %s has no leader within reach", meta.NoMajority, status.Name)
	case rules > meta.Rules6 && nodesWithout(rules, status) != "": // the cell will refuse, so no step is taken towards it
	case rules == meta.Rules6 || rules > meta.Rules6 && (status.Rules < meta.Rules6 || status.Migrating):
		err = m.run(status)
	}
	if err != nil || rules == meta.Rules6 {
		return err
	}
	return m.admin.SwitchRules(m.ctx, rules)
}

func (m *migration) run(status client.CellStatus) (err error) {
	m.began = status.WallTime
	switch {
	case status.Rules >= meta.Rules6:
	case status.AttestedRules < meta.Rules6:
		return fmt.Errorf("no warden attests rules 6 for the running and installed programs of %s: "+
			"install this release on their machines, and wait until `ledgerline status` names this command", nodesWithout(meta.Rules6, status))
	default:
		err = m.refuseDefaults()
	}
	if err == nil && (status.Rules <= meta.Rules6 || !status.Migrating) { // an older program may have gone further without the migration
		err = m.admin.SwitchRules(m.ctx, meta.Rules6)
	}
	if err != nil {
		return err
	}
	err = m.mend()
	if err == nil {
		err = m.admin.EndMigration(m.ctx, meta.Rules6)
	}
	if err != nil {
		return advised{fmt.Errorf("the cell follows rules 6, but its migration has not ended: %w; run `ledgerline switch-rules 6` again", err)}
	}
	return nil
}

func nodesWithout(rules meta.Rules, cell client.CellStatus) string {
	var lacking []string
	for _, n := range cell.Nodes {
		if n.NewestRules < rules {
			lacking = append(lacking, n.ID)
		}
	}
	return strings.Join(lacking, ", ")
}

// refuseDefaults can miss a default that is set while it looks. Rules 6 then refuse what it would have covered.
func (m *migration) refuseDefaults() error {
	report, err := m.job.CheckCell(m.ctx, m.cell)
	if err != nil {
		return err
	}
	left := report.Defaults
	if left.Directories.Count+left.OpenDrafts.Count == 0 {
		if left.Files.Count > 0 { // which only rules 6 can clear
			fmt.Fprintf(m.warnings, "warning: after the switch,%s\n", describeDefaults(left))
		}
		return nil
	}
	text := printable(report.Cell) + ":" + describeDirectories(left.Directories, "have a default retention") +
		describeInodes(left.OpenDrafts, "files that a default retention covers are open for writing")
	err = m.out.record(left, text)
	return cmp.Or[error](err, advised{fmt.Errorf("%w: rules 6 have no default retention, so nothing was switched; give new deposits a vault with `ledgerline vault create`, "+
		"clear each default with %s, and have the open files closed, or end their writers' sessions with `ledgerline revoke`", meta.Retained, clearDefaults)})
}

func (m *migration) mend() error {
	for range maxSurveys {
		m.again.Store(false)
		err := m.survey()
		if err != nil {
			return err
		}
		if inode := m.tooDeep.Load(); inode != 0 {
			return fmt.Errorf("%w: the locked inode %d lies too deep to be reached, so move up the deep directories that `ledgerline fsck` names", meta.Loop, inode)
		}
		if !m.again.Load() {
			return nil
		}
	}
	return errors.New("a retention, or a quota whose figures were wrong, kept changing, so stop its writers")
}

func (m *migration) survey() error {
	var wrong []backup.Account
	err := m.pinEach(func(ctx context.Context, visit func(backup.Lock)) (err error) {
		wrong, err = m.job.Survey(ctx, m.cell, m.began, visit)
		return err
	})
	if err != nil {
		return err
	}
	for _, account := range wrong {
		err = m.correct(account)
		if err != nil {
			return err
		}
	}
	return nil
}

// pinEach pins the locks that find visits.
func (m *migration) pinEach(find func(ctx context.Context, visit func(backup.Lock)) error) error {
	patient, err := connectWithPatience(m.ctx, pinPatience)
	if err != nil {
		return err
	}
	defer patient.Close()
	admin, err := patient.Admin(m.cell.Name)
	if err != nil {
		return err
	}
	pins, failed := errgroup.WithContext(m.ctx)
	pins.SetLimit(pinsAtOnce + 1) // find is in the group, so that its failure ends the waiting
	pins.Go(func() error {
		return find(failed, func(lock backup.Lock) {
			pins.Go(func() error { return m.pin(failed, admin, lock) })
		})
	})
	return pins.Wait()
}

func (m *migration) pin(ctx context.Context, admin client.Admin, lock backup.Lock) error {
	request := &meta.Request{Op: meta.OpPin, At: lock.Inode, HintAt: lock.At.Directory, HintName: lock.At.Name}
	if lock.ForOthers {
		request.IfVersion = lock.Version
	}
	_, err := admin.Do(ctx, request)
	for errors.Is(err, meta.Overloaded) && ctx.Err() == nil {
		time.Sleep(overloadRest)
		_, err = admin.Do(ctx, request)
	}
	switch {
	case errors.Is(err, meta.Loop):
		m.tooDeep.Store(lock.Inode)
	case !errors.Is(err, meta.NotFound) && !errors.Is(err, meta.VersionMismatch):
		return err
	case lock.ForOthers:
		m.again.Store(true)
	}
	return nil
}

// correct asks for another survey where it matters. A volume's correction also moves the root's figures, which that then finds.
func (m *migration) correct(wrong backup.Account) error {
	err := correctAccount(m.ctx, m.admin.Do, wrong.Account, wrong)
	if wrong.Account != meta.Root || wrong.FileLimit != 0 || wrong.ByteLimit != 0 {
		m.again.Store(true)
	}
	if errors.Is(err, meta.NotFound) {
		return nil
	}
	return err
}

// corrected returns the true value of a figure that has moved since it was counted. One that was lost has not moved.
func corrected(now, then int64, counted uint64) uint64 {
	switch {
	case hasLostCount(now) || hasLostCount(then) || counted == meta.Uncounted:
		return counted
	case now >= then:
		return addBytes(counted, uint64(now-then))
	}
	return counted - min(counted, uint64(then-now))
}
