package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"ledgerline/client"
	"ledgerline/meta"
)

// linkTooWidely links a file into numbered directories below the path that it returns.
func linkTooWidely(t *testing.T, s *client.Session, file string) (deep string) {
	const depth = meta.MaxSteps / 2
	deep = strings.Repeat("/deep", depth)
	for i := range meta.MaxSpread / depth {
		must(s.MkdirAll(t.Context(), fmt.Sprint(deep, "/", i), 0o755))
		must(s.Link(t.Context(), file, fmt.Sprint(deep, "/", i, "/f")))
	}
	return deep
}

func TestAFileWithVeryManyPathsIsLockedOnlyStepwise(t *testing.T) {
	for _, line := range []string{"hold case /top/f", "hold -r case /top", "retain --until 2100-01-01 /top/f"} {
		for _, rules := range []meta.Rules{meta.OldestRules, meta.NewestRules} {
			cell, _, s := startWithSession(t)
			cell.Follow(rules)
			must(s.Mkdir(t.Context(), "/top", 0o755))
			must(s.Create(t.Context(), "/top/f", 0o644, client.Content{}))
			deep := linkTooWidely(t, s, "/top/f")
			err := runLine(t, io.Discard, line)
			if !errors.Is(err, meta.TooManyLinks) || !strings.Contains(err.Error(), "--stepwise") {
				t.Errorf("%s gave %v", line, err)
			}
			must(0, runLine(t, io.Discard, line+" --stepwise"))
			err = s.Rename(t.Context(), deep+"/3", deep+"/moved", 0)
			if !errors.Is(err, meta.Retained) {
				t.Errorf("after %s under rules %d, moving a link's directory gave %v", line, rules, err)
			}
		}
	}
}
