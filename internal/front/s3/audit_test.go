package s3_test

import (
	"context"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/front/s3/objects"
	model "ledgerline/internal/lab/s3model"
	"ledgerline/meta"
)

// history has a line for each event of a path, such as "open bob refused".
func (s *site) history(t *testing.T, path string) (lines []string) {
	for events := json.NewDecoder(strings.NewReader(s.command(t, "history", "--json", path))); events.More(); {
		var e struct {
			Op, User string
			Refused  bool
		}
		check(events.Decode(&e))
		lines = append(lines, e.Op+" "+e.User+when(e.Refused, " refused"))
	}
	return lines
}

func TestReadsAndWritesShowInTheAuditLog(t *testing.T) {
	s := newSite(t)
	s.command(t, "audit", "start", "--keep", "1d")
	s.want(t, "", model.Alice, to("PUT audited", "", nil))
	for key, text := range map[string]string{"full": "text", "empty": ""} {
		name := "audited/" + key
		s.command(t, "chmod", "700", "/audited")
		s.want(t, "", model.Alice, to("PUT "+name, text, nil))
		s.want(t, "", model.Alice, to("HEAD "+name, "", nil))
		for _, user := range []model.User{model.Alice, model.Operator} {
			if got := s.want(t, "", user, to("GET "+name, "", nil)).body; got != text {
				t.Errorf("%s read %q", user, got)
			}
		}
		s.want(t, "", model.Alice, to("PUT "+name+"-copy", "", header{"X-Amz-Copy-Source": name}))
		s.command(t, "chmod", "755", "/audited")
		s.want(t, "AccessDenied", model.Bob, to("GET "+name, "", nil))
		s.want(t, "", model.Alice, to("DELETE "+name, "", nil))
		events := s.history(t, "/"+name)
		named := slices.Index(events, "rename alice")
		want := []string{"open alice", "open operator", "open alice", "open bob refused", "unlink alice"}
		if named < 0 || !slices.Equal(events[named+1:], want) || !slices.Contains(events, "create alice") || slices.Contains(events, "write alice") != (text != "") {
			t.Errorf("the history of %s is %q", name, events)
		}
	}

	s.command(t, "chmod", "700", "/audited")
	s.want(t, "AccessDenied", model.Bob, to("GET audited/full-copy", "", nil))
	if events := s.history(t, "/audited/full-copy"); !slices.Contains(events, "open bob refused") {
		t.Errorf("a refusal at the bucket left only %q", events)
	}

	s.readBesideOverwrites(t)
	s.findWhatIsAlwaysReplaced(t)
}

// meddling calls a function before each request, since the client first asks whether its context has ended.
type meddling struct {
	context.Context
	meddle func()
}

func (m meddling) Err() error {
	m.meddle()
	return nil
}

func (s *site) findWhatIsAlwaysReplaced(t *testing.T) {
	reader := must(objects.Dial(ctx, must(client.LoadConfig(s.cell.Config())), "", time.Hour))
	defer reader.Close()
	var tries, replacements atomic.Int64
	replace := func() {
		next := fmt.Sprint("/audited/next", tries.Add(1))
		s.admin.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: next, Mode: 0o644}) // these fail if they come after the test's end
		_, err := s.admin.Do(ctx, &meta.Request{Op: meta.OpRename, Path: next, ToPath: "/audited/restless"})
		if err == nil {
			replacements.Add(1)
		}
	}
	replace()
	_, err := reader.Find(meddling{ctx, replace}, "audited", "restless", "", objects.ForContents)
	if err != nil || replacements.Load() < 3 {
		t.Errorf("after %d replacements: %v", replacements.Load(), err)
	}
}

// readBesideOverwrites wants each read, the owner's or another's, to give one whole object. The writer never rests.
func (s *site) readBesideOverwrites(t *testing.T) {
	s.command(t, "chmod", "755", "/audited")
	put := func(i int) request {
		return to("PUT audited/busy", fmt.Sprint(i), header{"X-Amz-Meta-N": fmt.Sprint(i)})
	}
	s.want(t, "", model.Alice, put(0))
	reading, stop := context.WithCancel(ctx)
	var writers, readers sync.WaitGroup
	for i := range 2 {
		writers.Go(func() {
			for reading.Err() == nil {
				must(s.send(model.Alice, s.fronts[0], put(i)))
			}
		})
	}
	for _, user := range []model.User{model.Alice, model.Bob} {
		readers.Go(func() {
			for read, deadline := 0, time.Now().Add(2*time.Minute); read < 10; {
				got := must(s.send(user, s.fronts[0], to("GET audited/busy", "", nil)))
				if got.StatusCode == http.StatusServiceUnavailable && time.Now().Before(deadline) { // the cell may stall
					continue
				}
				read++
				isWhole := got.Header.Get("X-Amz-Meta-N") == got.body && got.Header.Get("ETag") == fmt.Sprintf(`"%x"`, md5.Sum([]byte(got.body)))
				if !isWhole {
					t.Errorf("%s got %s, with %v: %s", user, got.Status, got.Header, got.body)
				}
			}
		})
	}
	readers.Wait()
	stop()
	writers.Wait()
}

func TestAFullAuditLogAsksForAnotherTry(t *testing.T) {
	if got := objects.Explain(fmt.Errorf("opening: %w", meta.AuditFull)).StatusCode(); got != http.StatusServiceUnavailable {
		t.Errorf("the status is %d", got)
	}
}
