# shellcheck shell=bash

# take_lock FILE COMPLAINT: waits for it, or complains if its folder cannot be written.
# The lock is a link to its holder's pid: made in one step, and macOS has no flock.
take_lock() {
  local holder
  until ln -s "$$" "$1" 2>/dev/null; do
    if holder=$(readlink "$1"); then
      kill -0 "$holder" 2>/dev/null || [[ $(readlink "$1") != "$holder" ]] || rm -f "$1"
      sleep 0.2
    elif [[ ! -w ${1%/*} ]]; then
      echo "lantern: $2" >&2
      exit 1
    fi
  done
}
