package main

import (
	"errors"
	"flag"
	"io"
	"strings"
	"testing"
)

func TestTheWardenTakesItsFlagsInBothSpellings(t *testing.T) {
	var o wardenOptions
	err := o.parse([]string{"--machine", "m", "--data=d", "--equal-shares", "--programs", "p"}, io.Discard)
	if want := (wardenOptions{machine: "m", data: "d", programs: "p", equalShares: true}); err != nil || o != want {
		t.Errorf("got %+v, %v", o, err)
	}
}

func TestTheWardenNamesWhatIsWrongWithItsArguments(t *testing.T) {
	for args, want := range map[string]string{
		"--machine m":                      "--data",
		"--machine m --data d --programs=": "--programs is empty",
		"--machine m --data d stray":       `"stray"`,
		"--machine m --data d --dta x":     "-dta",
	} {
		err := new(wardenOptions).parse(strings.Fields(args), io.Discard)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v; want %s", args, err, want)
		}
	}
}

func TestTheWardensHelpListsItsFlags(t *testing.T) {
	var help strings.Builder
	err := new(wardenOptions).parse([]string{"--help"}, &help)
	if !errors.Is(err, flag.ErrHelp) || !strings.Contains(help.String(), "--equal-shares") {
		t.Errorf("got %v: %s", err, &help)
	}
}

func TestAFolderThatIsNoMachinesIsExplained(t *testing.T) {
	o := &wardenOptions{machine: t.TempDir(), data: t.TempDir()}
	err := o.run(t.Context())
	if err == nil || !strings.Contains(err.Error(), "machines/NAME") {
		t.Errorf("got %v", err)
	}
}
