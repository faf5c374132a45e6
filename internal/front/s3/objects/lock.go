package objects

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// holdName is the cell's hold that stands for S3's legal hold.
	holdName = "s3"
	// defaultSlack keeps a default from falling short of its period, since the date is picked before the cell names the object.
	defaultSlack = 30 * time.Second
)

// Retention is none if it has no mode.
type Retention struct {
	Mode  meta.RetainMode
	Until time.Time
}

// Lock is the cell's retention and hold. This package enforces neither.
type Lock struct {
	Retention
	Hold bool
}

// CheckLock refuses early what the cell would refuse once the bytes have been stored.
func (b *Bucket) CheckLock(key string, asked Lock) error {
	longest := b.longestTerm + time.Duration(b.vault.PeriodSeconds)*time.Second
	switch {
	case asked.Mode == 0 && !asked.Hold:
		return nil
	case !b.Locks || IsDirectory(key):
		return errNoLocks
	case asked.Hold && !b.client.IsOperator():
		return Denied("Only an operator sets a legal hold.")
	case asked.Mode != 0 && time.Until(asked.Until) <= 0:
		return errPastDate
	case asked.Mode != 0 && time.Until(asked.Until) > longest && !b.client.IsOperator():
		return Denied("The retention's date is beyond the longest term.")
	}
	return nil
}

// CheckDate refuses one that the cell cannot hold.
func CheckDate(until time.Time) error {
	_, err := client.WallTime(until)
	if err != nil || until.Unix() <= 0 {
		return BadRequest("InvalidArgument", "The retention's date is out of range.")
	}
	return nil
}

// addLock has a rename lock the object that it names, as was asked or else by the bucket's default.
func (b *Bucket) addLock(rename *meta.Request, key string, asked Lock) {
	if asked.Mode == 0 && b.guards(key) {
		period := b.defaultPeriod() + defaultSlack
		if b.vault.Inode == 0 && b.defaultPeriod() == b.longestTerm {
			period = b.longestTerm // the cell grants no more
		}
		asked.Retention = Retention{b.Default.Mode, time.Now().Add(period).Truncate(time.Second)}
	}
	if asked.Mode != 0 {
		rename.Flags |= meta.AndRetain
		rename.RetainMode, rename.Until = asked.Mode, asked.Until.UnixNano()
	}
	if asked.Hold {
		rename.Flags |= meta.AndHold
		rename.Name = holdName
	}
}

func (b *Bucket) isLockedAsAsked(o *Object, asked Lock) bool {
	has := o.ownLock()
	switch {
	case asked.Hold && !slices.Contains(o.file.Holds, holdName):
		return false
	case asked.Mode != 0:
		return has.Mode >= asked.Mode && !has.Until.Before(asked.Until)
	}
	return b.Default.Mode == 0 || has.Mode >= b.Default.Mode && time.Until(has.Until) > 0
}

func (b *Bucket) checkLockable(key, version string) error {
	if !b.Locks || IsDirectory(key) {
		return cmp.Or(b.CheckVersion(version), errNoLocks)
	}
	return nil
}

// LockOf returns an object's.
func (b *Bucket) LockOf(ctx context.Context, key, version string) (Lock, error) {
	err := b.checkLockable(key, version)
	if err != nil {
		return Lock{}, err
	}
	o, err := b.find(ctx, key, version, 0)
	if err != nil {
		return Lock{}, err
	}
	return b.LockOn(ctx, o)
}

// LockOn returns what the cell enforces. In a vault that includes the holds of the directories above.
func (b *Bucket) LockOn(ctx context.Context, o *Object) (Lock, error) {
	lock := o.ownLock()
	mayBeInVault := b.vault.Inode != 0 || o.file.Parent != b.dir.Inode
	if lock.Hold || !b.Locks || !mayBeInVault || IsDirectory(o.Key) {
		return lock, nil
	}
	above, err := b.client.InheritedHolds(ctx, &o.file)
	if is(err, meta.NotFound) { // its directory has been removed since, so nothing held it
		return lock, nil
	}
	lock.Hold = len(above) > 0
	return lock, err
}

// Retain sets an object's retention. The cell lets one that is in force only grow, unless an operator bypasses governance.
func (b *Bucket) Retain(ctx context.Context, key, version string, r Retention, bypass bool) error {
	err := b.checkLockable(key, version)
	if err != nil {
		return err
	}
	err = b.change(ctx, key, version, func(*Object) (*meta.Request, error) {
		retain := &meta.Request{Op: meta.OpRetain, Flags: overrideIf(bypass), RetainMode: r.Mode}
		if r.Mode != 0 {
			retain.Until = r.Until.UnixNano()
		}
		return retain, nil
	})
	if is(err, meta.Invalid) {
		return errPastDate
	}
	return err
}

// Hold sets or lifts an object's legal hold, and leaves any hold of another name.
func (b *Bucket) Hold(ctx context.Context, key, version string, on bool) error {
	err := b.checkLockable(key, version)
	if err != nil {
		return err
	}
	return b.change(ctx, key, version, func(o *Object) (*meta.Request, error) {
		switch {
		case b.client.IsOperator() && slices.Contains(o.file.Holds, holdName) == on:
			return nil, nil
		case on:
			return &meta.Request{Op: meta.OpHold, Name: holdName}, nil
		}
		return &meta.Request{Op: meta.OpUnhold, Name: holdName}, nil
	})
}

func overrideIf(bypass bool) meta.Flags {
	if bypass {
		return meta.Override
	}
	return 0
}
