package main

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"ledgerline/meta"
)

// idle sends nothing for seconds at a time, and pauses a node for 300 ms in each such spell.
func (c *checker) idle() {
	w := c.newWriter(0)
	status := must(w.own.Status(ctx)).Cells[0]
	for i := 0; !c.stop.Load(); i++ {
		// Nothing renews this lease.
		ttl, sent := time.Second+rand.N(time.Second), time.Now()
		lease := must(w.session.Do(ctx, &meta.Request{Op: meta.OpAcquire, Path: w.dir, LeaseMode: meta.Shared, TTL: uint32(ttl.Milliseconds()) + 1})).Lease
		ask := func() error {
			_, err := persist(func() (*meta.Reply, error) {
				return w.other.Do(ctx, &meta.Request{Op: meta.OpGetLease, Lease: lease.ID})
			})
			c.record.Printf("GetLease of %d, %v into its %v: %v", lease.ID, time.Since(sent), ttl, err)
			return err
		}
		time.Sleep(200*time.Millisecond + rand.N(400*time.Millisecond))
		if node := status.Nodes[i%len(status.Nodes)]; node.PID > 1 {
			c.record.Printf("pause %s", node.ID)
			syscall.Kill(node.PID, syscall.SIGSTOP)
			time.Sleep(300 * time.Millisecond)
			syscall.Kill(node.PID, syscall.SIGCONT)
		}
		if i%4 == 3 {
			time.Sleep(time.Until(sent.Add(ttl + promptly)))
			c.expect(errors.Is(ask(), meta.LeaseLost), "expiry", "lease %d of %v is there after %v", lease.ID, ttl, time.Since(sent))
		} else {
			time.Sleep(time.Until(sent.Add(ttl - 30*time.Millisecond)))
			err := ask()
			c.expect(err == nil || time.Since(sent) >= ttl, "lease", "lease %d of %v, after %v: %v", lease.ID, ttl, time.Since(sent), err)
		}
		if name, err := w.create(w.session.Do); c.expect(err == nil, "idle", "a write after an idle spell: %v", err) {
			w.awaitEvent(name)
		}
	}
	w.readBack()
	after := must(w.own.Status(ctx)).Cells[0]
	c.expect(len(after.Ejections) == len(status.Ejections), "false-ejection", "%+v", after.Ejections)
}
