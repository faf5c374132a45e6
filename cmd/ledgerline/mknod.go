package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

var specialTypes = map[string]meta.Type{"p": meta.TypeFIFO, "s": meta.TypeSocket, "c": meta.TypeCharDevice, "b": meta.TypeBlockDevice}

func init() {
	cmd := &cobra.Command{
		Use: "mknod PATH TYPE [MAJOR MINOR]", Short: "Make a FIFO (p), a socket (s), or a character (c) or block (b) device",
		GroupID: namespaceGroup, Args: cobra.RangeArgs(2, 4),
	}
	mode := modeFlag(cmd, 0o644)
	root.AddCommand(writing(cmd, func(in *invocation) error {
		path, kind := in.args[0], specialTypes[in.args[1]]
		device, ok := parseDevice(kind, in.args[2:])
		if kind == 0 || !ok {
			return fmt.Errorf("%w: the type is p or s, or else c or b with a major and a minor number", meta.Invalid)
		}
		return about(path, in.changed(path)(in.session.Mknod(in.ctx, path, kind, uint32(*mode), device)))
	}))
}

func parseDevice(kind meta.Type, numbers []string) (device uint64, ok bool) {
	if isDevice := kind >= meta.TypeCharDevice; !isDevice || len(numbers) != 2 {
		return 0, !isDevice && len(numbers) == 0
	}
	major, badMajor := strconv.ParseUint(numbers[0], 0, 32)
	minor, badMinor := strconv.ParseUint(numbers[1], 0, 32)
	return unix.Mkdev(uint32(major), uint32(minor)), badMajor == nil && badMinor == nil
}
