package main

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/input"
	"ledgerline/meta"
)

func init() {
	vault := family(&cobra.Command{Use: "vault", Short: "Make and show vaults, which lock every file that is put in them", GroupID: archiveGroup})
	vault.AddCommand(createVaultCommand(), showVaultCommand(), reserveVaultCommand())
	root.AddCommand(vault)
}

func createVaultCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create PATH --mode MODE --period PERIOD",
		Short: "Make a vault, of a new directory or an empty one",
		Long: `Make a vault, of a new directory or an empty one. It needs an administrator with uid 0.

A file in a vault settles once it has been closed and unchanged for the settling time.
From then on it can never be changed or moved, and it cannot be removed for the period.
The mode and both times are for good. Use chmod and chown to say who may deposit.`,
		Example: "  ledgerline vault create /deeds --mode compliance --period 3650d --settle 10m",
		Args:    cobra.ExactArgs(1),
	}
	mode := cmd.Flags().String("mode", "", "governance, compliance, or none for files that may be removed at any time")
	period := cmd.Flags().String("period", "0", "the `PERIOD` for which a settled file is kept, such as 12h, 30d or 10y")
	settle := durationFlag(cmd, "settle", time.Minute, "the settling time")
	_ = cmd.MarkFlagRequired("mode")
	_ = cmd.RegisterFlagCompletionFunc("mode", completeRetainMode)
	return writing(cmd, func(in *invocation) error {
		request, err := parseVault(*mode, *period, *settle)
		if err != nil {
			return fmt.Errorf("%w: %v", meta.Invalid, err)
		}
		request.Path = in.args[0]
		// A request that is sure to be refused should make no directory.
		err = request.Check()
		if err != nil {
			return err
		}
		return about(request.Path, createVault(in, request))
	})
}

func parseVault(mode, period string, settle time.Duration) (r meta.Request, err error) {
	r = meta.Request{Op: meta.OpMakeVault, Flags: meta.Follow, TTL: uint32(settle.Milliseconds())}
	if settle.Milliseconds() > math.MaxUint32 {
		return r, errors.New("--settle is at most 49 days")
	}
	r.RetainMode, err = parseRetainMode(mode)
	if err != nil {
		return r, err
	}
	r.Period, err = parsePeriod("--period", period)
	return r, err
}

// createVault removes a directory that it made and that did not become a vault, since
// that would take deposits and protect none of them.
func createVault(in *invocation, request meta.Request) error {
	made, err := in.session.Mkdir(in.ctx, request.Path, 0o755)
	if err != nil && !errors.Is(err, meta.Exists) {
		return err
	}
	var reply *meta.Reply
	found, err := in.statForLock(request.Path)
	if err == nil && made != nil && made.Inode != found.Inode {
		err = meta.VersionMismatch
	}
	if err == nil {
		request.IfInode = found.Inode
		reply, err = in.session.Do(in.ctx, &request)
	}
	if err == nil {
		err = in.ReserveTop(in.ctx, reply.Attr.Inode)
		if err != nil {
			return fmt.Errorf("%w (the vault is made, but needs `ledgerline vault reserve`)", err)
		}
		terms := meta.Vault{Mode: request.RetainMode, PeriodSeconds: request.Period, SettleMillis: uint64(request.TTL)}
		return in.out.record(fileOf(request.Path, &reply.Attr), vaultRecordOf(request.Path, terms).String())
	}
	if errors.Is(err, meta.NotEmpty) {
		return advised{fmt.Errorf("%w; only an empty directory can become a vault, so make a new one and copy these files into it", err)}
	}
	if made == nil {
		return err
	}
	if !isOutage(err) {
		_, left := in.session.Do(in.ctx, &meta.Request{Op: meta.OpRmdir, Path: request.Path, IfInode: made.Inode})
		if left == nil {
			return err
		}
	}
	return fmt.Errorf("%w (the directory was made, but may not be a vault)", err)
}

// vaultRecord is a vault as --json shows it.
type vaultRecord struct {
	Path     string `json:"path"`
	Vault    uint64 `json:"vault"`
	Mode     string `json:"mode"`
	PeriodS  uint64 `json:"period_s"`
	SettleMs uint64 `json:"settle_ms"`
}

func vaultRecordOf(path string, vault meta.Vault) vaultRecord {
	return vaultRecord{Path: path, Vault: vault.Inode, Mode: retainModeName(vault.Mode), PeriodS: vault.PeriodSeconds, SettleMs: vault.SettleMillis}
}

func (v vaultRecord) String() string {
	settle := input.Duration(time.Duration(v.SettleMs) * time.Millisecond)
	return fmt.Sprintf("%s: mode %s, period %s, settling time %v", printable(v.Path), v.Mode, periodText(v.PeriodS), settle)
}

func showVaultCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show PATH...", Short: "Show the vault that each path is, or is in", Args: cobra.MinimumNArgs(1)}
	return reading(cmd, func(in *invocation) error {
		return in.eachPath(in.args, func(path string) error {
			vault, err := in.vaultOf(path)
			if err != nil {
				return err
			}
			v := vaultRecordOf(path, vault)
			return in.out.record(v, v.String())
		})
	})
}

func (in *invocation) vaultOf(path string) (meta.Vault, error) {
	_, vault, err := in.Usage(in.ctx, path)
	if err == nil && vault.Inode == 0 {
		err = errors.New("it is in no vault")
	}
	return vault, err
}

func reserveVaultCommand() *cobra.Command {
	return reading(&cobra.Command{
		Use:   "reserve PATH...",
		Short: "Keep other cells from taking the top-level name above a vault",
		Long: `Keep other cells from taking the top-level name above a vault, for good.

"vault create" does this for the cells that exist. Gateways keep users from the name even without it.`,
		Args: cobra.MinimumNArgs(1),
	}, func(in *invocation) error {
		return in.eachPath(in.args, func(path string) error {
			vault, err := in.vaultOf(path)
			if err != nil {
				return err
			}
			return in.ReserveTop(in.ctx, vault.Inode)
		})
	})
}
