"""GATE: only waits there."""

import sys

import gate

gate.wait(sys.argv[1])
