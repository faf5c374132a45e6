package store

import (
	"os"

	"ledgerline/internal/core/variant"
)

// freeStepBytes are freed in one turn at the device.
const freeStepBytes = 1 << 20

// steadyFile is written from its start, through the Writer.
type steadyFile struct {
	file         *os.File
	writer       variant.Writer
	imprint      *imprint
	writtenBytes int64
	// check fails if the file no longer has its name.
	check func() error
}

func (f *steadyFile) Write(data []byte) (int, error) {
	err := f.writer.WriteAt(f.file, data, f.writtenBytes)
	if err != nil {
		return 0, err
	}
	f.writtenBytes += int64(len(data))
	return len(data), f.imprint.extend(f.file, data)
}

// Sync fails if a copy has taken the file's place, since a manifest would then list bytes that the copy lacks.
func (f *steadyFile) Sync() error {
	err := f.writer.InTurn(f.file.Sync)
	if err != nil {
		return err
	}
	return f.check()
}

func (f *steadyFile) Close() error { return f.file.Close() }

// removeSlowly takes a file's name away at once, and its blocks in the background, since a reader may be the one to call it.
func removeSlowly(path string, writer variant.Writer) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return os.Remove(path)
	}
	err = os.Remove(path)
	if err != nil {
		_ = file.Close() // nothing was written
		return err
	}
	go shrink(file, writer)
	return nil
}

// shrink closes the file in the end, which frees whatever a failure has left.
func shrink(file *os.File, writer variant.Writer) {
	defer file.Close()
	info, err := file.Stat()
	if err != nil || hasName(info) {
		return
	}
	for size := info.Size(); size > 0 && err == nil; {
		size = max(size-freeStepBytes, 0)
		err = writer.InTurn(func() error { return file.Truncate(size) })
	}
}
