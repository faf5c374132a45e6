package blob

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"
)

// stallTime is how long an operation on a bucket may make no progress, over all its tries. The
// whole may rightly take hours. The other waits are shares of it. Only tests change it.
var stallTime = 30 * time.Second

// stoppedAfter is how late a try must end to show that the process was stopped, as by Ctrl-Z.
const stoppedAfter = time.Second

var errStalled = errors.New("the bucket has stopped answering")

// watchdog ends the tries of one operation when they make no progress.
type watchdog struct {
	limit time.Duration
	// onLife is called when bytes move that no buffer on the way can account for, and after a stop of the process.
	onLife func()

	mu sync.Mutex
	// deadline is when the operation fails, unless it comes further.
	deadline time.Time
	// tries counts those since the last advance, and furthest is the most bytes that one of them has moved.
	tries    int
	furthest int64
	// moved counts the present try's bytes, and movedAt is when it began or last moved one.
	moved   int64
	movedAt time.Time
	// beganAt is when the present try began, and longestHalt the longest that it has stood still.
	beganAt     time.Time
	longestHalt time.Duration
	// alarm cancels the present try when it is due.
	alarm *time.Timer
	due   time.Time
}

type watchdogKey struct{}

func newWatchdog() *watchdog {
	return &watchdog{limit: stallTime, onLife: func() {}, deadline: time.Now().Add(stallTime)}
}

// watch makes one try, and gives errStalled if it had to end it.
func (w *watchdog) watch(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, watchdogKey{}, w))
	defer cancel(nil)
	w.mu.Lock()
	w.tries++
	w.moved, w.movedAt = 0, time.Now()
	w.beganAt, w.longestHalt = w.movedAt, 0
	w.alarm = time.AfterFunc(w.limit, func() { cancel(errStalled) })
	defer w.alarm.Stop()
	w.arm()
	w.mu.Unlock()
	err := try(ctx)
	w.excuseStop()
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// arm ends a first try early, since its answer may have been lost in silence. The next has the rest of the time.
func (w *watchdog) arm() {
	wait := time.Until(w.deadline)
	if w.tries == 1 {
		wait = min(wait, w.limit/3)
	}
	w.due = time.Now().Add(wait)
	w.alarm.Reset(wait)
}

// count notes bytes that were sent or received. Those that an earlier try had moved
// too are no progress, but the time in which they flow steadily is not held against it.
func (w *watchdog) count(bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.moved += int64(bytes)
	if w.moved > w.furthest {
		w.furthest, w.deadline = w.moved, now.Add(w.limit)
	} else {
		w.deadline = w.deadline.Add(min(now.Sub(w.movedAt), w.limit/30))
	}
	if now.Sub(w.beganAt) > w.limit/10 {
		w.onLife()
	}
	w.longestHalt = max(w.longestHalt, now.Sub(w.movedAt))
	w.movedAt = now
	w.arm()
}

// wasHalting reports whether the try that has just ended stood still for a good part of what it is allowed.
func (w *watchdog) wasHalting() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(w.longestHalt, time.Since(w.movedAt)) > w.limit/10
}

// excuseUntil takes a moment for one at which the operation made progress.
func (w *watchdog) excuseUntil(at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if at.Add(w.limit).After(w.deadline) {
		w.deadline = at.Add(w.limit)
	}
}

// advance hands over a result that no later try will fetch again, so all limits begin afresh. The receiver may take its time.
func (w *watchdog) advance(handOver func()) {
	w.mu.Lock()
	w.alarm.Stop()
	w.mu.Unlock()
	handOver()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tries, w.furthest, w.moved = 1, 0, 0
	w.deadline = time.Now().Add(w.limit)
	w.arm()
}

// spent returns the tries since the last advance, and the time that is left.
func (w *watchdog) spent() (tries int, left time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.tries, time.Until(w.deadline)
}

// excuseStop is called as a try ends. The bucket is not to blame for the time in which the process was stopped.
func (w *watchdog) excuseStop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.due) > stoppedAfter {
		w.deadline = time.Now().Add(w.limit)
		w.onLife()
	}
}

// watchedTransport shows each request's watchdog the bytes of its body, and of an answer that is no error.
type watchedTransport struct{ *http.Transport }

func (t watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	w, isWatched := request.Context().Value(watchdogKey{}).(*watchdog)
	if isWatched && request.Body != nil && request.Body != http.NoBody {
		request = request.Clone(request.Context())
		request.Body = watchedBody{request.Body, w}
	}
	response, err := t.Transport.RoundTrip(request)
	if err != nil && context.Cause(request.Context()) == errStalled {
		t.CloseIdleConnections() // they may be as dead as this one
	}
	if err == nil && isWatched && response.StatusCode < http.StatusMultipleChoices {
		response.Body = watchedBody{response.Body, w}
	}
	return response, err
}

type watchedBody struct {
	io.ReadCloser
	watchdog *watchdog
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	n, err := b.ReadCloser.Read(buffer)
	if n > 0 {
		b.watchdog.count(n)
	}
	return n, err
}
