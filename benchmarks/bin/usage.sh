# shellcheck shell=bash
# The shell scripts of this folder read this file first. It answers --help with the comment at the script's top.

describe() {
  sed -n '1d; /^#/!q; s/^# \?//p' "$0"
}

# Ends a script that was called wrongly.
usage() {
  describe >&2
  exit 2
}

if [[ ${1:-} == --help || ${1:-} == -h ]]; then
  describe
  exit
fi
