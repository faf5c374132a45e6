package varianttest

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// testCases runs the files of spec/cases, whose README explains the notation. Each runs three
// times: with all of its state in the machine; with a machine started afresh from the store before
// every command; and with every plan made before any round is applied, and every read made after all.
// A file that names no rules runs under the newest, and a fourth time under the oldest.
func testCases(t *testing.T, v Variant) {
	for _, path := range caseFiles(t) {
		modes := []string{"running", "restarting", "stale"}
		if !namesItsRules(t, path) {
			modes = append(modes, "oldest")
		}
		for _, mode := range modes {
			t.Run(filepath.Base(path)+"/"+mode, func(t *testing.T) {
				s := &script{rig: newRig(t, v), known: map[string]uint64{}, counts: map[string]int{}}
				s.suitsAllRules = slices.Contains(modes, "oldest")
				if mode == "oldest" {
					s.next.Rules = meta.OldestRules
				}
				if mode == "stale" {
					s.hosts[0].ahead = math.MaxInt
					s.hosts[0].behind = variant.MaxViews - 1
				}
				datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
					if mode == "restarting" {
						s.restart()
					}
					return s.command(d)
				})
				s.finish()
			})
		}
	}
}

func namesItsRules(t *testing.T, path string) bool {
	text, err := os.ReadFile(path)
	must(t, path, err)
	return strings.Contains("\n"+string(text), "\nrules ")
}

// caseFiles looks upwards from the folder of the package under test.
func caseFiles(t *testing.T) []string {
	dir, err := os.Getwd()
	must(t, "finding spec/cases", err)
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		paths, _ := filepath.Glob(filepath.Join(dir, "spec", "cases", "*.txt"))
		if len(paths) > 0 {
			return paths
		}
	}
	t.Fatal("spec/cases is not in any folder above the test")
	return nil
}

// script is the state of one file of cases.
type script struct {
	*rig
	// known has the numbers that the replies have given, by the names that the README explains.
	known  map[string]uint64
	counts map[string]int
	lastID uint64
	// suitsAllRules leaves the arrivals and the gauges from swept on out of the transcript, for brevity. The rig compares them all the same.
	suitsAllRules bool
}

func (s *script) command(d *datadriven.TestData) string {
	var calls []meta.Call
	switch d.Cmd {
	case "wait":
		s.wait(parsed(s, time.ParseDuration, d.CmdArgs[0].Key))
		return ""
	case "outage":
		s.next.WallTime += parsed(s, time.ParseDuration, d.CmdArgs[0].Key).Nanoseconds()
		return ""
	case "stall":
		s.next.LeaseTime += uint64(parsed(s, time.ParseDuration, d.CmdArgs[0].Key).Milliseconds())
		return ""
	case "rules":
		rules := meta.Rules(parsed(s, strconv.Atoi, d.CmdArgs[0].Key))
		if rules < meta.OldestRules || rules > meta.NewestRules || rules < s.next.Rules && s.next.Number > 1 {
			s.t.Fatalf("rules %d cannot follow rules %d", rules, s.next.Rules)
		}
		s.next.Rules = rules
		return ""
	case "leap":
		s.leap(uint64(parsed(s, strconv.Atoi, d.CmdArgs[0].Key)))
		return ""
	case "deep":
		d := s.chain(meta.Root, meta.MaxSteps-1)
		s.known["d1"], s.known["d2"] = d[len(d)-2], d[len(d)-1]
		return fmt.Sprintf("d1=%d d2=%d", s.known["d1"], s.known["d2"])
	case "unanchor":
		s.unanchor()
		return ""
	case "load":
		s.reload(record.Merge(s.model.Export(), parseRecords(s.t, d.Input)))
		return ""
	case "setup":
		return s.setup(s.parseCalls(d.Input))
	case "round":
		s.next.Purge = d.HasArg("purge")
		s.next.Decisions = s.parseDecisions(d)
		calls = s.parseCalls(d.Input)
	default:
		calls = append(calls, s.parseCall(d.Cmd, d.CmdArgs))
	}
	var out strings.Builder
	step := s.run(calls...)
	for _, i := range step.results.Void {
		fmt.Fprintf(&out, "void %d@%d\n", step.round.Decisions[i].ID, step.round.Decisions[i].Deadline)
	}
	for _, reply := range step.replies() {
		fmt.Fprintln(&out, strings.ReplaceAll(describeReply(reply), "\n", "\n  "))
		if d.HasArg("+bytes") {
			fmt.Fprintf(&out, "bytes % x\n", reply)
		}
	}
	if d.HasArg("+changes") {
		for change := range step.results.Changes.All() {
			if !s.suitsAllRules || !isOfRules8(change.Key) {
				fmt.Fprintln(&out, describeChange(change))
			}
		}
	}
	return out.String()
}

func isOfRules8(key []byte) bool {
	return key[0] == 'v' || key[0] == 'b' && numberOf(key) >= meta.GaugeSwept
}

// run runs a round. Wall time moves on a second before each that has writes.
func (s *script) run(calls ...meta.Call) *step {
	if slices.ContainsFunc(calls, func(c meta.Call) bool { return !c.Op.IsRead() }) {
		s.next.WallTime += int64(time.Second)
	}
	step := s.round(calls...)
	replies := step.replies()
	for i, call := range step.calls() {
		s.learn(&call, s.decode(replies[i]))
	}
	return step
}

func (s *script) learn(call *meta.Call, reply meta.Reply) {
	count := func(letter string, number uint64) {
		s.counts[letter]++
		s.known[fmt.Sprint(letter, s.counts[letter])] = number
	}
	if reply.Handle != 0 {
		count("h", reply.Handle)
	}
	if reply.Cache != nil {
		count("k", reply.Cache.ID)
	}
	if reply.Cursor != 0 {
		s.known["last"] = reply.Cursor
	}
	switch {
	case reply.Code != meta.OK:
	case call.Op == meta.OpOpenSession:
		count("s", reply.Session)
	case call.Op == meta.OpWatch:
		count("c", reply.Cursor)
	case call.Op >= meta.OpCreate && call.Op <= meta.OpSymlink:
		s.known["@"+call.Path] = reply.Attr.Inode
	}
}

// setup runs writes that must succeed, and prints what each made.
func (s *script) setup(calls []meta.Call) string {
	var made []string
	for i, encoded := range s.run(calls...).replies() {
		reply := s.decode(encoded)
		switch op := calls[i].Op; {
		case reply.Code != meta.OK:
			s.t.Fatalf("setup: %s: %v", describeCall(&calls[i]), reply.Code)
		case op >= meta.OpCreate && op <= meta.OpSymlink:
			made = append(made, fmt.Sprintf("%s=%d", calls[i].Path, reply.Attr.Inode))
		case reply.Session != 0:
			made = append(made, fmt.Sprint("session=", reply.Session))
		case reply.Lease.ID != 0:
			made = append(made, fmt.Sprint("lease=", reply.Lease.ID))
		case reply.Cache != nil:
			made = append(made, fmt.Sprint("cache=", reply.Cache.ID))
		case op == meta.OpWatch:
			made = append(made, "cursor="+describeCursor(reply.Cursor))
		}
	}
	return strings.Join(made, " ")
}

func (s *script) parseDecisions(d *datadriven.TestData) (decisions []variant.Timer) {
	arg, _ := d.Arg("decide")
	for _, text := range arg.Vals {
		var timer variant.Timer
		_, err := fmt.Sscanf(text, "%d@%d", &timer.ID, &timer.Deadline)
		must(s.t, text, err)
		decisions = append(decisions, timer)
	}
	return decisions
}

func (s *script) parseCalls(lines string) (calls []meta.Call) {
	for line := range strings.Lines(lines) {
		caller, args, err := datadriven.ParseLine(strings.TrimSpace(line))
		must(s.t, line, err)
		calls = append(calls, s.parseCall(caller, args))
	}
	return calls
}

func (s *script) parseCall(caller string, args []datadriven.CmdArg) (call meta.Call) {
	who := slices.IndexFunc(callers, func(c meta.Caller) bool { return c.Name == caller })
	if who < 0 {
		s.t.Fatalf("unknown command or caller %q", caller)
	}
	call.Caller = callers[who]
	for call.Op <= meta.LastOp && call.Op.String() != args[0].Key {
		call.Op++
	}
	for _, arg := range args[1:] {
		if arg.Key == "+groups" {
			call.Caller.GID, call.Caller.Groups = s.parseGroups(arg.Vals)
		}
		if arg.Key == "+leases" {
			call.Value = s.parseLeases(arg.Vals)
		}
		if strings.HasPrefix(arg.Key, "+") {
			continue
		}
		field := reflect.ValueOf(&call.Request).Elem().FieldByNameFunc(func(name string) bool { return strings.EqualFold(name, arg.Key) })
		if !field.IsValid() || len(arg.Vals) != 1 {
			s.t.Fatalf("bad field %s", arg)
		}
		s.parseField(field, arg.Key, arg.Vals[0])
	}
	if call.Flags&meta.Direct != 0 {
		call.MakeDirect()
	}
	if call.Session != 0 && call.Op.NeedsID() && call.ID == 0 {
		s.lastID++
		call.ID = s.lastID
	}
	return call
}

func (s *script) parseLeases(words []string) (list string) {
	for _, word := range words {
		var number uint64
		s.parseField(reflect.ValueOf(&number).Elem(), "+leases", word)
		list += meta.NumberList(number)
	}
	return list
}

func (s *script) parseGroups(words []string) (gid uint32, further []uint32) {
	for _, word := range words {
		further = append(further, uint32(parsed(s, strconv.Atoi, word)))
	}
	return further[0], further[1:]
}

func (s *script) parseField(field reflect.Value, name, text string) {
	names, isSymbol := symbols[field.Type()]
	if isSymbol {
		for word := range strings.SplitSeq(text, "+") {
			switch i := slices.Index(names, word); {
			case i < 0:
				s.t.Fatalf("%s: unknown value %q", name, word)
			case isBitSet(field):
				field.SetUint(field.Uint() | 1<<i)
			default:
				field.SetUint(uint64(i + 1))
			}
		}
		return
	}
	switch value := field.Addr().Interface().(type) {
	case *string:
		*value = strings.ReplaceAll(text, "LONG", strings.Repeat("n", meta.MaxName))
	case *int64:
		*value = parsed(s, time.ParseDuration, text).Nanoseconds()
	case *meta.Digest:
		copy(value[:], parsed(s, hex.DecodeString, text))
	default:
		number, isKnown := s.known[text]
		if !isKnown {
			number = s.parseNumber(text, field.Type().Bits())
		}
		field.SetUint(number)
	}
}

// parseNumber also takes a cursor as describeCursor prints it.
func (s *script) parseNumber(text string, bits int) uint64 {
	slot, rest, hasSlot := strings.Cut(text, ":")
	if hasSlot {
		return s.parseNumber(slot, bits)*meta.SlotCursors + s.parseNumber(rest, bits)
	}
	return parsed(s, func(text string) (uint64, error) { return strconv.ParseUint(text, 0, bits) }, text)
}

// parseRecords reads a key and a value a line, in hexadecimal. What follows a # only says what they are.
func parseRecords(t testing.TB, lines string) (records record.Batch) {
	for line := range strings.Lines(lines) {
		line, _, _ = strings.Cut(line, "#")
		keyText, valueText, _ := strings.Cut(strings.TrimSpace(line), " ")
		key, keyErr := hex.DecodeString(keyText)
		value, valueErr := hex.DecodeString(valueText)
		must(t, line, errors.Join(keyErr, valueErr))
		records.Put(key, value)
	}
	return records
}

func parsed[T any](s *script, parse func(string) (T, error), text string) T {
	value, err := parse(text)
	must(s.t, text, err)
	return value
}
