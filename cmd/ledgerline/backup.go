package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/input"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/backup/spill"
)

// progressGap is the least time between two lines of progress in one stage.
const progressGap = 2 * time.Second

// backupOptions are what export, import and fsck share.
type backupOptions struct {
	scratch string
	rate    input.Bytes
}

func (o *backupOptions) addScratch(cmd *cobra.Command, usual string) {
	cmd.GroupID = operatorGroup
	cmd.ValidArgsFunction = cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault)
	cmd.Flags().StringVar(&o.scratch, "scratch", "", "the `FOLDER` for temporary files, about twice the backup's size (default "+usual+")")
}

func (o *backupOptions) addRate(cmd *cobra.Command) {
	o.rate = 16 << 20
	cmd.Flags().Var(&o.rate, "rate", "the most that is read from each cell's stores in a second")
}

// job shows its progress on standard error, in JSON if the results are.
func (o *backupOptions) job(cmd *cobra.Command, usualScratch string) backup.Job {
	if o.scratch == "" {
		o.scratch = usualScratch
	}
	asJSON, _ := cmd.Flags().GetBool("json")
	shownAt := map[backup.Progress]time.Time{}
	return backup.Job{Scratch: spill.Scratch{Dir: o.scratch}, BytesPerSecond: int(o.rate), Progress: func(p backup.Progress) {
		stage := backup.Progress{Cell: p.Cell, Stage: p.Stage}
		if time.Since(shownAt[stage]) < progressGap {
			return
		}
		shownAt[stage] = time.Now()
		if asJSON {
			json.NewEncoder(cmd.ErrOrStderr()).Encode(p)
		} else {
			fmt.Fprintf(cmd.ErrOrStderr(), "%s: %s, %.0f%%, %d records\n", printable(p.Cell), p.Stage, 100*p.Share, p.Records)
		}
	}}
}

// withCells gives use a source for every cell.
func (o *backupOptions) withCells(in *invocation, use func([]backup.Live) error) error {
	if o.rate <= 0 {
		return errors.New("--rate must be more than 0")
	}
	var cells []backup.Live
	for _, name := range in.Cells() {
		admin, err := in.Admin(name)
		if err != nil {
			return err
		}
		source, err := admin.Source()
		if err != nil {
			return err
		}
		defer source.Close()
		cells = append(cells, backup.Live{Name: name, Source: source})
	}
	return use(cells)
}

// withBackup gives use a backup file, and names it in any error.
func withBackup(path string, use func(*io.SectionReader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return about(path, use(io.NewSectionReader(file, 0, info.Size())))
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	defer folder.Close()
	return folder.Sync()
}
