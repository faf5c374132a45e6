package meta

// The limits on work (spec/SPEC.md §14).
const (
	SmallXattrBytes = 256
	OwnerEvents     = 1 << 14
	SuperuserEvents = 1 << 20
	KeptMoves       = 1 << 14
	KeptArrivals    = 1 << 17

	MaxSteps        = 256
	LightSteps      = 40
	HeavySymlinks   = 16
	LightSymlinks   = 1
	LightValue      = 4 << 10
	LightXattrs     = 8
	LightEventBytes = 4 << 10
	MaxEventPath    = 1024
	MaxFeeds        = 4
	MaxStubs        = 64
	MaxPlaces       = 64
	MaxDeadLeases   = 64
	RevokeBatch     = 16
	FreeRetries     = 16

	LongestTermSeconds = 366 * 24 * 3600
	// EndSlackMillis is how much of a vault's period an outage must be able to have taken before the period is prolonged.
	EndSlackMillis = 1000

	PurgeWork        = 512
	PurgeFollows     = 2048
	PurgeRetryMillis = 20
	PurgeRetries     = 2048
	PurgeEvents      = 256
	PurgeTurns       = 16
	PurgeSteps       = 128
)

// SlotCursors is how many cursors a feed's slot has, so that no two feeds share one (spec/SPEC.md §12).
const SlotCursors = 4 << numberBits

// OlderStretches is how many leaps, beyond the latest, a cursor outlives (spec/SPEC.md §12).
const OlderStretches = 30

// The limits on what one inode can cost through its links, holders and locks (spec/SPEC.md §14).
const (
	MaxSpread    = 512
	LightHolders = 64
	HeavyHolders = 512
	ReaderLocks  = 768
	NameLocks    = 128
	CrowdLocks   = 512
	FewLocks     = 4
)

// The quotas of spec/SPEC.md §10. Each table has a figure for one share of a name, a total
// at which all but operators are refused, and a total at which they are too. The last is
// MaxSessions, MaxHandles, MaxLeases, MaxRetries or MaxWatches.
const (
	ShareSessions = 2048
	UserSessions  = 150_000

	ShareHandles = 16384
	UserHandles  = 750_000

	ShareLeases = 32768
	UserLeases  = 1_500_000

	// These count units. A retry record is one, and one more for each RetryUnitBytes of its reply.
	ShareRetries   = 8192
	UserRetries    = 750_000
	RetryUnitBytes = 256
	// SpareRetries is the total below which a name may use more than its shares.
	SpareRetries = 250_000

	ShareWatches = 16
	UserWatches  = 3072
	MaxWatches   = 4096

	// AdminShares is the fewest shares that an administrator has.
	AdminShares = 32
)
