package varianttest

import (
	"fmt"
	"slices"

	"ledgerline/meta"
)

// encounters lists, for each trait that the model names, the calls that must be seen to meet it: an operation, perhaps a flag, and the answer.
type encounters map[string][]string

// anything is a trait of every call.
const anything = "anything"

// oldEncounters must be seen under every version of the rules.
var oldEncounters = encounters{
	"a draft":                               {"Retain OK", "Retain RETAINED", "SetAttr OK", "SetAttr RETAINED", "Link RETAINED", "Rename OK", "Stat OK"},
	"an open draft":                         {"SetAttr RETAINED", "Close OK"},
	"a default":                             {"Retain+Default OK", "Retain+Default NOT_PERMITTED", "SetAttr OK", "SetAttr RETAINED", "Link OK", "Stat OK"},
	"a hold that pins nothing":              {"Pin OK", "Hold OK", "Unhold OK"},
	"a retention that anchors nothing":      {"Pin OK"},
	"a figure below 0":                      {"SetAttr OK", "SetAttr NO_SPACE"},
	"a job, though it is not wide":          {"SetAttr OK"},
	"a period that had ended at the switch": {"Stat OK", "Unlink OK"},
}

var encountersOf = map[meta.Rules]encounters{
	// Here rules 9 would answer otherwise, or leave another state.
	meta.Rules8: {
		"an empty part of mode 0 that is no stand-in": {"SetAttr OK"},
		"a settled deposit":                           {"Hold OK", "Retain OK", "SetAttr+Override OK"},
	},
	meta.Rules9: {
		"a touched file":                     {"Stat+WithHistory OK", "SetAttr OK", "Rename OK", "Link OK", "Unlink OK"},
		"a top-level vault":                  {"Rename+Hidden OK", "Rename+Hidden RETAINED"},
		"a top-level entry that cannot move": {"Rename+Hidden OK", "Rename+Hidden RETAINED"},

		"a stand-in": {"SetAttr OK", "SetAttr+Abandon OK", "Close OK"},
		"an empty part of mode 0 that is no stand-in":  {"SetAttr OK"},
		"a period that only its due keeps":             {"Stat OK", "Unlink RETAINED", "Retain OK", "Retain RETAINED", "Retain+Override OK"},
		"a fixed deposit with some of its period left": {"Retain OK", "Retain+Override OK", "SetAttr+Override OK"},
		"a sealed file that its owner may not read":    {"Stat OK", "Open+Created ACCESS_DENIED"},

		anything: {
			"Create+Abandon OK", "Mknod+Abandon OK", "Symlink+Abandon OK", "Mkdir+Abandon OK", "Create+NoSymlinks LOOP", "Rename+NoSymlinks LOOP",
			"Rename+Whole VERSION_MISMATCH", "Rename+Whole NOT_PERMITTED", "Rename+AndRetain NOT_PERMITTED", "Rename+AndHold NOT_PERMITTED",
			"Rename+AndRetain INVALID", "Rename+AndRetain NEEDS_HEAVY", "Nonce STALE_REQUEST", "SetUsage+Relative OK",
		},
		"a directory":                    {"Rename+Whole INVALID", "Rename+AndHold INVALID", "SetAttr+Override RETAINED"},
		"a plain deposit":                {"SetAttr+Whole OK", "SetAttr+Abandon OK", "Close+Whole OK", "Rename+Whole OK", "Rename+AndRetain OK", "Rename+AndRetain RETAINED"},
		"a closed deposit":               {"SetAttr+Abandon OK", "SetAttr+Resume OK", "Close+Abandon OK"},
		"a fixed deposit":                {"SetAttr+Whole OK", "SetAttr+Resume OK", "SetAttr+Override OK"},
		"a part":                         {"SetAttr+Whole OK", "Close+Whole OK", "Rename+Whole OK", "Rename+AndRetain OK", "Rename+AndHold OK"},
		"a part that is no regular file": {"Rename+Whole OK", "Usage OK"},
		"a part of mode 0 with contents": {"SetAttr OK"},
		"a frozen part":                  {"SetAttr+Override RETAINED", "SetAttr+Whole OK"},
		"a deposit with a writer":        {"Open+IfClosed CONFLICT", "Open+IfClosed OK"},
		"a settled deposit":              {"SetAttr+Override OK", "SetAttr+Override NOT_PERMITTED", "SetAttr+Override RETAINED"},
		"a locked file":                  {"SetAttr+Override OK", "SetAttr+Override NOT_PERMITTED", "SetAttr+Override INVALID", "SetAttr+Override RETAINED"},
		"a set-ID file that is locked":   {"SetAttr+Override OK"},

		"a first end before a later one":      {"Stat OK", "Retain OK", "Hold OK", "SetAttr+Override OK"},
		"a period that only lease time keeps": {"Stat OK", "Retain OK", "Retain RETAINED", "Hold OK", "Unlink RETAINED", "SetAttr+Override OK"},

		"a short reach": {"Hold OK", "Retain OK", "Unhold OK", "Rename+Whole INVALID"},
		"a long reach":  {"Hold OK", "Hold NEEDS_HEAVY", "Retain OK", "Retain NEEDS_HEAVY", "Unhold OK", "Unhold NEEDS_HEAVY"},
		"too wide a reach": {
			"Hold TOO_MANY_LINKS", "Hold+Stepwise OK", "Retain TOO_MANY_LINKS", "Retain+Stepwise OK", "Retain+Stepwise TOO_MANY_LINKS", "Unhold OK", "Pin OK",
		},

		"a record below the floor":                 {"Nonce OK"},
		"more answered records than a write frees": {"Nonce OK", "Release LEASE_LOST"},
	},
}

func encounter(call, trait string, rules meta.Rules) string {
	return fmt.Sprintf("%s of %s, under rules %d", call, trait, rules)
}

func wantedEncounters() (wanted []string) {
	for rules := meta.OldestRules; rules <= meta.NewestRules; rules++ {
		for _, list := range []encounters{oldEncounters, encountersOf[rules]} {
			for trait, calls := range list {
				for _, call := range calls {
					wanted = append(wanted, encounter(call, trait, rules))
				}
			}
		}
	}
	slices.Sort(wanted)
	return wanted
}

func (seen *coverage) noteTraits(call *meta.Call, traits []string, code meta.Code, rules meta.Rules) {
	op := call.Op.String()
	names := []string{op + " " + code.String()}
	for bit, flag := range flagNames {
		if call.Flags>>bit&1 != 0 {
			names = append(names, op+"+"+flag+" "+code.String())
		}
	}
	for _, trait := range append(traits, anything) {
		for _, name := range names {
			if slices.Contains(encountersOf[rules][trait], name) || slices.Contains(oldEncounters[trait], name) {
				seen.counts[encounter(name, trait, rules)]++
			}
		}
	}
}
