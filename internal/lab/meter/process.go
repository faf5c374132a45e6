package meter

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"ledgerline/client"
	"ledgerline/internal/lab/report"
)

const wardenKind = "warden"

// A process is one that was seen during the span. It stays on the books after it
// has died, short of at most its last second.
type process struct {
	kind, variant string
	// before is its processor time when the span began, and busy what it has used since.
	before, busy time.Duration
	// wroteBefore and wrote are the same for the bytes that it has sent to a disk.
	wroteBefore, wrote int64
}

func (m *Meter) sampleProcesses() {
	var rss report.Usage
	seen := map[int]bool{}
	sample := func(pid int, kind, variant string) (parent int) {
		stat, err := readStat(pid)
		// A process of another program has a remote node's number by chance.
		if err != nil || seen[pid] || kind != report.Generator && !strings.HasPrefix(stat.Comm, "ledgerline") {
			return 0
		}
		seen[pid] = true
		used := time.Duration(stat.CPUTime() * float64(time.Second))
		written := readWritten(pid)
		p := m.processes[pid]
		if p == nil {
			p = &process{kind: kind, variant: variant}
			if started, err := stat.StartTime(); m.ended.IsZero() || err != nil || started < float64(m.began.Unix()-1) {
				p.before = used
				p.wroteBefore = written
			}
			m.processes[pid] = p
		}
		p.busy = used - p.before
		p.wrote = max(p.wrote, written-p.wroteBefore)
		rss.Add(kind, variant, float64(stat.ResidentMemory())/(1<<20))
		return stat.PPID
	}
	sample(os.Getpid(), report.Generator, "")
	for _, n := range m.nodes {
		if isLocal(n) {
			sample(sample(n.PID, n.Kind, n.Variant), wardenKind, "")
		}
	}
	if rss.Total > m.peakRSS.Total {
		m.peakRSS = rss
	}
}

// isLocal reports whether a node runs on this machine.
func isLocal(n client.Node) bool {
	_, err := os.Stat(n.Dir)
	return err == nil
}

func readStat(pid int) (procfs.ProcStat, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return proc.Stat()
}

// readWritten counts whole pages, mapped and direct writes too, but not what was deleted before it left the cache.
// It is 0 for a process that has ended, or that the lab may not look into.
func readWritten(pid int) int64 {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	counts, _ := proc.IO()
	return int64(counts.WriteBytes) - counts.CancelledWriteBytes
}

// bytesPerFile divides the disk that the nodes use by the files. Its figure for
// a variant is that of one whole copy, on average.
func bytesPerFile(nodes []client.Node, files int) report.Usage {
	var usage report.Usage
	whole := map[string][]float64{}
	for _, n := range nodes {
		perFile := float64(diskBytes(n.Dir)) / float64(max(files, 1))
		usage.Add(n.Kind, "", perFile)
		if perFile > 0 && (n.Role == "active" || n.Role == "standby") {
			whole[n.Variant] = append(whole[n.Variant], perFile)
		}
	}
	for variant, copies := range whole {
		for _, perFile := range copies {
			usage.ByVariant[variant] += perFile / float64(len(copies))
		}
	}
	return usage
}

// diskBytes is the space allocated beneath a folder. Files come and go while it
// is counted, so it passes over errors.
func diskBytes(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
		return nil
	})
	return total
}
