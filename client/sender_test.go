package client

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"ledgerline/meta"
)

func TestGatheredRequestsLeaveAtFlushOrSoonWithoutIt(t *testing.T) {
	onNewBench(t, 1, func(b *bench) {
		c := b.cell.client
		if !c.Gather() || c.Gather() {
			t.Error("only the first Gather begins a gathering")
		}
		b.offer(1000, 5*time.Millisecond)
		held := b.tally().got[0]
		c.Flush()
		if sent := b.tally().got[0]; held != 0 || sent != 5 {
			t.Errorf("%d were sent before Flush, and %d with it", held, sent)
		}
		c.Gather()
		b.offer(1000, 50*time.Millisecond)
		b.expectAllAnsweredWithin(sweepEvery + well.wait)
	})
}

func TestABusyLinkDelaysACallByAGapAtMost(t *testing.T) {
	onNewBench(t, 1, func(b *bench) {
		b.offer(50_000, 20*time.Millisecond)
		b.cell.start(nil, &meta.Request{Op: meta.OpStat}, func(*meta.Reply, error) {})
		b.expectAllAnsweredWithin(frameGap + well.wait)
	})
}

func TestASocketThatIsNotReadKeepsNobodyWaitingAndLosesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	s := newSocket(near)
	s.gathering = true
	var written []byte
	for piece, taken := byte(0), true; taken; piece++ {
		frame := bytes.Repeat([]byte{piece}, 100_001)
		written = append(written, frame...)
		_, _ = s.Write(frame)
		taken = s.offer()
	}
	go func() {
		defer s.Close()
		_ = s.flush() // the reader would miss the rest
	}()
	if read, err := io.ReadAll(newSocket(far)); err != nil || !bytes.Equal(read, written) {
		t.Errorf("%d bytes of %d came, or other ones (%v)", len(read), len(written), err)
	}
}
