package client

import (
	"cmp"
	"time"

	"ledgerline/api"
	"ledgerline/meta"
)

// While busyCalls await their replies, frames are frameGap apart: a frame costs
// both ends more than the requests in it. A lone request never waits.
const (
	busyCalls = 48
	frameGap  = 500 * time.Microsecond
)

// Gather keeps the client's new requests back until Flush, or for 10 ms at most. It reports whether
// they were not being gathered already. A program that makes requests in bursts saves time and packets so.
func (c *Client) Gather() bool { return !c.gathering.Load() && !c.gathering.Swap(true) }

// Flush ends the gathering, and sends what has gathered. It never waits for the network.
func (c *Client) Flush() {
	c.gathering.Store(false)
	for _, cell := range c.cells() {
		cell.flush()
	}
}

// flush writes one frame from the caller's goroutine, since waking another costs more than the write.
func (c *cell) flush() {
	c.mu.Lock()
	l := c.link
	idle := l != nil && !l.sending && c.unsent.len() > 0
	if idle {
		l.sending = true
	}
	c.mu.Unlock()
	if !idle || !c.fill(l, false) {
		return
	}
	l.writeFrame()
	taken := l.socket.offer()
	c.mu.Lock()
	defer c.mu.Unlock()
	l.sending = !taken || c.hasFrame(l, true)
	if l.sending {
		go c.transmit(l)
	}
}

// send queues an attempt. What gathers while the link is busy goes in one frame.
func (c *cell) send(k *call) {
	c.unsent.push(k)
	c.dispatch()
}

// dispatch has the unsent calls sent, now or when their frame is due. It is for use under the cell's lock.
func (c *cell) dispatch() {
	for _, l := range [...]*link{c.link, c.bypass.link} {
		if l != nil && !l.sending && c.hasFrame(l, true) {
			c.wakeSender(l)
		}
	}
}

// nextFor returns the unsent call that a link is to take next, or nil.
func (c *cell) nextFor(l *link) *call {
	switch {
	case l == c.bypass.link:
		return c.unsent.urgent.first(c.calls)
	case l != c.link:
		return nil
	case c.bypass.link == nil && c.unsent.urgent.first(c.calls) != nil:
		return c.unsent.urgent.first(c.calls)
	}
	k := c.unsent.others.first(c.calls)
	if l.holdsBack(k) {
		return nil
	}
	return k
}

// wakeSender is for use under the cell's lock.
func (c *cell) wakeSender(l *link) {
	if !l.sending {
		l.sending = true
		go c.transmit(l)
	}
}

// hasFrame reports whether a link has something to send now. If its calls must wait for the gap,
// it sets a timer. That can be a millisecond late, so each new call looks again.
func (c *cell) hasFrame(l *link, spaced bool) bool {
	switch {
	case l.ctx.Err() != nil:
		return false
	case l.wantPing || l.trial.unsent:
		return true
	case c.nextFor(l) == nil || spaced && c.client.gathering.Load():
		return false
	case !spaced || l.inFlight < busyCalls || c.unsent.len() >= busyCalls:
		return true
	}
	wait := l.framedAt + frameGap - now()
	if wait > 0 && !c.spacing {
		c.spacing = true
		time.AfterFunc(wait, c.endSpacing)
	}
	return wait <= 0
}

func (c *cell) endSpacing() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spacing = false
	c.dispatch()
}

func (c *cell) transmit(l *link) {
	for {
		if l.socket.flush() != nil {
			l.cancel()
		}
		if !c.fill(l, true) {
			return
		}
		l.writeFrame()
	}
}

// writeFrame leaves the frame with the socket.
func (l *link) writeFrame() {
	if _, err := l.conn.Write(api.SealBare(l.frame, api.KindItems)); err != nil {
		l.cancel()
	}
}

// fill moves unsent calls into the link's frame, and reports whether it should be sent.
// If not, the sender must end.
func (c *cell) fill(l *link, spaced bool) bool {
	c.client.pairing.Lock()
	defer c.client.pairing.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	l.frame = append(l.frame[:0], make([]byte, api.BareHeaderBytes)...)
	l.sending = c.hasFrame(l, spaced)
	switch {
	case !l.sending:
		return false
	case l.wantPing:
		l.wantPing = false
		return true
	case l.trial.unsent:
		l.trial.unsent = false
		l.frame = api.AppendItem(l.frame, trialTag, trialRequest)
		return true
	}
	at := now()
	l.framedAt = at
	for taken := 0; taken < api.MaxFrameItems && len(l.frame) < api.MaxFrameBytes-meta.MaxRequestBytes; taken++ {
		k := c.nextFor(l)
		if k == nil {
			break
		}
		c.unsent.pop(k)
		switch {
		case c.isMisrouted(k):
			c.resting = append(c.resting, k.tag) // only a sweep can end it
		default:
			l.frame = api.AppendItem(l.frame, k.tag, k.request)
			k.link, k.sentAt = l, at
			k.attempts++
			l.inFlight++
			l.group = cmp.Or(k.group, l.group)
			l.asked = true
		}
	}
	return true
}
