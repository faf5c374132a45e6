package varianttest

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// testCases runs the files of spec/cases, whose README explains the notation.
// Each runs twice: with all of its state in the machine, and with a machine
// started afresh from the store before every command.
func testCases(t *testing.T, v Variant) {
	for _, path := range caseFiles(t) {
		for _, rules := range startingRules(t, path, v.newestRules()) {
			for _, mode := range []string{"running", "restarting"} {
				t.Run(fmt.Sprintf("%s/rules=%d/%s", filepath.Base(path), rules, mode), func(t *testing.T) {
					s := &script{rig: newRig(t, v)}
					s.next.Rules = rules
					s.play(path, mode == "restarting")
				})
			}
		}
	}
}

var rulesCommand = regexp.MustCompile(`(?m)^rules (\d+)$`)

// startingRules returns the versions from which a file is played. One that names
// no version is played under each. One that does is played once, if it can be.
func startingRules(t *testing.T, path string, newest meta.Rules) (versions []meta.Rules) {
	text, err := os.ReadFile(path)
	must(t, "reading a case", err)
	named := rulesCommand.FindAllSubmatch(text, -1)
	if len(named) == 0 {
		for rules := meta.OldestRules; rules <= newest; rules++ {
			versions = append(versions, rules)
		}
		return versions
	}
	last, err := strconv.Atoi(string(named[len(named)-1][1]))
	must(t, path, err)
	if meta.Rules(last) > newest {
		return nil
	}
	return []meta.Rules{meta.OldestRules}
}

func (s *script) play(path string, restarting bool) {
	datadriven.RunTest(s.t.(*testing.T), path, func(_ *testing.T, d *datadriven.TestData) string {
		if restarting {
			s.restart()
		}
		return s.command(d)
	})
	s.finish()
}

// caseFiles looks upwards from the folder of the package under test.
func caseFiles(t *testing.T) []string {
	dir, err := os.Getwd()
	must(t, "finding spec/cases", err)
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if paths, _ := filepath.Glob(filepath.Join(dir, "spec", "cases", "*.txt")); len(paths) > 0 {
			return paths
		}
	}
	t.Fatal("spec/cases is not in any folder above the test")
	return nil
}

// script is the state of one file of cases.
type script struct {
	*rig
	handles []uint64 // in the order of replies
	lastID  uint64
}

func (s *script) command(d *datadriven.TestData) string {
	under, limited := d.Arg("+under")
	if limited && under.Vals[0] != fmt.Sprint(s.next.Rules) {
		return d.Expected
	}
	var calls []meta.Call
	switch d.Cmd {
	case "wait":
		s.wait(parsed(s, time.ParseDuration, d.CmdArgs[0].Key))
		return ""
	case "rules":
		s.next.Rules = meta.Rules(parsed(s, strconv.Atoi, d.CmdArgs[0].Key))
		return ""
	case "setup":
		return s.setup(s.parseCalls(d.Input))
	case "round":
		s.next.Purge, s.next.Decisions, calls = d.HasArg("purge"), s.parseDecisions(d), s.parseCalls(d.Input)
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
			fmt.Fprintln(&out, describeChange(change))
		}
	}
	return out.String()
}

// run runs a round. Wall time moves on a second before each that has writes.
func (s *script) run(calls ...meta.Call) *step {
	if slices.ContainsFunc(calls, func(c meta.Call) bool { return !c.Op.IsRead() }) {
		s.next.WallTime += int64(time.Second)
	}
	step := s.round(calls...)
	for _, encoded := range step.replies() {
		if reply := s.decode(encoded); reply.Handle != 0 {
			s.handles = append(s.handles, reply.Handle)
		}
	}
	return step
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
		if strings.HasPrefix(arg.Key, "+") {
			continue
		}
		field := reflect.ValueOf(&call.Request).Elem().FieldByNameFunc(func(name string) bool { return strings.EqualFold(name, arg.Key) })
		if !field.IsValid() || len(arg.Vals) != 1 {
			s.t.Fatalf("bad field %s", arg)
		}
		s.parseField(field, arg.Key, arg.Vals[0])
	}
	if call.Session != 0 && call.Op.NeedsID() && call.ID == 0 {
		s.lastID++
		call.ID = s.lastID
	}
	return call
}

func (s *script) parseField(field reflect.Value, name, text string) {
	if names, ok := symbols[field.Type()]; ok {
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
		if nth, ok := strings.CutPrefix(text, "h"); ok {
			field.SetUint(s.handles[parsed(s, strconv.Atoi, nth)-1])
		} else {
			field.SetUint(parsed(s, func(text string) (uint64, error) { return strconv.ParseUint(text, 0, field.Type().Bits()) }, text))
		}
	}
}

func parsed[T any](s *script, parse func(string) (T, error), text string) T {
	value, err := parse(text)
	must(s.t, text, err)
	return value
}
