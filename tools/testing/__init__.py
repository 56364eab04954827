"""The parts of tools/test. See journal/test-runner.md for the design."""
