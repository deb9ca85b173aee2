# The checks of scripts/run-tests, as jobs that run in parallel. See docs/internals/testing.md.
#
# Maven starts a module only after the static checks and tests of its dependencies, which serializes
# the slowest ones. So one quick build comes first, and each module's tests then get their own Maven.

SHELL := bash
.SILENT:

SIMULATION_RUN_COUNT ?= $(shell echo $$((64 * $(CORE_COUNT))))

# The slowest modules start first. The job `build` runs the tests of runtime.
SLOW_MODULES := tools/cli testing/fault-test server/coordinator testing/gateway-test \
  connectors/kafka connectors/spark engine/storage engine/file-service bench/workload server/master
MODULES := $(SLOW_MODULES) \
  $(filter-out $(SLOW_MODULES) common/runtime,client $(subst /src/test,,$(wildcard */*/src/test)))
MAVEN := scripts/maven --quiet

ifdef CI
CI_JOBS := install-tools test-tarball test-released-client test-alerts
MODULES += bench/compare/driver
MAVEN += --activate-profiles compare
endif

MODULE_JOBS := $(addprefix test-,$(MODULES))

# $(call run_tests,MODULE,PATTERN) changes no compiled class. The phase `compile` does nothing, but
# lets Maven resolve the other modules from their class directories.
run_tests = $(MAVEN) -Dquick -Dmaven.main.skip -Dmaven.resources.skip -Dprotobuf.skip \
  --projects $1 --also-make -Dtest='$2' compile surefire:test
get_test_pattern = io/regionstore/$(notdir $(wildcard $1/src/test/java/io/regionstore/*))/**/*Test
comma := ,
report_time = && echo "$@ passed in $$SECONDS s"

.PHONY: all build check-code check-mutants test-start-host simulate-cluster $(MODULE_JOBS) $(CI_JOBS)
all: build check-code check-mutants test-start-host $(CI_JOBS) simulate-cluster $(MODULE_JOBS)

# Running a few tests downloads the test engine once, before the jobs that share it start.
build:
	$(MAVEN) -Dquick --threads 1C -Dtest='$(call get_test_pattern,common/runtime)' verify $(report_time)

# The formatter check, Error Prone and NullAway.
check-code:
	$(MAVEN) --threads 1C --fail-at-end -Doutput.directory=target/checked test-compile $(report_time)

# Each patch applies by itself. Running their tests is left to testing/mutants/run.
check-mutants:
	exit_code=0; \
	for patch in testing/mutants/*.patch; do \
	  git apply --check "$$patch" || { echo "error: $$patch no longer applies"; exit_code=1; }; \
	done; \
	((exit_code == 0)) $(report_time)

test-start-host:
	scripts/test-start-host $(report_time)

# The two longest jobs divide their test classes among JVMs, which cannot share jqwik's database.
# The argument is the number of cores per additional JVM.
get_fork_options = -DforkCount=$(shell echo $$((1 + $(CORE_COUNT) / $1))) -Djqwik.database=
test-testing/fault-test: FORK_OPTIONS := $(call get_fork_options,10)
test-tools/cli: FORK_OPTIONS := $(call get_fork_options,24)

$(MODULE_JOBS): test-%: build
	$(call run_tests,$*,$(call get_test_pattern,$*)$(comma)!ClusterSimulationTest) $(FORK_OPTIONS) \
	  $(report_time)

# This job saturates all cores, so it yields to the tests that run in real time. Stack traces take
# a tenth of its time, and the replay of a failed seed has them.
simulate-cluster: build
	nice -n 19 $(call run_tests,testing/fault-test,ClusterSimulationTest) \
	  -Dsimulation.run-count=$(SIMULATION_RUN_COUNT) \
	  -DtempDir=surefire-simulation -Djqwik.database=target/simulation.jqwik \
	  -Dtest.heap-size=$$((1024 + 128 * $(CORE_COUNT)))m \
	  -Dtest.jvm-options='-XX:+UseParallelGC -XX:-StackTraceInThrowable' $(report_time)

ifdef CI
test-testing/gateway-test test-server/monitoring test-server/s3 test-tools/cli: install-tools

install-tools:
	.ci/install-tools $(report_time)

# The other tests run from class directories, so this covers the jar and the scripts around it.
test-tarball:
	scripts/test-tarball $(report_time)

test-released-client:
	scripts/test-released-client $(report_time)

test-alerts: install-tools
	PATH="$$PWD/.build/tools:$$PATH" scripts/test-alerts $(report_time)
endif
