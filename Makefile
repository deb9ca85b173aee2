.PHONY: test format

test:
	@scripts/run-tests

format:
	@scripts/maven --quiet spotless:apply
