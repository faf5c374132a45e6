package mount

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

var (
	diskFirstSeed = flag.Uint64("disk-seed", 1, "the first seed of TestAgainstADisk")
	diskSeeds     = flag.Uint64("disk-seeds", 1, "how many seeds it tries")
	diskMounts    = flag.String("disk-mounts", "", "DIR,DIR: one directory on two running mounts, for it to use in place of its own")
	diskScenes    = flag.String("disk-scenes", "", "a pattern for the scenes that it plays")
)

const (
	actorCount = 4
	// playsPerScene is how often a seed plays each scene.
	playsPerScene = 3
	// shownActions is how many of the last calls a failure prints.
	shownActions = 150
)

// TestAgainstADisk has several processes make random calls on mounts, and as many others make the same calls on a local disk.
// It compares them wherever MOUNT.md promises that they agree. A seed fixes the calls, but not how those of different processes
// interleave. See journal/mount-against-a-disk.md.
func TestAgainstADisk(t *testing.T) {
	for seed := *diskFirstSeed; seed < *diskFirstSeed+*diskSeeds; seed++ {
		for mounts := 1; mounts <= 2; mounts++ {
			t.Run(fmt.Sprintf("seed=%d,mounts=%d", seed, mounts), func(t *testing.T) { newDiskTrial(t, seed, mounts).playScenes() })
		}
	}
}

// diskTrial is the run of one seed. Each process has a twin on the disk, and process p works on mount p%mounts.
type diskTrial struct {
	*testing.T
	*rand.Rand
	mounts          int
	onMount, onDisk [actorCount]*actor
	// file is the present name of the file that all keep open, so that each scene meets the views and pages that the others have left.
	file    string
	names   int
	scene   string
	history []string
}

// ensemble has a script for each process.
type ensemble [actorCount][]action

func (e *ensemble) add(process int, actions ...action) { e[process] = append(e[process], actions...) }

func newDiskTrial(t *testing.T, seed uint64, mounts int) *diskTrial {
	d := &diskTrial{T: t, Rand: rand.New(rand.NewPCG(seed, uint64(mounts))), mounts: mounts}
	points, disk := diskMountPoints(t, mounts), t.TempDir()
	dir := must(os.MkdirTemp(points[0], "trial"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	for p := range actorCount {
		d.onMount[p] = startActor(t, filepath.Join(points[p%mounts], filepath.Base(dir)))
		d.onDisk[p] = startActor(t, disk)
	}
	return d
}

func diskMountPoints(t *testing.T, count int) (points []string) {
	if *diskMounts != "" {
		points = strings.Split(*diskMounts, ",")
		if len(points) < count {
			t.Skip("-disk-mounts names only one directory")
		}
		return points
	}
	r := newRig(t)
	for range count {
		points = append(points, r.mount().dir)
	}
	return points
}

func (d *diskTrial) playScenes() {
	d.file = d.newName()
	for p := range actorCount {
		d.alone(p, openMapped(d.file, os.O_CREATE)...)
	}
	wanted := regexp.MustCompile(*diskScenes)
	program := slices.Repeat(diskSceneList, playsPerScene)
	for _, i := range d.Perm(len(program)) {
		if d.scene = program[i].name; wanted.MatchString(d.scene) {
			d.history = append(d.history, "scene "+d.scene)
			program[i].play(d)
		}
	}
}

func (d *diskTrial) newName() string {
	d.names++
	return fmt.Sprint("file", d.names)
}

func (d *diskTrial) failf(format string, args ...any) {
	last := d.history[max(0, len(d.history)-shownActions):]
	d.Fatalf("in the scene %q, %s\nThe last calls:\n%s", d.scene, fmt.Sprintf(format, args...), strings.Join(last, "\n"))
}

func playTogether(actors [actorCount]*actor, scripts ensemble) (reactions [actorCount][]reaction) {
	var playing sync.WaitGroup
	for p, script := range scripts {
		if len(script) > 0 {
			playing.Go(func() { reactions[p] = actors[p].play(script) })
		}
	}
	playing.Wait()
	return reactions
}

// onMounts plays scripts side by side, and not on the disk.
func (d *diskTrial) onMounts(scripts ensemble) [actorCount][]reaction {
	got := playTogether(d.onMount, scripts)
	for p, script := range scripts {
		for i, a := range script {
			d.history = append(d.history, fmt.Sprintf("process %d: %v %s", p, a, got[p][i].Failure))
		}
	}
	return got
}

// together plays scripts whose results do not depend on how they interleave. Each call must give what it gives on the disk.
func (d *diskTrial) together(scripts ensemble) [actorCount][]reaction {
	got, want := d.onMounts(scripts), playTogether(d.onDisk, scripts)
	for p, script := range scripts {
		for i, a := range script {
			if difference := got[p][i].differenceFrom(want[p][i]); difference != "" {
				d.failf("call %d of process %d (%v) %s", i, p, a, difference)
			}
		}
	}
	return got
}

// alone is together for one process. It returns what the last call gave.
func (d *diskTrial) alone(process int, script ...action) reaction {
	var scripts ensemble
	scripts.add(process, script...)
	return d.together(scripts)[process][len(script)-1]
}

// racing plays scripts to which a disk has many right answers. No call may fail.
func (d *diskTrial) racing(scripts ensemble) [actorCount][]reaction {
	got := d.onMounts(scripts)
	for p, script := range scripts {
		for i, a := range script {
			if got[p][i].Failure != "" {
				d.failf("call %d of process %d (%v) failed: %s", i, p, a, got[p][i].Failure)
			}
		}
	}
	return got
}

// compareSaved opens a file anew on each mount.
func (d *diskTrial) compareSaved(name string) {
	for p := range d.mounts {
		d.alone(p, action{Verb: doReadFile, Name: name}, action{Verb: doStat, Name: name})
	}
}

func (r reaction) differenceFrom(disk reaction) string {
	switch {
	case r.Failure != "" || disk.Failure != "":
		return fmt.Sprintf("gave the error %q, and %q on the disk", r.Failure, disk.Failure)
	case r.Number != disk.Number:
		return fmt.Sprintf("gave %d, and %d on the disk", r.Number, disk.Number)
	case len(r.Data) != len(disk.Data):
		return fmt.Sprintf("gave %d bytes, and %d on the disk", len(r.Data), len(disk.Data))
	case bytes.Equal(r.Data, disk.Data):
		return ""
	}
	var wrong []int
	for i := range r.Data {
		if r.Data[i] != disk.Data[i] {
			wrong = append(wrong, i)
		}
	}
	first, last := wrong[0], wrong[len(wrong)-1]
	return fmt.Sprintf("gave %d wrong bytes of %d, from %d to %d: the first is %#x, and %#x on the disk", len(wrong), len(r.Data), first, last, r.Data[first], disk.Data[first])
}
