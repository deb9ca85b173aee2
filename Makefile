RATE ?= 80000
DURATION ?= 60s
# CPU lists such as 0-7.
SERVER_CPUS ?=
CLIENT_CPUS ?=
# Further options of `regionstore bench fleet` and of `regionstore cluster start`.
BENCH_ARGS ?=
CLUSTER_ARGS ?=
# Options of bench/compare/run.
COMPARE_ARGS ?=

.PHONY: build jar dist demo test bench compare format docs clean

build: jar
	@bin/regionstore cluster record-aot-cache

jar:
	@scripts/build-distribution

dist:
	@scripts/build-tarball

demo: build
	@bin/regionstore demo $(CLUSTER_ARGS)

test:
	@scripts/run-tests

bench: build
	@$(if $(CLIENT_CPUS),taskset --cpu-list $(CLIENT_CPUS)) bin/regionstore bench local \
		$(if $(SERVER_CPUS),--cpus $(SERVER_CPUS)) $(CLUSTER_ARGS) \
		-- --rate $(RATE) --duration $(DURATION) $(BENCH_ARGS)

compare: build
	@bench/compare/run $(COMPARE_ARGS)

format:
	@scripts/maven --quiet spotless:apply

docs: jar
	bin/regionstore settings >docs/reference/configuration.md

clean:
	rm -rf .build target */target */*/target bench/compare/*/target bench/compare/*/*/target
