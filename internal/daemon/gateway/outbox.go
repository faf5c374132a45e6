package gateway

import (
	"slices"
	"sync"

	"ledgerline/api"
	"ledgerline/meta"
)

const (
	// pauseBytes of unread replies stop a pipeline from taking more requests.
	pauseBytes = 16 << 20
	// smallReplyBytes is the most that a reply may hold and never be dropped.
	smallReplyBytes = 256
)

// outbox holds a pipeline's replies, packed as frames, until the client reads
// them. Putting never blocks. A client that does not read is not read from; if
// the requests that it has sent already would overdraw its account, their
// large replies give way to a code that says so.
type outbox struct {
	account *account
	// wake tells the sender to drain. It never blocks.
	wake func()

	mu     sync.Mutex
	room   sync.Cond
	frames []*[]byte
	bytes  int // in frames, and in those being sent
	// owed counts the requests and pings that have not been answered.
	owed int
	// finished says that no more will come, and failure why not.
	finished bool
	failure  error
	closed   bool
}

var spareFrames = sync.Pool{New: func() any { return new([]byte) }}

func recycle(frame *[]byte) {
	*frame = (*frame)[:0]
	spareFrames.Put(frame)
}

func (o *outbox) init(a *account, wake func()) {
	o.account, o.wake, o.room.L = a, wake, &o.mu
}

func (o *outbox) expect(answers int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.owed += answers
}

// put copies a reply, or the code instead if the caller has too many unread.
func (o *outbox) put(tag uint64, reply []byte, instead meta.Code) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.owed--; o.closed {
		return
	}
	if len(reply) > smallReplyBytes && o.account.overdrawn() {
		reply = instead.Reply()
	}
	items := o.lastFrame()
	before := len(*items)
	*items = api.AppendItem(*items, tag, reply)
	o.count(len(*items) - before)
}

// putNothing makes sure that a frame goes out.
func (o *outbox) putNothing() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.owed--; !o.closed {
		o.lastFrame()
	}
}

func (o *outbox) lastFrame() *[]byte {
	if len(o.frames) == 0 || len(*o.frames[len(o.frames)-1]) >= api.MaxFrameBytes {
		o.frames = append(o.frames, spareFrames.Get().(*[]byte))
	}
	return o.frames[len(o.frames)-1]
}

func (o *outbox) count(bytes int) {
	o.bytes += bytes
	o.account.replyBytes.Add(int64(bytes))
}

func (o *outbox) full() bool { return o.bytes > pauseBytes || o.bytes > 0 && o.account.overdrawn() }

func (o *outbox) hasRoom() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.full()
}

// awaitRoom waits until the client has read enough, and reports whether the stream goes on.
func (o *outbox) awaitRoom() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.closed && o.full() {
		o.room.Wait()
	}
	return !o.closed
}

// take returns the oldest frame, if any. Its bytes are counted until sent.
func (o *outbox) take() *[]byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.frames) == 0 {
		return nil
	}
	items := o.frames[0]
	o.frames = slices.Delete(o.frames, 0, 1)
	return items
}

func (o *outbox) sent(items *[]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.count(-len(*items))
	o.room.Signal()
	recycle(items)
}

// idle reports that drain would have nothing to do.
func (o *outbox) idle() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.frames) == 0 && !o.finished
}

// drain sends the frames. It reports whether the stream has finished, and its error.
func (o *outbox) drain(send func(items []byte) error) (finished bool, err error) {
	for items := o.take(); items != nil; items = o.take() {
		if err := send(*items); err != nil {
			return true, err
		}
		o.sent(items)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.finished && o.owed == 0 && len(o.frames) == 0, o.failure
}

// finish ends the stream with err, once what it has asked has been answered.
func (o *outbox) finish(err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.finished, o.failure = true, err
	o.wake()
}

// close drops the replies, and those still to come. It is for the sender.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed, o.frames = true, nil
	o.count(-o.bytes)
	o.room.Signal()
}
