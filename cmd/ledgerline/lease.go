package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/tools/supervisor"
	"ledgerline/meta"
)

var leaseModeNames = map[meta.LeaseMode]string{meta.Shared: "shared", meta.Exclusive: "exclusive"}

func init() {
	supervisor.TakeOver()
	hold := &cobra.Command{
		Use:   "hold PATH [-- COMMAND...]",
		Short: "Hold a lease until interrupted, or while a command runs",
		Long: `Hold a lease until interrupted, or while a command runs, and then release it.

The command finds the fencing token in LEDGERLINE_LEASE. The lease is held until
the command and every process that it started have ended. They are all killed as soon
as the lease is lost or this program ends, and shortly before the lease can no longer
be vouched for. To that end they are traced, so debuggers and strace do not work
on them, and no command is run where tracing is forbidden. Unless root holds the lease, no program gains rights, and starting
a setuid or setgid one kills them all.`,
		Example:     "  ledgerline lease hold /ingest/batch-7 -- ./ingest.sh",
		Args:        cobra.MinimumNArgs(1),
		Annotations: map[string]string{dataFrom: "2"},
	}
	shared := hold.Flags().Bool("shared", false, "tolerate other shared leases")
	ttl := durationFlag(hold, "ttl", 10*time.Second, "how long the lease outlasts its last renewal")
	cmd := &cobra.Command{Use: "lease", Short: "Hold a lease, or look one up", GroupID: archiveGroup}
	cmd.AddCommand(
		reading(hold, func(in *invocation) error {
			mode := meta.Exclusive
			if *shared {
				mode = meta.Shared
			}
			return in.inSession(sessionTTLFor(*ttl), func(in *invocation) error {
				lease, err := in.session.Acquire(in.ctx, in.args[0], mode, *ttl)
				if err == nil {
					err = holdLease(in, lease, *ttl)
				}
				return about(in.args[0], err)
			})
		}),
		reading(&cobra.Command{
			Use: "show TOKEN", Short: "Check that a fencing token is still held",
			Args: cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
		}, showLease),
	)
	root.AddCommand(family(cmd))
}

// sessionTTLFor is the TTL of a session that outlasts a lease. The last keepalive may be
// a third of it older than the lease's last renewal.
func sessionTTLFor(leaseTTL time.Duration) time.Duration {
	return min(max(2*leaseTTL, commandTTL), meta.MaxTTLMillis*time.Millisecond)
}

func holdLease(in *invocation, lease *client.Lease, ttl time.Duration) error {
	var err error
	if command := in.args[1:]; len(command) > 0 {
		// Killing takes a moment, and must be over before another can have the lease.
		margin := min(ttl/5, time.Second)
		remaining := func() time.Duration { return lease.Remaining() - margin }
		err = supervisor.Run(in.ctx, command, []string{fmt.Sprintf("LEDGERLINE_LEASE=%d", lease.ID)}, remaining)
		if err == supervisor.ErrExpired {
			err = client.ErrUnvouched
		}
	} else if err = printLease(in, lease.Lease, in.session.ID()); err == nil {
		select {
		case <-lease.Lost():
		case <-in.ctx.Done():
		}
	}
	if lost := lease.Err(); lost != nil {
		return lost
	}
	farewell, cancelFarewell := context.WithTimeout(context.WithoutCancel(in.ctx), farewellTime)
	defer cancelFarewell()
	_ = lease.Release(farewell) // it ends with the session otherwise
	return err
}

func showLease(in *invocation) error {
	token, err := strconv.ParseUint(in.args[0], 10, 64)
	if err != nil {
		return fmt.Errorf("%w: a token is a number", meta.Invalid)
	}
	reply, err := in.Do(in.ctx, &meta.Request{Op: meta.OpGetLease, Lease: token})
	if err != nil {
		return err
	}
	return printLease(in, reply.Lease, reply.Session)
}

func printLease(in *invocation, lease meta.Lease, session uint64) error {
	mode := leaseModeNames[lease.Mode]
	record := map[string]any{"lease": lease.ID, "mode": mode, "inode": lease.Inode, "session": session}
	if err := in.out.record(record, fmt.Sprintf("lease %d: %s, on inode %d, held by session %d", lease.ID, mode, lease.Inode, session)); err != nil {
		return err
	}
	return in.out.Flush()
}
