package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/pflag"

	"ledgerline/internal/lab/report"
)

// output says how a report is written.
type output struct {
	json, brief bool
	html        string
}

func (o *output) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&o.json, "json", false, "print the report as JSON, and the summary on standard error")
	flags.BoolVar(&o.brief, "brief", false, "print the chief figures in one line, and the summary on standard error")
	flags.StringVar(&o.html, "html", "", "also write the report, with plots, to this `file`")
}

// write writes a report, and fails if it lists a broken promise.
func (o *output) write(r *report.Report) error {
	var errs []error
	switch {
	case o.json:
		errs = append(errs, r.WriteText(os.Stderr), json.NewEncoder(os.Stdout).Encode(r))
	case o.brief:
		errs = append(errs, r.WriteText(os.Stderr), r.WriteBrief(os.Stdout))
	default:
		errs = append(errs, r.WriteText(os.Stdout))
	}
	if o.html != "" {
		var page bytes.Buffer
		errs = append(errs, r.WriteHTML(&page), os.WriteFile(o.html, page.Bytes(), 0o644))
	}
	if len(r.Violations) > 0 {
		errs = append(errs, fmt.Errorf("a promise was broken: %s", r.Violations[0]))
	}
	return errors.Join(errs...)
}
