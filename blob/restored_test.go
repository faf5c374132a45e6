package blob_test

import (
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// newTwin returns a cluster whose first two writes have made the file f. A session of the
// client's would draw a number for a keepalive at a random time, and so change the file's.
func newTwin(t *testing.T) (*archive, uint64) {
	a := &archive{T: t, cell: gatewaytest.Start(t, 1)}
	a.client = a.dial(gatewaytest.Admin)
	opened := must(a.client.Do(t.Context(), &meta.Request{Op: meta.OpOpenSession, TTL: 60_000}))
	made := must(a.client.Do(t.Context(), &meta.Request{Op: meta.OpCreate, Session: opened.Session, ID: 1, Path: "f", Mode: 0o644}))
	a.session = must(a.client.OpenSession(t.Context(), time.Minute))
	return a, made.Attr.Inode
}

// twins returns two clusters with one file under one number, as an import leaves them.
func twins(t *testing.T, where string) (original, restored *archive) {
	original, first := newTwin(t)
	restored, second := newTwin(t)
	if first != second {
		t.Fatalf("the twins have the numbers %d and %d", first, second)
	}
	must(0, original.assign(where))
	original.Store = must(blob.Open(t.Context(), original.client, ""))
	file := original.save("f", "text")
	must(restored.session.Do(t.Context(), &meta.Request{
		Op: meta.OpSetAttr, At: second, Set: meta.SetContent, Size: file.Size, Digest: file.Digest, Value: file.Locator,
	}))
	return original, restored
}

func (a *archive) outlivesTheFileOf(original *archive) {
	a.Helper()
	a.Store = must(blob.Open(a.Context(), a.client, ""))
	file := must(a.client.Stat(a.Context(), "f"))
	a.holds(file, "text")
	must(0, original.session.Unlink(a.Context(), "f"))
	if got := must(original.Collect(a.Context(), original.client, false)); got.Spared != 1 || got.Unreferenced != 0 {
		a.Fatalf("the original collected %+v", got)
	}
	a.holds(file, "text")
}

func TestWhatARestoredClusterPointsAtIsSparedByTheOriginal(t *testing.T) {
	for name, requirement := range map[string]blob.Requirement{"complete": blob.RequireContents, "incomplete": blob.RequireNothing} {
		t.Run(name, func(t *testing.T) {
			where := t.TempDir()
			original, restored := twins(t, where)
			must(0, blob.Assign(t.Context(), restored.client, where, requirement))
			restored.outlivesTheFileOf(original)
		})
	}
}

func TestARestoredClusterThatCannotLeaveItsTraceSaysSo(t *testing.T) {
	where := t.TempDir()
	original, restored := twins(t, where)
	cluster, _, _ := strings.Cut(must(original.client.Stat(t.Context(), "f")).Locator, "/")
	restored.cell.Gateways[0].Kill()
	if blob.WarnOriginalImpatiently(t.Context(), restored.client, where, cluster) == nil {
		t.Error("the outage passed in silence")
	}
	restored.cell.Gateways[0].Start()
	must(0, restored.assign(where))
	restored.outlivesTheFileOf(original)
}
