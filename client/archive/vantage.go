package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"time"

	"ledgerline/blob"
)

// homeTime is how long a run at another address tries to open the store at the cluster's own.
const homeTime = 5 * time.Second

// vantage is the address from which a file was judged, in short. The set of bad files is about the cluster's store, and
// another address may lead to that or to a copy. So what is seen there can raise an alarm, but end only its own.
type vantage string

// atHome is the address that the cluster names.
const atHome vantage = ""

func vantageAt(otherAddress string) vantage {
	if otherAddress == "" {
		return atHome
	}
	sum := sha256.Sum256([]byte(otherAddress))
	return vantage(hex.EncodeToString(sum[:6]))
}

// overrules reports whether a file that is intact from here ends a finding that was made from there.
func (here vantage) overrules(there vantage) bool { return here == atHome || here == there }

// and returns the vantage that overrules both.
func (here vantage) and(there vantage) vantage {
	if here == there {
		return here
	}
	return atHome
}

// locateStore does not wait for a first cell that is down, since the volumes of the others can be read without it.
func (v *verifier) locateStore(ctx context.Context) {
	brief, cancel := context.WithTimeout(ctx, homeTime)
	defer cancel()
	v.Store.Locate(brief)
}

// chooseJudge lets the cluster's own address decide what enters and leaves the set, if this machine reaches it.
func (v *verifier) chooseJudge(ctx context.Context) {
	v.judge = v.Store
	v.via = vantageAt(v.subject.store)
	if v.via == atHome || v.books == nil {
		return
	}
	brief, cancel := context.WithTimeout(ctx, homeTime)
	defer cancel()
	c := v.bulk.Client()
	opened := make(chan *blob.Store, 1)
	go func() { // a share that hangs heeds no context
		home, _ := blob.Open(brief, c, "") // it is nil if it is out of reach
		opened <- home
	}()
	select {
	case home := <-opened:
		if home != nil && !home.IsCopy() {
			v.judge = home
			v.via = atHome
		}
	case <-brief.Done():
	}
}

// compareWithHome tells a loss of a copy alone from one of the cluster's store.
func (v *verifier) compareWithHome(ctx context.Context, k *check) {
	if v.judge != v.Store && k.failure == nil && k.finding.isLoss() {
		err := v.recheck(ctx, statOf(k.entry.Attr.Inode), atHome)
		k.isBadOnlyHere = err == nil || errors.Is(err, blob.ErrCold)
	}
}
