package intake

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

func TestAdmitDescribesTheCallThatItAppends(t *testing.T) {
	ada, admin := meta.Caller{Name: "ada", User: meta.User{UID: 7}}, meta.Caller{Name: "root", Admin: true}
	write := meta.Request{Op: meta.OpMkdir, Path: "/d", Session: 3, ID: 5, Unanswered: 4}
	forUser := write
	forUser.As = &meta.User{UID: 9}
	content := meta.Request{Op: meta.OpSetAttr, Path: "/f", Set: meta.SetContent, Value: "0123456789abcdef/00/12-34-AAAAAAAAAAAAAAAA"}
	for name, c := range map[string]struct {
		caller  meta.Caller
		request meta.Request
		holds   func(*meta.Call) bool
	}{
		"as it came":       {ada, meta.Request{Op: meta.OpStat, Path: "/f"}, func(c *meta.Call) bool { return c.Caller.UID == 7 }},
		"with Unanswered":  {ada, write, func(c *meta.Call) bool { return c.Unanswered == 4 && c.ID == 5 }},
		"for another user": {admin, forUser, func(c *meta.Call) bool { return c.Unanswered == 4 && c.Caller.UID == 9 }},
		"with a locator":   {ada, content, func(c *meta.Call) bool { return c.IfInode == 12 && c.IfVersion == 34 }},
	} {
		account := NewAccount(c.caller.Name, c.caller.Admin, UserQuota)
		var decoded, sent meta.Call
		calls, err := newStalled().connect(c.caller, account).Admit([]byte("earlier"), c.request.Append(nil), &decoded)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		earlier, call := calls[:len("earlier")], calls[len("earlier"):]
		err = sent.Decode(string(call))
		if err != nil || string(earlier) != "earlier" || !reflect.DeepEqual(sent, decoded) || !c.holds(&sent) {
			t.Errorf("%s: sent %+v (%v), described as %+v", name, sent, err, decoded)
		}
		if account.CallBytes.Load() != int64(len(call)) {
			t.Errorf("%s: %d bytes were charged for %d", name, account.CallBytes.Load(), len(call))
		}
	}
}

func TestARefusedRequestLeavesNothingBehind(t *testing.T) {
	for want, request := range map[meta.Code]meta.Request{
		meta.NotPermitted: {Op: meta.OpStat, Path: "/f", As: new(meta.User)},
		meta.Invalid:      {Op: meta.OpCreate, Path: "/f", Value: "0123456789abcdef/00/12-34-AAAAAAAAAAAAAAAA"},
		meta.Overloaded:   {Op: meta.OpStat, Path: "/f"},
	} {
		account := NewAccount("ada", false, Quota{})
		calls, err := newStalled().connect(meta.Caller{Name: "ada"}, account).Admit([]byte("earlier"), request.Append(nil), new(meta.Call))
		if !errors.Is(err, want) || string(calls) != "earlier" || account.Calls.Load()|account.CallBytes.Load() != 0 {
			t.Errorf("got %v, want %v; left %q and %d calls", err, want, calls, account.Calls.Load())
		}
	}
}

func TestLaterCallsDoNotChangeABundleThatHasBeenSent(t *testing.T) {
	s := newStalled()
	who := s.connect(meta.Caller{}, NewAccount("ada", false, UserQuota))
	var sent []*wire.Bundle
	calls := []string{"first", "other", "third"}
	for _, call := range calls {
		who.Submit(voter.Request{Op: meta.OpStat, Call: []byte(call), To: s})
		s.Flush()
		sent = append(sent, s.env.bundles...)
		s.refuseAll()
	}
	var got []string
	for _, bundle := range sent {
		for item := range wire.Items(bundle.Calls) {
			got = append(got, string(item))
		}
	}
	if !slices.Equal(got, calls) {
		t.Errorf("the bundles now hold %q", got)
	}
}

func TestAWriteThatIsAdmittedBeforeTheFirstViewKeepsUnanswered(t *testing.T) {
	s := &stalled{env: new(recorder)}
	s.Intake = New(s.env, 0)
	write := meta.Request{Op: meta.OpMkdir, Path: "/d", Session: 3, ID: 5, Unanswered: 4}
	var decoded meta.Call
	_, err := s.connect(meta.Caller{Name: "ada"}, NewAccount("ada", false, UserQuota)).Admit(nil, write.Append(nil), &decoded)
	if err != nil || decoded.Unanswered != 4 {
		t.Errorf("it has become %d (%v)", decoded.Unanswered, err)
	}
}
