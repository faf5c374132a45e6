package gateway

import (
	"context"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/node"
	"ledgerline/meta"
)

// CheckSilences does what the lanes do every probeTime.
func CheckSilences(actor node.Actor) {
	for _, l := range actor.(*gateway).lanes.all {
		l.checkSilences()
	}
}

// Silences returns how many such checks each bare connection has been silent for.
func Silences(actor node.Actor) (counts []int64) {
	for _, l := range actor.(*gateway).lanes.all {
		for _, b := range l.everyone() {
			counts = append(counts, b.silences.Load())
		}
	}
	return counts
}

// KeepUnread stops the kernel from ending the bare connections whose clients read nothing for probeTime. It counts them.
func KeepUnread(actor node.Actor) (count int) {
	for _, l := range actor.(*gateway).lanes.all {
		for _, b := range l.everyone() {
			err := b.socket.control(func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 0) })
			if err == nil {
				count++
			}
		}
	}
	return count
}

// Indebt overdraws the ration of every user who is connected, for longer than any test.
func Indebt(actor node.Actor) {
	g := actor.(*gateway).openConns
	g.mu.Lock()
	defer g.mu.Unlock()
	for who := range g.present {
		who.spend(3600 * userUnitsPerSecond)
	}
}

// SlowHandshakes cuts the ration to ten a second.
func SlowHandshakes(actor node.Actor) { actor.(*gateway).handshakeLimiter.turns.SetLimit(10) }

// Sweep does what a gateway does every sweepEvery.
func Sweep(ctx context.Context, actor node.Actor) error { return actor.(*gateway).sweep(ctx) }

// DoOwn sends a request as the gateway itself.
func DoOwn(ctx context.Context, actor node.Actor, r meta.Request) (*meta.Reply, error) {
	return actor.(*gateway).doOwn(ctx, r)
}

// Fillers each fill one limit of every name that is connected, as its other programs might.
var Fillers = map[string]func(node.Actor){
	"connections": filling(func(a *account) { a.connections.Add(a.quota.connections) }),
	"streams":     filling(func(a *account) { a.streams.Add(a.quota.streams) }),
	"calls":       filling(func(a *account) { a.Calls.Add(a.quota.Calls) }),
	"call bytes":  filling(func(a *account) { a.CallBytes.Add(a.quota.CallBytes) }),
	"reply bytes": filling(func(a *account) { a.replyBytes.Add(2 * a.quota.replyBytes) }),
	"effort":      filling(func(a *account) { a.effort.spend(3600 * userUnitsPerSecond) }),
}

func filling(fill func(*account)) func(node.Actor) {
	return func(actor node.Actor) {
		g := actor.(*gateway).openConns
		g.mu.Lock()
		defer g.mu.Unlock()
		filled := map[*account]bool{}
		for who := range g.present {
			if !who.admin && !filled[who.account] {
				filled[who.account] = true
				fill(who.account)
			}
		}
	}
}
