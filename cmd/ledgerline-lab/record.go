package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"ledgerline/internal/input"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/drill"
	"ledgerline/internal/lab/report"
)

const recordUsage = "with --config, leave the verdict to \"judge\", and write what it needs to this `file`"

// record is what a load saw of a cell whose faults others did. It has the Report of
// "run" or the Drill of "faults", either without the account of faults and ejections.
type record struct {
	Recording *cell.Recording
	Report    *report.Report `json:",omitempty"`
	Drill     *drill.Result  `json:",omitempty"`
	Seed      int64
}

// keepRecord records the statuses during a load, which fills in the rest of the record and returns its start.
func keepRecord(ctx context.Context, s *service, path string, load func(*record) (time.Time, error)) error {
	stop, err := s.Record(ctx)
	if err != nil {
		return err
	}
	var r record
	start, err := load(&r)
	r.Recording = stop()
	if err != nil {
		return err
	}
	r.Recording.Start = start
	say("there is no verdict yet: give %s and the logs of the faults to \"ledgerline-lab judge\"", path)
	return writeJSON(path, r)
}

func writeJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// readJSON refuses unknown fields, so that neither a misspelling nor the wrong file can change a verdict.
func readJSON(path string, v any) error {
	text, err := input.ReadText(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(v)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
