package warden

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

const (
	checkEvery = 500 * time.Millisecond
	// maxUnanswered makes 10 s. Time is counted in checks, so that a stall of the
	// warden or its machine costs a node one at most.
	maxUnanswered = 20
	// maxStrayed gives whoever is replacing a folder a moment to finish.
	maxStrayed = 2

	maxAnswerBytes = 4 << 10

	policeEvery = 250 * time.Millisecond
	surveyEvery = 5 * time.Second
)

var (
	errHung    = errors.New("it has not answered /healthz for 10 s")
	errStrayed = errors.New("its data folder was removed or replaced while it ran")
)

// checker ignores proxies and redirects, and reads little: an executor may be hostile.
var checker = &http.Transport{MaxResponseHeaderBytes: maxAnswerBytes, IdleConnTimeout: time.Minute}

// watch returns why a node must be restarted, or nil when ctx ends.
//
// A node whose folder is gone goes on syncing files that no restart will find,
// and nothing else would notice.
func watch(ctx context.Context, address string, data folder, instance uint64) error {
	ticker := time.NewTicker(checkEvery)
	defer ticker.Stop()
	for unanswered, strayed := 0, 0; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		switch {
		case !answers(ctx, address):
			unanswered++
		case data.lastInstance() != instance:
			unanswered, strayed = 0, strayed+1
		default:
			unanswered, strayed = 0, 0
		}
		if unanswered >= maxUnanswered {
			return errHung
		}
		if strayed >= maxStrayed {
			return errStrayed
		}
	}
}

// police returns what an executor has taken too much of, or nil when ctx ends.
// It is apart from watch, whose pace the executor can slow.
func police(ctx context.Context, c *child) error {
	for {
		if err := c.excess(); err != nil {
			return err
		}
		if !awaitNext(ctx, policeEvery) {
			return nil
		}
	}
}

// survey returns once an executor's folder is overgrown, or nil when ctx ends. It is
// apart from police, which a large folder must not slow.
func survey(ctx context.Context, c *child) (err error) {
	for err == nil {
		select {
		case <-time.After(surveyEvery):
		case <-ctx.Done():
			return nil
		}
		if c.policy != nil {
			err = c.policy.Survey(ctx)
		}
	}
	return err
}

func answers(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, checkEvery)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := checker.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	io.CopyN(io.Discard, response.Body, maxAnswerBytes)
	return response.StatusCode == http.StatusOK
}
