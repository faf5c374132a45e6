// Package control carries faults to real processes. A cell's nodes share two
// files in the folder that the variable LEDGERLINE_FAULTS names: they poll one
// for orders, and append to the other when an order first has effect.
//
// Both files only grow, a line of JSON at a time. Neither is ever replaced, so a
// confined executor needs to be granted only them, and not their folder.
package control

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/fault"
)

// Variable is the environment variable that names the folder.
const Variable = "LEDGERLINE_FAULTS"

// StayDown keeps a node from starting, which the warden would otherwise have it
// do as soon as it dies.
const StayDown fault.Kind = "stay_down"

const pollEvery = 10 * time.Millisecond

const ordersName, effectsName = "orders", "effects"

// Order is a setting for the nodes that match all of its other fields. A zero
// field matches any, so an order may end with a process, stay with a node
// through its restarts, or reach every copy of a variant.
type Order struct {
	fault.Setting
	Node    string `json:",omitempty"`
	Variant string `json:",omitempty"`
	PID     int    `json:",omitempty"`
}

// Effect says that an order first had effect on one instance of a node.
type Effect struct {
	Order int
	Node  string
	At    time.Time
}

// Board is a process's hold on the two files.
type Board struct{ orders, effects lines }

// Open opens the files in a folder, and creates them if need be.
func Open(dir string) (*Board, error) {
	open := func(name string) (*os.File, error) {
		return os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	}
	orders, err := open(ordersName)
	if err != nil {
		return nil, err
	}
	effects, err := open(effectsName)
	if err != nil {
		return nil, errors.Join(err, orders.Close())
	}
	return &Board{lines{file: orders}, lines{file: effects}}, nil
}

// Share opens the files in a folder to the executors' separate users, and returns their paths.
func Share(dir string) ([]string, error) {
	b, err := Open(dir)
	if err != nil {
		return nil, err
	}
	orders, effects := b.orders.file, b.effects.file
	return []string{orders.Name(), effects.Name()}, errors.Join(orders.Chmod(0o666), effects.Chmod(0o666), b.Close())
}

// Close releases the files.
func (b *Board) Close() error { return errors.Join(b.orders.file.Close(), b.effects.file.Close()) }

// Post replaces all the orders.
func (b *Board) Post(orders []Order) error { return b.orders.append(orders) }

// Effects returns those recorded since it was last called.
func (b *Board) Effects() ([]Effect, error) { return readNew[Effect](&b.effects) }

// Obey returns an injector that follows the orders for a node, as long as this
// process lives. Those already posted are in force when it returns.
func (b *Board) Obey(self *node.Peer) *fault.Injector {
	in := &fault.Injector{Sleep: time.Sleep}
	// A fault that cannot be delivered or recorded would let a test pass for
	// nothing, so it ends the process.
	in.Struck = func(s fault.Setting) {
		if err := b.effects.append(Effect{Order: s.ID, Node: self.ID, At: time.Now()}); err != nil {
			panic(err)
		}
	}
	var settings []fault.Setting
	poll := func() {
		posts, err := readNew[[]Order](&b.orders)
		if err != nil {
			panic(err)
		}
		if len(posts) > 0 {
			settings = settingsFor(self, posts[len(posts)-1])
			in.Set(settings...)
		}
	}
	for poll(); slices.ContainsFunc(settings, func(s fault.Setting) bool { return s.Kind == StayDown }); poll() {
		time.Sleep(pollEvery)
	}
	go func() {
		for range time.Tick(pollEvery) {
			poll()
		}
	}()
	return in
}

func settingsFor(self *node.Peer, orders []Order) (settings []fault.Setting) {
	for _, o := range orders {
		if matches(o.Node, self.ID) && matches(o.Variant, self.Variant) && matches(o.PID, os.Getpid()) {
			settings = append(settings, o.Setting)
		}
	}
	return settings
}

func matches[T comparable](wanted, actual T) bool {
	var unset T
	return wanted == unset || wanted == actual
}

// lines is a file of JSON lines, of which the first read bytes have been seen.
type lines struct {
	file *os.File
	read int64
}

func (l *lines) append(v any) error { return json.NewEncoder(l.file).Encode(v) }

func readNew[T any](l *lines) (values []T, err error) {
	data, err := io.ReadAll(io.NewSectionReader(l.file, l.read, math.MaxInt64-l.read))
	if err != nil {
		return nil, err
	}
	data = data[:bytes.LastIndexByte(data, '\n')+1]
	l.read += int64(len(data))
	for line := range bytes.Lines(data) {
		var v T
		if err := json.Unmarshal(line, &v); err != nil {
			return nil, err
		}
		values = append(values, v)
	}
	return values, nil
}
