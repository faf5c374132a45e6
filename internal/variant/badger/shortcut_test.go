package badger

import (
	"testing"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// Each case changes the way to a/b/file after a shortcut to it has been found.
func TestShortcutEnds(t *testing.T) {
	for name, c := range map[string]struct {
		writes []meta.Request
		want   meta.Code
	}{
		"moved":       {[]meta.Request{{Op: meta.OpRename, Path: "a", ToPath: "z"}}, meta.NotFound},
		"exchanged":   {[]meta.Request{{Op: meta.OpRename, Path: "other", ToPath: "a", Flags: meta.Exchange}}, meta.NotFound},
		"closed":      {[]meta.Request{{Op: meta.OpSetAttr, Path: "a", Set: meta.SetMode, Mode: 0o700}}, meta.AccessDenied},
		"root closed": {[]meta.Request{{Op: meta.OpSetAttr, Set: meta.SetMode, Mode: 0o700}}, meta.AccessDenied},
		"replaced": {[]meta.Request{
			{Op: meta.OpUnlink, Path: "a/b/file"}, {Op: meta.OpRmdir, Path: "a/b"}, {Op: meta.OpCreate, Path: "a/b"},
		}, meta.NotDirectory},
	} {
		t.Run(name, func(t *testing.T) {
			s := openIn(t, t.TempDir())
			defer s.Close()
			m, err := s.Start(0, 0)
			check(t, err)
			stat := []meta.Call{{Caller: meta.Caller{User: meta.User{UID: 7, GID: 7}}, Request: meta.Request{Op: meta.OpStat, Path: "a/b/file"}}}
			expect := func(want meta.Code) {
				t.Helper()
				m.Prefetch(stat)
				if reply, err := m.Read(&stat[0], nil); err != nil || meta.Code(reply[0]) != want {
					t.Fatalf("got %v and %v, want %v", meta.Code(reply[0]), err, want)
				}
			}
			out := applyRound(t, m, 1, []meta.Request{
				{Op: meta.OpMkdir, Path: "a", Mode: 0o755}, {Op: meta.OpMkdir, Path: "a/b", Mode: 0o755},
				{Op: meta.OpCreate, Path: "a/b/file"}, {Op: meta.OpMkdir, Path: "other", Mode: 0o755},
			})
			check(t, s.Apply(1, out.Changes.Sorted()))
			m.Stored(1)
			expect(meta.OK)
			if dir, _ := m.(*machine).shortcut(0, "a/b/file"); dir == 0 {
				t.Fatal("Prefetch left no shortcut")
			}
			out = applyRound(t, m, 2, c.writes)
			expect(c.want)

			check(t, s.Apply(2, out.Changes.Sorted()))
			m.Stop()
			m, err = s.Start(0, 0)
			check(t, err)
			expect(c.want)
		})
	}
}

func applyRound(t *testing.T, m variant.Machine, number uint64, requests []meta.Request) (out variant.Results) {
	t.Helper()
	round := variant.Round{Number: number}
	for _, r := range requests {
		round.Writes = append(round.Writes, meta.Call{Request: r})
	}
	check(t, m.Apply(&round, &out))
	return out
}
