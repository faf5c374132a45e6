# Every folder of cmd/ is a program. bin/faults/ holds the test builds of the same
# programs, which alone can be made to lie.

STATICCHECK = go run honnef.co/go/tools/cmd/staticcheck@v0.8.2
GENERATORS = \
	github.com/bufbuild/buf/cmd/buf@v1.75.0 \
	google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12 \
	google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2

# The S3 front end is a module of its own, so that no other program can link its libraries.
S3 = internal/front/s3

# Where `make run` keeps its cell. FLAGS are those of `ledgerline up`, such as --s3.
DIR ?= cell

export CGO_ENABLED = 0

.PHONY: build install uninstall release run demo test test-s3 quick hunt compare gate differential fuzz model-check soak known known-long known-exist check-promises lint generate simulate mutants trusted-lines

build:
	go build -o bin/ ./cmd/...
	go build -tags faults -o bin/faults/ ./cmd/...
	go -C $(S3) build -o $(CURDIR)/bin/ ./ledgerline-s3

# docs/operating/INSTALL.md describes these three. After `make build`, `sudo make install` compiles nothing and needs no Go.
PREFIX ?= /usr/local
PROGRAMS = $(patsubst cmd/%/,bin/%,$(wildcard cmd/*/))
SOURCES = go.mod go.sum $(shell find api blob client cmd internal meta -name testdata -prune -o -type f -name '[a-z]*' ! -name '*_test.go' -print)

$(PROGRAMS): bin/%: $(SOURCES)
	go build -o $@ ./cmd/$*

bin/ledgerline-s3: $(SOURCES)
	go -C $(S3) build -o $(CURDIR)/bin/ ./ledgerline-s3

install: $(PROGRAMS) bin/ledgerline-s3
	@tree=$$(mktemp -d) && trap 'rm -rf "$$tree"' EXIT && packaging/stage bin "$$tree" && \
		PREFIX="$(PREFIX)" DESTDIR="$(DESTDIR)" bash "$$tree/install"

uninstall:
	@PREFIX="$(PREFIX)" DESTDIR="$(DESTDIR)" packaging/install --uninstall

ARCHITECTURES ?= amd64 arm64
release:
	@packaging/release dist $(ARCHITECTURES)

run: build
	bin/ledgerline up --dir $(DIR) $(FLAGS)

# A minute: load runs, an executor is compromised, and the cell deals with it.
demo: build
	@bin/ledgerline-lab demo

# docs/developing/TESTS.md describes these three. TESTS is a pattern of names, and PACKAGES a list such as "./client ./test".
# RACE=1 adds the race detector, which needs gcc.
TESTS ?= .
SEED ?= 1
RUN = go run ./test/run -tests '$(value TESTS)' -seed $(SEED) $(if $(RACE),-race) $(if $(CORES),-cores $(CORES)) $(FLAGS)

# The long tests run only with ALL=1, as in CI, or if TESTS or PACKAGES choose them.
test:
	@$(RUN) $(if $(ALL)$(PACKAGES)$(filter-out .,$(value TESTS)),,-short) $(PACKAGES)

# The front end's tests, which `make test` leaves out. docs/developing/TESTS.md lists the FLAGS.
test-s3: build
	go -C $(S3) test -count 1 -timeout 0 -run '$(value TESTS)' ./... $(FLAGS)

quick:
	@$(RUN) -quick $(PACKAGES)

# Repeats tests, and gives the rates of those that fail. FOR is a time, or a count such as 30x.
# SINCE is a commit, and chooses the tests that have changed. CROWD multiplies the tests in a lane.
FOR ?= 10m
hunt: RACE ?= 1
hunt:
	@$(RUN) -hunt $(FOR) $(if $(SINCE),-since $(SINCE)) $(if $(CROWD),-crowd $(CROWD)) $(PACKAGES)

# The tests of the known issues, which are expected to fail. BUGS is a pattern of their IDs.
# The long ones need an idle machine, or over five minutes.
BUGS ?= .*
known: build
	go run ./test/known -only '$(BUGS)'

known-long: build
	go run ./test/known -long -only '$(BUGS)'

known-exist:
	go run ./test/known -exist

# The outside check of every promise: 25 minutes, as root, on an idle machine. test/blackbox/README.md lists the FLAGS.
check-promises: build
	go test ./test/blackbox
	go build -o bin/ ./test/blackbox/...
	test/blackbox/check-promises $(FLAGS)

# The judge's model check, DEEPER moves beyond the one in `make test`, and the larger models of
# monitors that come back. Each with the proof that it finds the error when a rule is weakened.
DEEPER ?= 2
model-check:
	go test ./internal/core/monitor/control -v -count 1 -timeout 4h -run Model -deeper $(DEEPER) -weakened
	go test ./internal/core/monitor/rejoin -v -count 1 -timeout 4h -run Model -deep -weakened

# The long forms of the tests on real processes, which enforce the limits on time and so
# want an idle machine. TESTS is a pattern, and RATE the operations a second.
RATE ?= 10000
soak:
	go test ./client -count 1 -run SeveralCellsAnswerAsOneDoes -seeds 4 -steps 1500
	go test ./test -v -count 1 -timeout 4h -run '$(TESTS)' -soak -rate $(RATE) -seed $(SEED)

# One workload on etcd and then on Ledgerline, at rising rates. peers/etcd/README.md lists the FLAGS.
compare: build
	go -C peers/etcd build -o ../../bin/ledgerline-compare .
	bin/ledgerline-compare $(FLAGS)

# One variant's figures, each beside its limit. docs/developing/VARIANTS.md lists the FLAGS.
WORKLOAD ?= workloads/ingest.json
FILES ?= 0
gate:
	go test ./internal/variant/$(VARIANT) -run '^$$' -bench '^BenchmarkGate$$' -benchtime 1x -timeout 0 \
		-gate.workload $(abspath $(WORKLOAD)) -gate.files $(FILES) $(FLAGS)

# Random operations on the four variants and the model, which must agree to the byte. SHARDS machines can
# share them, each with its own SHARD from 0 and a copy of the program. RACE=1 adds the race detector.
OPERATIONS ?= 100000000
SHARDS ?= 1
SHARD ?= 0
DIFFERENTIAL = bin/differential$(if $(RACE),-race)
differential:
	CGO_ENABLED=$(if $(RACE),1,0) go test -c $(if $(RACE),-race) -o $(DIFFERENTIAL) ./internal/variant
	$(DIFFERENTIAL) -test.v -test.timeout 0 -test.run '^TestDifferential$$' -operations $(OPERATIONS) -shards $(SHARDS) -shard $(SHARD)

# Runs every fuzz target in turn. What one finds lands in its package's testdata/fuzz,
# where it stays as a case for `make test`.
FUZZTIME ?= 1m
fuzz:
	grep -r -o --include '*_test.go' '^func Fuzz[A-Za-z]*' . | sort | sed 's|/[^/]*:func||' | while read package target; do \
		echo "$$package $$target"; \
		go test -tags faults -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 20x $$package || exit 1; \
	done

# `ledgerline-lab simulate --seed N` prints the trace of a seed that fails.
SEEDS ?= 20000
simulate:
	go run ./cmd/ledgerline-lab simulate --seeds $(SEEDS)
	go run ./cmd/ledgerline-lab simulate --seeds $(SEEDS) --machines
	go run ./cmd/ledgerline-lab simulate --seeds $(SEEDS) --more-monitors
	go run ./cmd/ledgerline-lab simulate --seeds $(SEEDS) --ruses
	go run ./cmd/ledgerline-lab simulate --seeds 3 --slow .

# Plants each bug of internal/lab/mutants/testdata whose name matches MUTANTS, AT_ONCE at a
# time, and demands that a test catch it.
MUTANTS ?= .
AT_ONCE ?= 3
mutants:
	go test ./internal/lab/mutants -count 1 -timeout 0 -v -run 'TestMutants|Applies' -mutants '$(MUTANTS)' -at-once $(AT_ONCE)

# The figure in docs/concepts/SECURITY.md, and each package's part of it.
trusted-lines:
	@go test ./internal/deptest -count 1 -v -run TestTrustedCodeStaysSmall

# These are targets of their own, so that `make --keep-going lint` shows every complaint.
LINTS = lint-format lint-vet lint-released lint-faults lint-peers lint-s3 lint-scripts
.PHONY: $(LINTS)
lint: $(LINTS)

lint-format:
	@unformatted="$$(gofmt -l .)"; test -z "$$unformatted" || { echo "gofmt would change: $$unformatted"; exit 1; }

lint-vet:
	go vet ./...
	go vet -tags faults ./...
	go vet -tags faults,known ./...

lint-released:
	$(STATICCHECK) ./...

lint-faults:
	$(STATICCHECK) -tags faults ./...

lint-peers:
	cd peers/etcd && go vet ./... && $(STATICCHECK) ./...

lint-s3:
	cd $(S3) && go vet ./... && $(STATICCHECK) ./...

# It needs shellcheck, pyflakes3 and Node.
lint-scripts:
	test/lint-scripts

generate:
	for tool in $(GENERATORS); do GOBIN="$(CURDIR)/bin/tools" go install $$tool || exit 1; done
	PATH="$(CURDIR)/bin/tools:$$PATH" buf generate
