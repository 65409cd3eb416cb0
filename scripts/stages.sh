# shellcheck shell=bash
# Runs named stages, alone or side by side, and sums up how each ended.

set -o pipefail
stage_logs=$(mktemp -d)
trap 'rm -r "$stage_logs"' EXIT
exec 3>&1

# stage NAME COMMAND...
# Join stages with | to run them side by side: Ctrl-C reaches a pipeline, and no background job.
stage() {
  local log=$stage_logs/$1 began=$SECONDS verdict=passed TIMEFORMAT='%0U %0S' user system
  echo "== $1: FAILED to end" | tee "$log.summary" >"$log.failures"
  { time "${@:2}" </dev/null 2>&1 | tee "$log" >&3; } 2>"$log.time" || verdict=FAILED
  read -r user system < <(tail -n 1 "$log.time")
  {
    echo "== $1: $verdict, from $began s to $SECONDS s, with $((user + system)) s of processor time"
    if grep -q '^== ' "$log"; then
      # It has stages of its own, and has summed them up.
      sed -n '/^== /,$ { /^Failures:$/q; s/^./    &/p; }' "$log"
    else
      grep -E 'Tests run: .*Skipped: [0-9]+$|^(ℹ|#) (tests|pass|fail) |^[0-9]+ passed, ' "$log" || true
      slowest "$log"
    fi
  } >"$log.summary"
  rm "$log.failures"
  [[ $verdict == passed ]] || { echo "== $1: FAILED" && failures "$log"; } >"$log.failures"
}

# Reads "NAME (12ms)" from Node, "1.2s call NAME" from pytest, and "NAME (1.2 s)" from the others.
slowest() {
  sed -nE -e 's/^ *(✔|✖) (.*) \(([0-9]+)[0-9]{3}(\.[0-9]+)?ms\)$/\3 \2/p' \
    -e 's/^([0-9]+)\.[0-9]+s call +(.*)/\1 \2/p' \
    -e 's/^ *(--- [A-Z]+: )?(.*) \(([0-9]+)(\.[0-9]+)? ?s\)$/\3 \2/p' "$1" |
    sort -rn | uniq | awk 'NR <= 10 && $1 > 0 { time = $1; $1 = ""; printf "%7d s %s\n", time, $0 }'
}

# Names every test, seed and mutant that failed, with the start of its message. Node and Maven end
# with a list of those. If the log names none, shows how it ends.
failures() {
  sed '1,/^Failures:$/d' "$1" | grep . ||
    awk '/^(✖ failing tests|\[ERROR\] (Failures|Errors|Crashed tests)): *$/ { listed = 1 }
      /^\[INFO\]/ { listed = room = 0 }
      listed && /^(test at|\[ERROR\]) / { room = 8 }
      /^(FAILED|ERROR|NOT CAUGHT:) |^seed [0-9]+[ :]|--- FAIL: / { room = 1 }
      NF && room-- > 0 { print substr($0, 1, 400) }' "$1" | grep . ||
    tail -n 40 "$1"
}

# Fails if any stage did.
sum_up() {
  echo
  cat "$stage_logs"/*.summary
  compgen -G "$stage_logs/*.failures" >/dev/null || return 0
  printf '\nFailures:\n'
  cat "$stage_logs"/*.failures
  return 1
}

# Work in simulated time takes only the processor time that tests on real clocks leave over.
in_spare_time() { nice -n 19 "$@"; }
