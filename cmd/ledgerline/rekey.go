package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/deploy"
)

// announceStep tells the operator what to do after a step of a rotation.
func announceStep(cmd *cobra.Command, asJSON bool, step string) error {
	out := newPrinter(cmd.OutOrStdout(), asJSON)
	text := step + `: if the cluster was deployed, copy every machine its folder again; "cert progress" follows it`
	return cmp.Or(out.record(map[string]string{"step": step}, text), out.Flush())
}

func rotateKeysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate --dir DIR",
		Short: "Give every node, warden and machine a new key",
		Long: `Give every node, warden and machine a new key. The nodes restart in turns, as in
an upgrade, and keep their data. The old keys work until "cert retire".

With --authority the authority is replaced too. Issue every client a new certificate
before "cert retire"; the administrator's in DIR is renewed at once.`,
		Args: cobra.NoArgs,
	}
	dir, newAuthority := authorityFlag(cmd), cmd.Flags().Bool("authority", false, "replace the authority too")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := deploy.Folder(*dir).Rotate(*newAuthority); err != nil {
			return err
		}
		tryToRevokeSuperseded(cmd.Context(), deploy.Folder(*dir))
		return announceStep(cmd, *asJSON, "rotating")
	}
	return cmd
}

func retireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire --dir DIR",
		Short: "End a rotation: have every node refuse the old keys",
		Long: `End a rotation: have every node refuse the old keys, and any old authority. The nodes
restart in turns again. It does nothing while a node or a client would be cut off.`,
		Args: cobra.NoArgs,
	}
	// This gains an end to the old authority without a wait for its clients, which is no gain that was measured. It is off because those
	// clients are then cut off. Turn it on when they are gone, or the old authority's key was stolen (journal/key-rotation.md).
	dir, abandon := authorityFlag(cmd), cmd.Flags().Bool("abandon-clients", false, "cut off the clients that have no certificate of the new authority")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		p, err := rotationOf(cmd.Context(), deploy.Folder(*dir))
		if err != nil {
			return err
		}
		if len(p.OldKeys) > 0 || len(p.OldClients) > 0 && !*abandon {
			return fmt.Errorf("nothing was retired: %s", describeProgress(p))
		}
		if err := deploy.Folder(*dir).Retire(); err != nil {
			return err
		}
		return announceStep(cmd, *asJSON, "retiring")
	}
	return cmd
}

func progressCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "progress --dir DIR", Short: "Say what a rotation of keys is waiting for", Args: cobra.NoArgs}
	dir, asJSON := authorityFlag(cmd), jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		p, err := rotationOf(cmd.Context(), deploy.Folder(*dir))
		if err != nil {
			return err
		}
		out := newPrinter(cmd.OutOrStdout(), *asJSON)
		return cmp.Or(out.record(p, describeProgress(p)), out.Flush())
	}
	return cmd
}

func rotationOf(ctx context.Context, folder deploy.Folder) (*deploy.Progress, error) {
	status, err := statusOfFolder(ctx, folder)
	if err != nil {
		return nil, err
	}
	tryToRevokeSuperseded(ctx, folder)
	return folder.Progress(status, time.Now())
}

func describeProgress(p *deploy.Progress) string {
	switch {
	case len(p.OldKeys) > 0:
		return "these nodes still have old keys: " + some(p.OldKeys)
	case len(p.OldClients) > 0:
		return `these clients need "cert issue" again: ` + some(p.OldClients)
	case !p.Retired:
		return `every key is new, and the old ones work until "cert retire"`
	case len(p.Lenient) > 0:
		return "these nodes still accept old keys: " + some(p.Lenient)
	}
	return fmt.Sprintf("no rotation is under way: every node accepts only keys of series %d", p.Series)
}

// some keeps a list to a line or two. --json has all of it.
func some(names []string) string {
	const most = 15
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
