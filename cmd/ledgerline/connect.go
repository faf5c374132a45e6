package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/input"
	"ledgerline/meta"
)

const (
	configVariable = "LEDGERLINE_CONFIG"
	// commandTTL is how long a command that was killed leaves its session behind.
	commandTTL = 15 * time.Second
	// farewellTime is how long a command waits to close its session.
	farewellTime = time.Second
)

// The groups of commands in the help.
const (
	namespaceGroup = "namespace"
	archiveGroup   = "archive"
	operatorGroup  = "operator"
)

var clientConfigPath string

func init() {
	root.PersistentFlags().StringVar(&clientConfigPath, "config", "", "the client.toml `FILE` that names the cell (default $"+configVariable+")")
	root.AddGroup(
		&cobra.Group{ID: namespaceGroup, Title: "Files and directories:"},
		&cobra.Group{ID: archiveGroup, Title: "Retention, leases and changes:"},
		&cobra.Group{ID: operatorGroup, Title: "The cell:"},
	)
	root.SetFlagErrorFunc(adviseOnFlag)
}

// invocation is one run of a client command.
type invocation struct {
	*client.Client
	ctx  context.Context
	args []string
	out  *printer
	// session is there for commands that write.
	session *client.Session
}

func configPath() string { return cmp.Or(clientConfigPath, os.Getenv(configVariable)) }

// loadConfig reads the configuration that --config or the environment names.
func loadConfig() (config *client.Config, path string, err error) {
	if path = configPath(); path == "" {
		return nil, "", errors.New("no cell is named; pass --config or set " + configVariable + " to the client.toml that `ledgerline up` wrote")
	}
	config, err = client.LoadConfig(path)
	return config, path, err
}

// connect dials the configured service.
func connect(ctx context.Context) (*client.Client, error) { return connectWith(ctx, client.Options{}) }

// connectWith chooses the gateway itself.
func connectWith(ctx context.Context, options client.Options) (*client.Client, error) {
	config, _, err := loadConfig()
	if err != nil {
		return nil, err
	}
	options.Gateway = rand.Int()
	c, err := client.Dial(ctx, config, options)
	if err == nil {
		noteFoundings(ctx, c)
	}
	return c, err
}

func jsonFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("json", false, `print JSON, one object a line; a field that is not UTF-8 comes again as "NAME_base64"`)
}

// durationFlag adds a flag that takes the same units as all others.
func durationFlag(cmd *cobra.Command, name string, value time.Duration, usage string) *time.Duration {
	cmd.Flags().Var((*input.Duration)(&value), name, usage)
	return &value
}

// reading makes cmd a client command, with --json, that completes paths.
func reading(cmd *cobra.Command, run func(*invocation) error) *cobra.Command {
	asJSON := jsonFlag(cmd)
	if cmd.ValidArgsFunction == nil {
		cmd.ValidArgsFunction = completePath
	}
	if count := cmd.Args; count != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := count(cmd, args); err != nil {
				return fmt.Errorf("%w; usage: %s", err, cmd.UseLine())
			}
			return nil
		}
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := connectWith(cmd.Context(), client.Options{ForLongJob: isLongJob(cmd)})
		if err != nil {
			return advise(err)
		}
		defer c.Close()
		out := newPrinter(cmd.OutOrStdout(), *asJSON)
		err = run(&invocation{Client: c, ctx: cmd.Context(), args: args, out: out})
		noteFoundings(cmd.Context(), c) // a cell may have begun while the command waited for it
		return cmp.Or(advise(err), out.Flush())
	}
	return cmd
}

// isLongJob reports whether a command goes through a tree, a store or a log.
func isLongJob(cmd *cobra.Command) bool {
	recursive, err := cmd.Flags().GetBool("recursive")
	if err == nil {
		return recursive
	}
	return cmd.Flags().Lookup("progress") != nil || slices.Contains(longJobsWithoutProgress, strings.TrimPrefix(cmd.CommandPath(), root.Name()+" "))
}

var longJobsWithoutProgress = []string{"audit verify", "export", "fsck", "quota recount", "quota set", "store set"}

// writing is reading with a session, so that each write takes effect once.
func writing(cmd *cobra.Command, run func(*invocation) error) *cobra.Command {
	return reading(cmd, func(in *invocation) error { return in.inSession(commandTTL, run) })
}

// inSession runs a command in a session that lasts for ttl after the command falls silent.
func (in *invocation) inSession(ttl time.Duration, run func(*invocation) error) (err error) {
	if in.session, err = in.OpenSession(in.ctx, ttl); errors.Is(err, meta.OutcomeUnknown) {
		return meta.NoMajority // the command's own writes were never sent
	} else if err != nil {
		return err
	}
	if err = run(in); !isOutage(err) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(in.ctx), farewellTime)
		defer cancel()
		_ = in.session.Close(ctx) // it expires otherwise
	}
	return err
}

// eachPath does what a shell command does with several paths: it goes on after
// one fails, unless the next would fail alike.
func (in *invocation) eachPath(paths []string, do func(path string) error) error {
	var first error
	failed := 0
	for _, path := range paths {
		err := about(path, do(path))
		if isOutage(err) || in.ctx.Err() != nil {
			return cmp.Or(err, in.ctx.Err())
		}
		if err != nil {
			first, failed = cmp.Or(first, err), failed+1
		}
	}
	if failed > 1 {
		return fmt.Errorf("%w (the first of %d paths that failed)", first, failed)
	}
	return first
}

// changeEach sends the same write for each path, and follows a final symlink.
func (in *invocation) changeEach(paths []string, request meta.Request) error {
	request.Flags |= meta.Follow
	return in.eachPath(paths, func(path string) error {
		request.Path = path
		reply, err := in.changeUnplanted(request)
		if err != nil {
			return err
		}
		return in.changed(path)(&reply.Attr, nil)
	})
}

// changed takes the result of a write to path, and prints it if JSON was asked for.
func (in *invocation) changed(path string) func(*meta.Attr, error) error {
	return func(attr *meta.Attr, err error) error {
		if err != nil {
			return err
		}
		return in.out.record(fileOf(path, attr), "")
	}
}

// overrideFlag adds --override, and returns the request flags that it stands for.
func overrideFlag(cmd *cobra.Command) func() meta.Flags {
	override := cmd.Flags().Bool("override", false, "as an administrator with uid 0, override governance retention, or change any locked file's mode or group")
	return func() meta.Flags {
		if *override {
			return meta.Override
		}
		return 0
	}
}

// family makes a command that only has subcommands fail on one that it lacks,
// where cobra would print its help and succeed.
func family(cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	return cmd
}
