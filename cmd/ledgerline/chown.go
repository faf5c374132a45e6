package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use: "chown [UID][:GID] PATH...", Short: "Set the owner or the group, given as numbers",
		GroupID: namespaceGroup, Args: cobra.MinimumNArgs(2),
	}
	override := overrideFlag(cmd)
	root.AddCommand(writing(cmd, func(in *invocation) error {
		request := meta.Request{Op: meta.OpSetAttr, Flags: override()}
		valid := true
		parse := func(text string, set meta.Set) uint32 {
			id, err := strconv.ParseUint(text, 10, 32)
			if text != "" {
				request.Set, valid = request.Set|set, valid && err == nil
			}
			return uint32(id)
		}
		user, group, _ := strings.Cut(in.args[0], ":")
		request.UID, request.GID = parse(user, meta.SetUID), parse(group, meta.SetGID)
		if !valid || request.Set == 0 {
			return fmt.Errorf("%w: an owner is written 1000, 1000:100 or :100", meta.Invalid)
		}
		return in.changeEach(in.args[1:], request)
	}))
}
