package blob

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// sessionTTL is how long a command that was killed leaves its session behind.
	sessionTTL = 15 * time.Second
	// updatePatience is how long an update gives way to other changes of the root, and updateRest the pause between its tries.
	updatePatience = 30 * time.Second
	updateRest     = 10 * time.Millisecond
)

// assignment is what a cell knows of its store. It is kept in the meta.StoreXattr of
// every cell's root, so it is voted on, and only an administrator can change it.
type assignment struct {
	Where string `json:"where"`
	// Cluster tells the cluster that made the assignment from one restored from
	// its backup, which must not go on to use a store that the first one collects.
	Cluster string `json:"cluster"`
	// ID is new for each assignment, so that neither a former store nor a copy of one passes for the present one.
	ID string `json:"id"`
	// Edition is new each time that the same address is assigned again, where a copy may have taken the store's place (edition.go).
	Edition string `json:"edition,omitempty"`
	// Closing is the ID of the assignment that is about to replace this one. Nothing is saved meanwhile.
	Closing string `json:"closing,omitempty"`

	// Founding names this founding of the cell, which the store bears too. A cell that is founded again has none.
	Founding string `json:"life,omitempty"`
	// Home is where the cell ran when it was given the store. A copy of it has the same Founding, and runs elsewhere.
	Home home `json:"home,omitzero"`
	// Moved says that `up` has found itself elsewhere, which only an administrator can see.
	Moved bool `json:"moved,omitempty"`

	// Place tells a folder from a copy at the same path (place.go).
	Place place `json:"place,omitzero"`
	// Witness tells the store from an older snapshot of it. FormerWitness stays in the store for those who have just read its name.
	Witness       string `json:"witness,omitempty"`
	FormerWitness string `json:"former_witness,omitempty"`

	// Policy is that of a bucket (policy.go).
	Policy policyCheck `json:"policy,omitempty"`

	// Marks is the roll of backups' marks, in the first cell (roll.go).
	Marks []string `json:"marks,omitempty"`

	// Salt goes into each root of piece hashes (root.go). It belongs to the files, so it outlasts every store and every restore.
	Salt string `json:"salt,omitempty"`

	// showsSecret says that the cell has more of the address than Where, which the next update drops.
	showsSecret bool
	// namesFolder says that the store is a folder, or that of the cluster from whose backup this one was restored.
	namesFolder bool
}

var idForm = regexp.MustCompile(`^[A-Z2-7]+$`)

func clusterOf(c *client.Client) string {
	fingerprint := c.Cluster()
	return hex.EncodeToString(fingerprint[:8])
}

// rootOf returns a number that reaches one cell's own root. meta.InCell would leave it the first cell's.
func rootOf(cell int) uint64 { return uint64(cell)*(meta.MaxNumber+1) | meta.Root }

// readAssignment fails with ErrNoStore if a cell has none that this cluster made.
func readAssignment(ctx context.Context, c *client.Client, cell int) (assignment, error) {
	// Every save asks this, and must outlast an overload as its other requests do.
	reply, err := c.Bulk().Do(ctx, &meta.Request{Op: meta.OpGetXattr, At: rootOf(cell), Name: meta.StoreXattr})
	if err != nil {
		return parseAssignment(c, "", err)
	}
	return parseAssignment(c, reply.Value, nil)
}

// parseAssignment takes the answer to a read of meta.StoreXattr.
func parseAssignment(c *client.Client, value string, err error) (assignment, error) {
	if errors.Is(err, meta.NoAttribute) {
		return assignment{}, ErrNoStore
	}
	if err != nil {
		return assignment{}, fmt.Errorf("asking the root for the cluster's store: %w", err)
	}
	var a assignment
	err = json.Unmarshal([]byte(value), &a)
	public := withoutSecrets(a.Where)
	a.Where, a.showsSecret = public, public != a.Where
	a.namesFolder = a.Where != "" && !bucketForm.MatchString(a.Where)
	switch {
	case err != nil || !idForm.MatchString(a.ID+a.Founding):
		return assignment{Salt: a.Salt}, fmt.Errorf("%w that this program can read", ErrNoStore)
	case a.Cluster != clusterOf(c):
		return assignment{Salt: a.Salt, namesFolder: a.namesFolder}, fmt.Errorf("%w, since it was restored from a cluster whose store was %s", ErrNoStore, a.Where)
	}
	return a, nil
}

// assignmentOrNone is readAssignment, with nothing but the salt for ErrNoStore.
func assignmentOrNone(ctx context.Context, c *client.Client, cell int) (assignment, error) {
	a, err := readAssignment(ctx, c, cell)
	if errors.Is(err, ErrNoStore) {
		return a, nil
	}
	return a, err
}

// checkOpen says why nothing may be saved under an assignment, if that is so.
func (a assignment) checkOpen() error {
	switch {
	case a.Moved:
		return fmt.Errorf("%w, so %s may be the original's", ErrMoved, a.Where)
	case a.Closing != "":
		return ErrClosed
	}
	return nil
}

// update changes a cell's assignment, unless change fails.
func update(ctx context.Context, c *client.Client, cell int, change func(*assignment) error) error {
	session, err := c.OpenSession(ctx, sessionTTL)
	if err != nil {
		return err
	}
	defer session.Close(ctx) // it expires otherwise
	err = updateOnce(ctx, c, session, cell, 0, change)
	for began := time.Now(); errors.Is(err, meta.VersionMismatch); time.Sleep(updateRest) {
		if time.Since(began) > updatePatience {
			return fmt.Errorf("%w: the entries of / keep changing, so the cluster's record of its store could not be changed; stop whoever writes there", err)
		}
		err = updateOnce(ctx, c, session, cell, stillRoot(ctx, c, cell), change)
	}
	return err
}

// stillRoot tries to keep a cell's root as it is for a moment, since its version is the only guard that an attribute has.
// Other writes wait for a cache lease (spec/SPEC.md §21). It returns 0 if it gets none.
func stillRoot(ctx context.Context, c *client.Client, cell int) (lease uint64) {
	reply, err := c.Do(ctx, &meta.Request{Op: meta.OpCache, At: rootOf(cell), TTL: meta.MaxCacheMillis, As: new(meta.User)})
	if err != nil {
		return 0
	}
	return reply.Cache.ID
}

func updateOnce(ctx context.Context, c *client.Client, session *client.Session, cell int, cacheLease uint64, change func(*assignment) error) error {
	root, err := c.Do(ctx, &meta.Request{Op: meta.OpStat, At: rootOf(cell)})
	if err != nil {
		return err
	}
	a, err := assignmentOrNone(ctx, c, cell)
	if err != nil {
		return err
	}
	before, _ := json.Marshal(a) // it holds nothing that could fail
	showsSecret := a.showsSecret
	a.Cluster = clusterOf(c)
	err = change(&a)
	after, _ := json.Marshal(a)
	if err != nil || string(after) == string(before) && !showsSecret {
		return err
	}
	_, err = session.Do(ctx, &meta.Request{
		Op: meta.OpSetXattr, At: rootOf(cell), IfVersion: root.Attr.Version, Name: meta.StoreXattr, Value: string(after), As: new(meta.User),
		Cached: cacheLease, TTL: meta.MinTTLMillis,
	})
	return err
}
