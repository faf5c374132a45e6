package backup

import (
	"bytes"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/forward"
	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

const topInode = 2

// rootWith is a cell whose root holds one of some kinds of entry under a name, or nothing.
func rootWith(name, kind string, cell int) state {
	s := state{"g": numbers(10, 0, 0, 0, 0, 0, 0), keyOf(accountTable, meta.Root, ""): numbers(0, 0, 0, 0)}
	root := newNode(meta.Root, meta.TypeDirectory)
	root.Size = 1
	n := newNode(topInode, meta.TypeFile)
	switch kind {
	case "nothing":
		root.Size = 0
	case "volume", "vault":
		n.Type = meta.TypeDirectory
		n.isVault = kind == "vault"
		root.subdirectories = 1
		root.pins = oneIf(n.isVault)
		s.put(meta.Root, name, n)
	case "short":
		n.prefix = 1
		s[keyOf(entryTable, meta.Root, name)] = string(n.encode())
		s[pairKey(backlinkTable, topInode, meta.Root, name[:1]+"/")] = ""
	case "stub":
		n.links = 1
		s[keyOf(sharedTable, topInode, "")] = string(n.encode())
		s[keyOf(entryTable, meta.Root, name)] = numbers(0, topInode)
		s[pairKey(backlinkTable, topInode, meta.Root, name)] = ""
	default:
		next := (cell + 1) % 3
		n.Type = meta.TypeSymlink
		n.Text = map[string]string{
			"forward":    forward.Target(name, next, 0),
			"obsoleting": forward.Target(name, next, meta.InCell(next, topInode)),
			"astray":     forward.Target(name, 7, 0),
		}[kind]
		n.Size = uint64(len(n.Text))
		s.put(meta.Root, name, n)
	}
	s[keyOf(directoryTable, 0, "")] = string(root.encode())
	return s
}

func fileOf(cells []state) *io.SectionReader { return fileUnder(meta.Rules4, cells) }

func fileUnder(rules meta.Rules, cells []state) *io.SectionReader {
	var file bytes.Buffer
	w := format.NewWriter(&file)
	for _, s := range cells {
		w.Begin(format.Cell{Rules: rules})
		for _, key := range slices.Sorted(maps.Keys(s)) {
			w.Put([]byte(key), []byte(s[key]))
		}
	}
	w.End()
	return io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len()))
}

// importOf checks a backup, and returns what its seeds hold.
func importOf(t *testing.T, job Job, cells []state) (reports []Report, restored []state) {
	reports, digest, err := job.CheckFile(t.Context(), fileOf(cells))
	if err != nil {
		t.Fatal(err)
	}
	var folders [][]string
	for i := range cells {
		folders = append(folders, []string{filepath.Join(job.Scratch.Dir, string(rune('a'+i)))})
	}
	err = job.Seed(t.Context(), fileOf(cells), digest, time.Now(), folders)
	if err != nil {
		t.Fatal(err)
	}
	for _, folder := range folders {
		seed, err := os.ReadFile(filepath.Join(folder[0], checkpoint.SeedFile))
		if err != nil {
			t.Fatal(err)
		}
		s := state{}
		_, err = format.Read(bytes.NewReader(seed), func(_ *format.Cell, records record.Batch) error {
			for c := range records.All() {
				s[string(c.Key)] = string(c.Value)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		restored = append(restored, s)
	}
	return reports, restored
}

// homeOf follows a name as a client does. It returns -1 if the forwards lead nowhere.
func homeOf(cells []state, name string) (cell int, found bool) {
	var obsolete uint64
	for range 10 {
		if cell >= len(cells) {
			break
		}
		value := cells[cell][keyOf(entryTable, meta.Root, name)] + cells[cell][keyOf(directoryTable, meta.Root, name)]
		n := decodeNode([]byte(value))
		next, obsoletes, isForward := forward.Parse(n.Text)
		if !isForward || meta.InCell(cell, n.Inode) == obsolete {
			return cell, value != "" && !isForward
		}
		cell, obsolete = next, obsoletes
	}
	return -1, false
}

// Each of three cells was copied at another moment, so any of them may hold anything under a name.
func TestAnImportLeadsToEveryTopLevelEntry(t *testing.T) {
	name := strings.Repeat("n", meta.MaxName)
	job := testJob(t)
	entries := []string{"volume", "vault", "short", "stub"}
	for _, first := range append([]string{"nothing", "forward", "obsoleting", "astray"}, entries...) {
		for _, second := range []string{"nothing", "forward", "obsoleting", "volume", "short"} {
			for _, third := range []string{"forward", "vault", "stub"} {
				kinds := []string{first, second, third}
				var cells []state
				for i, kind := range kinds {
					cells = append(cells, rootWith(name, kind, i))
				}
				reports, restored := importOf(t, job, cells)
				for i, kind := range kinds {
					restoredAs := name
					for _, stray := range reports[i].Strays.Listed {
						restoredAs = stray.RestoredAs
					}
					home, found := homeOf(restored, restoredAs)
					if home < 0 || slices.Contains(entries, kind) && (home != i || !found) {
						t.Errorf("%v: the name of cell %d's entry leads to cell %d", kinds, i, home)
					}
					if i == slices.Index(kinds, "vault") && restoredAs != name {
						t.Errorf("%v: the vault was renamed", kinds)
					}
				}
				reports, _, err := job.CheckFile(t.Context(), fileOf(restored))
				if err != nil || slices.ContainsFunc(reports, func(r Report) bool { return r.Problems+r.Strays.Count > 0 }) {
					t.Errorf("%v: the restored cells are not sound: %v, %+v", kinds, err, reports)
				}
			}
		}
	}
}

// The first cell was copied before the vault was made, and the second after.
func TestAVaultThatIsMadeDuringAnExportKeepsItsPath(t *testing.T) {
	for _, first := range []string{"nothing", "forward"} {
		_, restored := importOf(t, testJob(t), []state{rootWith("deeds", first, 0), rootWith("deeds", "vault", 1)})
		link := decodeNode([]byte(restored[0][keyOf(entryTable, meta.Root, "deeds")]))
		if link.RetainMode != meta.Compliance {
			t.Errorf("with %s in the first cell, the forward to the vault is not reserved", first)
		}
	}
}

func TestAnImportReservesTheNameAboveAVaultInEveryCell(t *testing.T) {
	above := rootWith("deeds", "vault", 1)
	vault := decodeNode([]byte(above[keyOf(directoryTable, meta.Root, "deeds")]))
	volume := vault
	volume.isVault = false
	volume.pins, volume.subdirectories, volume.Size = 1, 1, 1
	vault.Inode++
	above.put(meta.Root, "deeds", volume)
	above.put(volume.Inode, "1962", vault)
	_, restored := importOf(t, testJob(t), []state{rootWith("deeds", "forward", 0), above, rootWith("deeds", "nothing", 2)})
	for _, cell := range []int{0, 2} {
		link := decodeNode([]byte(restored[cell][keyOf(entryTable, meta.Root, "deeds")]))
		if to, _, _ := forward.Parse(link.Text); to != 1 || link.RetainMode != meta.Compliance {
			t.Errorf("cell %d does not reserve the name: %+v", cell, link.Attr)
		}
	}
}
