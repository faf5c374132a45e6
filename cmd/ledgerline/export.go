package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/backup"
)

func init() {
	o := new(backupOptions)
	cmd := &cobra.Command{
		Use:   "export FILE",
		Short: "Write a backup of the running cluster",
		Long: `Write a backup of the running cluster, as an administrator. It is the state of all cells
at one moment, holds every write acknowledged before the command began, and is attested
by two variants. If there are several cells, their writes wait briefly at that moment.
FILE appears, or is replaced, only once it is complete.

The contents of files are not in it: copy the blob store too. A mark in the store
keeps them from collection until "ledgerline store release". FILE is not encrypted and holds
the keys of a bucket's blobs, so only its owner may read it. See docs/operating/BACKUP.md.`,
		SuggestFor: []string{"backup"},
		Args:       cobra.ExactArgs(1),
	}
	o.addScratch(cmd, "FILE's")
	o.addRate(cmd)
	beginMark := markFlags(cmd)
	root.AddCommand(reading(cmd, func(in *invocation) error {
		return o.withCells(in, func(cells []backup.Live) error {
			mark, err := beginMark(in, in.args[0])
			if err != nil {
				return err
			}
			return mark.settle(in.ctx, export(in, o.job(cmd, filepath.Dir(in.args[0])), cells, in.args[0], mark, in.Status))
		})
	}))
}

func export(in *invocation, job backup.Job, cells []backup.Live, path string, mark *exportMark, status statusReader) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return about(path, errors.New("it is not a regular file; name one"))
	}
	draft, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	d := watchDisputes(in.ctx, status)
	parts, digest, err := job.Export(in.ctx, cells, draft)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	disputants, err := d.disputants(in.ctx, parts)
	if err != nil {
		return err
	}
	if disputants != "" {
		path += disputedSuffix
	}
	err = mark.finish(in.ctx, job, draft.Name(), digest)
	if err == nil {
		err = os.Rename(draft.Name(), path)
	}
	mark.kept = err == nil
	if err := errors.Join(err, syncFolder(filepath.Dir(path))); err != nil {
		return err
	}
	if disputants != "" {
		return fmt.Errorf("%w: %s contradicted the other copies, which are too few to rule out a damaged one and a liar. It is kept as %s, with the sha256 %s: see docs/operating/BACKUP.md",
			errDisputed, disputants, path, digest)
	}
	text := ""
	for _, part := range parts {
		text += fmt.Sprintf("%s: %d inodes in %d records, as of checkpoint %d\n", part.Name, part.Inodes, part.Records, part.Checkpoint)
	}
	text += "the file has no contents, so copy the store too; it has every name and the keys to the contents, so keep it private\n"
	return in.out.record(map[string]any{"file": path, "sha256": digest, "cells": parts, "mark": mark.ID}, text+mark.line()+"sha256 "+digest)
}
