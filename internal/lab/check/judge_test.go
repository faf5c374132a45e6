package check

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/meta"
)

func expectViolation(t *testing.T, name string, violations []string, want string) {
	t.Helper()
	if all := strings.Join(violations, "\n"); !strings.Contains(all, want) || want == "" && all != "" {
		t.Errorf("%s: the violations are %q; want %q", name, all, want)
	}
}

func TestLedger(t *testing.T) {
	twin := file(1, 1)
	twin.Inode, twin.Version = 500, 500
	for name, c := range map[string]struct {
		outcomes []any
		final    tree
		want     string
	}{
		"kept":                    {[]any{file(1, 1), file(1, 1)}, tree{{"f", file(1, 1)}}, ""},
		"unknown, and there":      {[]any{meta.OutcomeUnknown}, tree{{"f", file(1, 1)}}, ""},
		"unknown, and absent":     {[]any{meta.OutcomeUnknown, meta.NoMajority}, nil, ""},
		"refused, and absent":     {[]any{meta.Overloaded}, nil, ""},
		"lost":                    {[]any{file(1, 1)}, nil, "is lost"},
		"lost and made again":     {[]any{file(1, 1), twin}, tree{{"f", twin}}, "a second time"},
		"replaced":                {[]any{file(1, 1)}, tree{{"f", twin}}, "has become"},
		"refused, but there":      {[]any{meta.NoMajority}, tree{{"f", file(1, 1)}}, "took effect"},
		"its retry record lost":   {[]any{meta.OutcomeUnknown, meta.Exists}, tree{{"f", file(1, 1)}}, "a second time"},
		"its retry record purged": {[]any{file(1, 1), meta.StaleRequest}, tree{{"f", file(1, 1)}}, "STALE_REQUEST"},
		"answered with a lie":     {[]any{file(2, 1)}, tree{{"f", file(1, 1)}}, "P2"},
	} {
		d := &deposit{request: meta.Request{Path: "f", Mode: fileMode, Size: 1}}
		for _, outcome := range c.outcomes {
			d.answers = append(d.answers, got(0, 1, outcome))
		}
		expectViolation(t, name, judgeLedger([]*deposit{d}, c.final), c.want)
	}
}

func TestHolds(t *testing.T) {
	first := hold{id: 5, mode: meta.Shared, asked: 10, granted: 20, until: 100}
	for name, c := range map[string]struct {
		second hold
		want   string
	}{
		"shared twice":           {hold{id: 6, mode: meta.Shared, asked: 30, granted: 40, until: 90}, ""},
		"another file":           {hold{id: 6, mode: meta.Exclusive, file: 1, asked: 30, granted: 40, until: 90}, ""},
		"one after the other":    {hold{id: 6, mode: meta.Exclusive, asked: 90, granted: 101, until: 200, gone: 201}, ""},
		"an old grant came late": {hold{id: 4, mode: meta.Exclusive, asked: 0, granted: 40, until: 5}, ""},
		"two holders":            {hold{id: 6, mode: meta.Exclusive, asked: 90, granted: 99, until: 200}, "conflict"},
		"a brief second holder":  {hold{id: 6, mode: meta.Exclusive, asked: 30, granted: 50, until: 40}, "conflict"},
		"an early end":           {hold{id: 6, file: 1, mode: meta.Shared, asked: 30, granted: 40, until: 90, gone: 89}, "early"},
		"a session's early end":  {hold{id: 6, asked: 30, granted: 40, until: 90, gone: 50}, "session 6"},
		"no end":                 {hold{id: 6, asked: 30, granted: 40, until: 90, late: lateLimit + 1}, "did not expire"},
		"a falling token":        {hold{id: 4, mode: meta.Shared, asked: 21, granted: 40, until: 90}, "tokens fell"},
		"a repeated token":       {hold{id: 5, mode: meta.Shared, asked: 15, granted: 40, until: 90}, "twice"},
	} {
		expectViolation(t, name, judgeHolds([]hold{first, c.second}), c.want)
	}
}

func TestTrees(t *testing.T) {
	sound := tree{
		{"top", meta.Attr{Inode: 2, Type: meta.TypeDirectory, Nlink: 3, Size: 2}},
		{"top/d", meta.Attr{Inode: 3, Type: meta.TypeDirectory, Nlink: 2, Size: 1, Parent: 2, Text: "d"}},
		{"top/d/f", file(1, 2)},
		{"top/d-", file(1, 2)},
	}
	for name, c := range map[string]struct {
		spoil func(tree)
		want  string
	}{
		"sound":            {func(tree) {}, ""},
		"a link too many":  {func(t tree) { t[2].Nlink = 3 }, "nlink 3 and 2 names"},
		"a lost entry":     {func(t tree) { t[1].Size = 2 }, "size 2"},
		"a lost directory": {func(t tree) { t[0].Nlink = 4 }, "nlink 4"},
		"another parent":   {func(t tree) { t[1].Parent = 7 }, "in directory 7"},
		"a cycle":          {func(t tree) { t[2].Attr = t[0].Attr }, "directory with 2 names"},
	} {
		spoiled := slices.Clone(sound)
		c.spoil(spoiled)
		expectViolation(t, name, spoiled.judge(), c.want)
	}
	if part := sound.beneath("top/d"); len(part) != 2 {
		t.Errorf("beneath top/d are\n%s", part.picture())
	}
}

func TestHandles(t *testing.T) {
	for name, c := range map[string]struct {
		outcome any
		want    string
	}{
		"valid":         {file(1, 1), ""},
		"not answered":  {meta.NoMajority, ""},
		"forgotten":     {meta.BadHandle, "BAD_HANDLE"},
		"another inode": {file(2, 1), "no longer leads"},
	} {
		checker := new(Checker)
		checker.judgeHandle(handle{id: 7, inode: file(1, 1).Inode}, got(0, 1, c.outcome))
		expectViolation(t, name, checker.report.Violations, c.want)
	}
	checker := &Checker{drawn: map[string]bool{}}
	checker.draw("handle 7")
	checker.draw("handle 7")
	expectViolation(t, "repeated", checker.report.Violations, "twice")
}
