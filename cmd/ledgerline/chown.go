package main

import (
	"fmt"
	"os/user"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use: "chown [OWNER][:GROUP] PATH...", Short: "Set the owner or the group",
		Long:    "Set the owner or the group. A cell keeps only numbers, so a name is looked up in this machine's /etc/passwd or /etc/group.",
		GroupID: namespaceGroup, Args: cobra.MinimumNArgs(2),
	}
	change := setAttrFlags(cmd)
	root.AddCommand(writing(cmd, func(in *invocation) (err error) {
		var request meta.Request
		owner, group, _ := strings.Cut(in.args[0], ":")
		if owner != "" {
			request.Set |= meta.SetUID
			request.UID, err = parseID(owner, uidOfName)
		}
		if err == nil && group != "" {
			request.Set |= meta.SetGID
			request.GID, err = parseID(group, gidOfName)
		}
		if err != nil {
			return fmt.Errorf("%w: %s", meta.Invalid, printable(err.Error()))
		}
		if request.Set == 0 {
			return fmt.Errorf("%w: an owner is written ada, ada:staff, 1000:100 or :100", meta.Invalid)
		}
		return change(in, in.args[1:], request)
	}))
}

// parseID takes a number as it is, even if it is also a name.
func parseID(text string, lookUp func(name string) (string, error)) (uint32, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err == nil {
		return uint32(id), nil
	}
	text, err = lookUp(text)
	if err != nil {
		return 0, err
	}
	id, err = strconv.ParseUint(text, 10, 32)
	return uint32(id), err
}

func uidOfName(name string) (string, error) {
	found, err := user.Lookup(name)
	if err != nil {
		return "", err
	}
	return found.Uid, nil
}

func gidOfName(name string) (string, error) {
	found, err := user.LookupGroup(name)
	if err != nil {
		return "", err
	}
	return found.Gid, nil
}
