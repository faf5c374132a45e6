package meter

import (
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"ledgerline/client"
	"ledgerline/internal/lab/report"
)

// SavedStages joins the traces that scripts/observe took on separate machines. Each file is named TIME.CELL.KIND.NODE.
func SavedStages(paths []string) (reads, writes []report.Stage, err error) {
	together := map[[2]string][]nodeTrace{}
	for _, path := range paths {
		name := strings.Split(filepath.Base(path), ".")
		if len(name) != 4 {
			return nil, nil, fmt.Errorf("%s is not named TIME.CELL.KIND.NODE", path)
		}
		t := nodeTrace{Node: client.Node{Kind: name[2], ID: name[3]}}
		err = t.load(path)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		if t.Kind == "monitor" && len(t.events) > 0 {
			t.Role = "leader" // a follower carries no requests
		}
		moment := [2]string(name[:2])
		together[moment] = append(together[moment], t)
	}
	var passages []passage
	for _, traces := range together {
		for _, p := range passagesIn(traces) {
			passages = append(passages, p.byOneClock())
		}
	}
	return stagesOf(passages, true), stagesOf(passages, false), nil
}

func (t *nodeTrace) load(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	plain, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	return gob.NewDecoder(plain).Decode(&t.events)
}

// byOneClock gives each of the three hops a third of their sum, which alone does not depend on how the machines' clocks differ.
func (p passage) byOneClock() passage {
	m := &p.moments
	hop := (m[1] - m[0] + m[4] - m[3] + m[6] - m[5]) / 3
	leader, seat := m[0]+hop-m[1], m[6]-hop-m[5]
	m[1], m[2], m[3] = m[1]+leader, m[2]+leader, m[3]+leader
	m[4], m[5] = m[4]+seat, m[5]+seat
	return p
}
