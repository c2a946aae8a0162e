GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/tools/$(GOLANGCI_LINT_VERSION)/golangci-lint
FUZZ_TIME ?= 1m
PREVIOUS_RELEASE := 00061e2
S3_PACKAGE ?= seaweedfs=4.18
S3_PROGRAM ?= weed
CLIENTS_DIRECTORY := $(CURDIR)/bin/clients

.PHONY: FORCE build binaries packages test-packages check test test-simulated test-real-time previous-release install-clients test-clients test-upgrade test-syncs install-s3 test-s3 test-volumes test-peers-kafka test-connect test-flink test-schema-registry test-monitoring race fuzz model lint lint-go

build:
	CGO_ENABLED=0 go build -o bin/churnlog ./cmd/churnlog

binaries: $(addprefix dist/churnlog-,linux-amd64 linux-arm64 darwin-amd64 darwin-arm64)

# Needs dpkg-deb.
packages: dist/churnlog-amd64.deb dist/churnlog-arm64.deb

# Go decides what is out of date.
.PRECIOUS: dist/churnlog-%
dist/churnlog-%: FORCE
	CGO_ENABLED=0 GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) go build -trimpath -ldflags -w -o $@ ./cmd/churnlog

dist/churnlog-%.deb: dist/churnlog-linux-%
	deploy/build-deb $< $* $@

# Needs systemd-analyze. The second binary type-checks the code for other platforms.
test-packages: dist/churnlog-$(shell go env GOARCH).deb dist/churnlog-darwin-arm64
	test/package $<

# The tests of these packages depend on no real clock.
SIMULATED_TESTS := ./internal/base/... ./internal/core/... ./internal/testing/simulation ./cmd/churnlog-sim

# The quick check before a commit. It starts no node as a process.
check: lint-go
	go build ./...
	go test ./internal/base/... ./internal/core/... ./internal/platform/... ./internal/api/kafka/... ./test/docs
	go run ./cmd/churnlog-sim run --seeds 10 >/dev/null

# The simulations would starve the nodes of the other tests, so the two never overlap.
test:
	$(MAKE) --jobs 1 --keep-going test-simulated test-real-time

test-simulated:
	go test -timeout 30m $(SIMULATED_TESTS)

test-real-time:
	go test -timeout 30m $(filter-out $(shell go list $(SIMULATED_TESTS)),$(shell go list ./...))

# Installs other Kafka clients in bin/clients. The scripts name what they need.
install-clients:
	test/clients/install "$(CLIENTS_DIRECTORY)"
	test/clients/drivers/java/install "$(CLIENTS_DIRECTORY)"
	bench/cluster/kafka/install.sh bin/kafka

# Runs the tests that need those clients.
test-clients: build install-clients
	PATH="$(CLIENTS_DIRECTORY)/bin:$$PATH" NODE_PATH="$(CLIENTS_DIRECTORY)/node_modules" \
		go test -count 1 -timeout 30m -tags clients -run '^TestClient(s|Kcat|.*Example)|^TestConnectCopies' ./test/clients ./test/e2e ./examples

# Upgrades a running cluster of the previous release. Needs the Git history.
test-upgrade: bin/releases/$(PREVIOUS_RELEASE)/churnlog
	go test -count 1 -tags upgrade -run PreviousRelease ./test/e2e -previous-binary "$(abspath $<)"

previous-release: bin/releases/$(PREVIOUS_RELEASE)/churnlog

.PRECIOUS: bin/releases/%/churnlog
bin/releases/%/churnlog:
	source=$$(mktemp -d) && trap 'rm -r "$$source"' EXIT && git archive --output "$$source/source.tar" $* && tar -xf "$$source/source.tar" -C "$$source" && \
		CGO_ENABLED=0 go build -C "$$source" -o "$(abspath $@)" ./cmd/churnlog

# Needs micromamba. S3_PACKAGE=minio-server S3_PROGRAM=minio selects another server.
install-s3: bin/s3/$(S3_PROGRAM)/bin/$(S3_PROGRAM)

bin/s3/$(S3_PROGRAM)/bin/$(S3_PROGRAM):
	micromamba create --quiet --yes --prefix "$(abspath bin/s3/$(S3_PROGRAM))" --override-channels --channel conda-forge $(S3_PACKAGE)

# Runs the tests that need a real S3 server.
test-s3: install-s3
	PATH="$(abspath bin/s3/$(S3_PROGRAM)/bin):$$PATH" CHURNLOG_TEST_S3_PROGRAM=$(S3_PROGRAM) \
		go test -count 1 -tags s3 -run 'RealServer' ./internal/platform/s3store ./test/e2e

# Grows a partition to three times the size of each node's disk. Needs kcat, and the right to mount in a namespace, so CI omits it.
test-volumes:
	go test -count 1 -tags volumes -exec 'unshare --map-root-user --mount' -run Outgrows ./test/e2e

# Traces the system calls of real nodes. Needs strace.
test-syncs:
	go test -count 1 -tags strace -run PrecedesItsSync ./test/e2e

# Replaces an Apache Kafka broker under load. Needs Maven and Java 17. CI omits it, because its JVMs use 4 minutes of CPU time.
test-peers-kafka:
	bench/cluster/kafka/install.sh bin/kafka
	JDK_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 CGO_ENABLED=0 go test ./bench/peers -count 1 -run EverySystem -systems kafka-durable

# Runs Kafka Connect, and the migration runbook against Apache Kafka. Needs Maven and Java 17. CI omits the runbook, like test-peers-kafka.
test-connect: build
	bench/cluster/kafka/install.sh bin/kafka
	go test -count 1 -timeout 30m -tags clients -run '^TestConnect' ./test/clients

# Needs Maven and Java 17. CI omits it, like test-peers-kafka.
test-flink: build
	test/clients/drivers/flink/install "$(CLIENTS_DIRECTORY)"
	go test -count 1 -timeout 30m -tags clients -run '^TestFlink' ./test/clients

# Needs Karapace on the PATH, so CI omits it.
test-schema-registry: build
	go test -count 1 -timeout 30m -tags clients -run '^TestSchemaRegistry' ./test/clients

# Needs chromium, prometheus and promtool.
test-monitoring:
	go test -C test/monitoring -count 1 -parallel 8 ./...

# The tests of these packages run each simulated cluster on one goroutine, where no race can occur.
SIMULATED_PACKAGES := cluster|controller|coordinator|core|lineage|placement|raft|recovery|repair|replica|simulation|verify

# The tests of these packages start real nodes, which the other tests would starve of cores and disk time.
NODE_PACKAGES := admin|cli|devcluster|node

# The race detector needs a C compiler, so it is not part of `test`.
race:
	go test -race -count 1 -timeout 30m $$(go list ./internal/... | grep -Ev '/($(SIMULATED_PACKAGES)|$(NODE_PACKAGES))$$')
	go test -race -count 1 -timeout 30m -p 2 $$(go list ./internal/... | grep -E '/($(NODE_PACKAGES))$$')

# Runs each fuzz target for FUZZ_TIME. `test` runs only their seeds.
fuzz:
	test/fuzz $(FUZZ_TIME)

# Needs spin and a C compiler.
model:
	model/run

lint-go: $(GOLANGCI_LINT)
	$(GOLANGCI_LINT) run ./...

lint: lint-go
	cd test/clients/drivers/go && "$(abspath $(GOLANGCI_LINT))" run ./...
	cd test/monitoring && "$(abspath $(GOLANGCI_LINT))" run ./...
	cd internal/api/dashboard && npm ci --no-audit --no-fund --ignore-scripts && npm run lint

$(GOLANGCI_LINT):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
