package process

import (
	"testing"

	"ledgerline/internal/core/node"
)

func TestThreadsFollowTheLoadUpAtOnceAndDownLater(t *testing.T) {
	fit := newThreadFit(node.Monitor, maxThreads)
	threads := fit.next(0.6)
	if threads != minThreads {
		t.Errorf("a light load has %d threads", threads)
	}
	for range 3 { // every thread that it has is busy
		threads = fit.next(float64(threads))
	}
	for range spareFor / fitEvery {
		if threads != maxThreads {
			t.Fatalf("a flood has %d threads", threads)
		}
		threads = fit.next(0.6)
	}
	if threads != minThreads {
		t.Errorf("%d threads are left after the flood", threads)
	}
}

func TestAGatewayHasOneThreadUntilThatIsBusy(t *testing.T) {
	fit := newThreadFit(node.Gateway, maxThreads)
	threads := fit.next(0.6)
	if threads != 1 {
		t.Errorf("a light load has %d threads", threads)
	}
	for range 4 {
		threads = fit.next(float64(threads))
	}
	if threads != maxThreads {
		t.Errorf("a flood has %d threads", threads)
	}
}
