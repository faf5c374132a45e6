package control

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// TestTranscripts plays the scenarios in testdata. "cell" starts a cell of the
// executors named and runs it for a second; "do" goes on with it. The lines
// below either are commands (see do), and the transcript is what the monitors
// commit. Run with -rewrite to record a new one, and then read it.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var c *cell
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "cell" {
				var ids []string
				for _, arg := range d.CmdArgs {
					ids = append(ids, arg.Key)
				}
				c = newCell(ids)
				c.run(node.Second)
			}
			var out strings.Builder
			c.onCommit = func(control *wire.Control, before []*wire.Seat) {
				for _, line := range c.describe(control, before) {
					fmt.Fprintf(&out, "%5.2fs %s\n", c.now.Duration().Seconds(), line)
				}
			}
			for line := range strings.Lines(d.Input) {
				if err := c.do(line); err != nil {
					fmt.Fprintf(&out, "refused %q: %v\n", strings.TrimSpace(line), err)
				}
			}
			return out.String() + c.status()
		})
	})
}

// do carries out a command: a verb for the whole cell, or executors, a colon
// and what each of them does. The error is the judge's answer to an operator.
func (c *cell) do(command string) (err error) {
	if who, what, found := strings.Cut(command, ":"); found {
		for _, p := range c.named(strings.Fields(who)) {
			if refusal := c.act(p, strings.Fields(what)); refusal != nil {
				err = refusal
			}
		}
		return err
	}
	switch words := strings.Fields(command); words[0] {
	case "run":
		c.run(ticks(words[1]))
	case "skip": // time in which no executor does anything
		for range ticks(words[1]) {
			c.tick()
		}
		c.round()
	case "propose":
		c.propose()
	case "round":
		c.round()
	case "elect":
		c.elect()
	case "ask":
		c.askNext = true
	case "ask-always":
		c.asking = true
	case "write": // so many MiB a round
		c.writes = []*wire.Bundle{{Calls: make([]byte, number(words[1])<<20)}}
	case "load": // of so much cost a round
		c.writes = []*wire.Bundle{{Cost: uint32(number(words[1]))}}
	case "overload", "starve":
		c.strain = judge.Strain{Waits: true, Starved: words[0] == "starve"}
	case "renew":
		c.renewed = append(c.renewed, number(words[1]))
	case "clear-quarantine":
		return c.control.Command(&wire.Command{Kind: wire.Command_CLEAR_QUARANTINE})
	default:
		panic("unknown command: " + command)
	}
	return nil
}

// named finds puppets: "a1" by name, "a" every copy of a variant, "A" those
// that hold a seat or challenge for one, and "*" all.
func (c *cell) named(names []string) []*puppet {
	return slices.DeleteFunc(slices.Clone(c.puppets), func(p *puppet) bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			return name == "*" || name == p.id || name == p.variant || name == strings.ToUpper(p.variant) && c.state.SeatOf(p.id) >= 0
		})
	})
}

func (c *cell) act(p *puppet, words []string) error {
	switch words[0] {
	case "become":
		p.habit = words[1]
	case "work": // once, with this habit
		c.work(p, words[1])
	case "turn": // to this habit, whenever it holds a seat
		p.turns = words[1]
	case "outdated":
		p.outdated = true
		c.announce(p)
	case "flap":
		p.flaps = true
	case "feign": // a resync, for so long
		p.feigns = true
		c.run(ticks(words[1]))
		p.feigns = false
	case "crash":
		p.down = true
		c.announce(p)
	case "restart":
		c.restart(p)
	case "damaged": // says its warden
		p.damaged = true
		c.announce(p)
	case "boast": // of a checkpoint that it does not hold
		p.claims = c.state.Certified
		c.announce(p)
	case "last-heard-at": // a checkpoint, by a monitor that was away when it went on
		c.census.Of(p.id).Status.Applied = number(words[1])
	case "claim": // to hold an older checkpoint
		p.claims = number(words[1])
		c.announce(p)
	case "report": // a timer, whose number is its deadline
		c.report(p, []uint64{number(words[1]), number(words[1])})
	case "flood":
		var pairs []uint64
		for i := range number(words[1]) {
			pairs = append(pairs, 1<<32+i, c.leaseTime())
		}
		c.report(p, pairs)
	case "vote-ahead":
		c.judge.Vote(p.peer(), p.says(wire.Statement_VOTE, c.state.Round+1, digest(0, true)))
	case "flushing", "durable":
		p.flushing = words[0] == "flushing"
		c.announce(p)
	case "forked":
		p.forked = true
		c.announce(p)
	case "stranded":
		p.stranded = true
		c.announce(p)
	case "on":
		p.machine = words[1]
		c.announce(p)
	case "waiting": // says its warden
		p.waiting = "no room"
		c.announce(p)
	case "set-aside": // says its warden
		p.setAside = "a folder"
		c.announce(p)
	case "dissent":
		c.dispute(append([]*puppet{p}, c.named(words[1:3])...), strings.Join(words[3:], " "))
	case "accuse": // an executor of sending other bytes than it signed, in the incarnation given
		s := c.named(words[1:2])[0].says(wire.Statement_RANGE, c.state.Certified, digest(0, false))
		s.Incarnation = number(words[2])
		s.Signature = testKey(s.Executor).sign(s.Signed())
		c.judge.Complaint(p.id, &wire.Complaint{Belied: s})
	case "distrust": // an order to rebuild it, as one of the variant that lies
		return c.control.Command(&wire.Command{Kind: wire.Command_REBUILD, Executor: p.id, Distrust: true})
	case "complain":
		c.complain(p, words[1], words[2:])
	default:
		kind, known := wire.Command_Kind_value[strings.ToUpper(words[0])]
		if !known {
			panic("unknown action: " + words[0])
		}
		return c.control.Command(&wire.Command{Kind: wire.Command_Kind(kind), Executor: p.id})
	}
	return nil
}

// dispute has a gateway show that the first puppet's reply differs from the
// other two's, with a flaw in that proof if one is named.
func (c *cell) dispute(puppets []*puppet, flaw string) {
	dispute := &wire.Dispute{Round: c.state.Round, Bundle: 1}
	if c.readAt == c.state.Round {
		dispute.CallsDigest = digest(1, false)
	}
	for i, p := range puppets {
		reply := &wire.Reply{Bundle: 1, Round: c.state.Round, Replies: digest(0, i == 0), CallsDigest: dispute.CallsDigest}
		gateway := "g1"
		signer := p
		switch flaw {
		case fmt.Sprint("forging ", p.id):
			signer = puppets[(i+1)%len(puppets)]
		case fmt.Sprint("with another bundle of ", p.id):
			reply.Bundle++
		case fmt.Sprint("with another round of ", p.id):
			reply.Round--
		case fmt.Sprint("with another gateway of ", p.id):
			gateway = "g2"
		case "all agreeing":
			reply.Replies = nil
		case "none agreeing":
			reply.Replies = digest(uint64(i), false)
		}
		s := p.says(wire.Statement_REPLY, c.state.Round, wire.ReplyDigests(gateway, []*wire.Reply{reply}))
		s.Signature = testKey(signer.id).sign(s.Signed())
		dispute.Ballots = append(dispute.Ballots, s)
	}
	c.judge.Dispute("g1", dispute)
}

// complain shows statements on a range or a checkpoint, each given as
// executor=true, =false, =forged (false, and signed by the complainer) or
// =other (true, but of another range).
func (c *cell) complain(by *puppet, kind string, statements []string) {
	complaint := new(wire.Complaint)
	for _, statement := range statements {
		id, truth, _ := strings.Cut(statement, "=")
		signer := c.named([]string{id})[0]
		s := signer.says(wire.Statement_Kind(wire.Statement_Kind_value[strings.ToUpper(kind)]),
			c.state.Certified, checkpointDigests(c.state.Certified, truth != "true"))
		switch truth {
		case "forged":
			signer = by
		case "other":
			s.Subject = []byte("another range")
		}
		s.Signature = testKey(signer.id).sign(s.Signed())
		complaint.Statements = append(complaint.Statements, s)
	}
	c.control.Certifier.Complaint(by.id, complaint)
}

// testKey signs by prefixing its name.
type testKey string

func (k testKey) sign(message []byte) []byte { return append([]byte(k), message...) }

func (k testKey) Verify(message, signature []byte) bool {
	return slices.Equal(signature, k.sign(message))
}

func ticks(word string) node.Ticks {
	d, err := time.ParseDuration(word)
	if err != nil {
		panic(err)
	}
	return node.Ticks(d / node.Tick)
}

func number(word string) uint64 {
	n, err := strconv.ParseUint(word, 10, 64)
	if err != nil {
		panic(err)
	}
	return n
}
