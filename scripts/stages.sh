# shellcheck shell=bash
# Runs named stages, alone or side by side, and sums up how each ended.

stage_logs=$(mktemp -d)
trap 'rm -r "$stage_logs"' EXIT
exec 3>&1

# stage NAME COMMAND...
# Join stages with | to run them side by side: Ctrl-C reaches a pipeline, and no background job.
stage() {
  local log=$stage_logs/$1 began=$SECONDS verdict=passed
  echo "== $1: FAILED to end" >"$log.summary"
  "${@:2}" </dev/null 2>&1 | tee "$log" >&3 || verdict=FAILED
  {
    echo "== $1: $verdict, in $((SECONDS - began)) s"
    grep -E 'Tests run: .*Skipped: [0-9]+$|^(ℹ|#) (tests|pass|fail) |^[0-9]+ passed, ' "$log" || true
    [[ $verdict == passed ]] || failures "$log"
  } >"$log.summary"
}

# Node ends with each failure and its message, those of known bugs too. Other tools end with theirs.
failures() {
  awk '/^✖ failing tests/ { listed = 1; next }
    /^(test at|==) / { shown = 0 }
    listed && /^✖/ { shown = !/# known bug/ }
    shown' "$1" | head -n 80 | grep . || tail -n 40 "$1"
}

# Fails if any stage did.
sum_up() {
  echo
  cat "$stage_logs"/*.summary
  ! grep -q '^== .*: FAILED' "$stage_logs"/*.summary
}

# Work in simulated time takes only the processor time that tests on real clocks leave over.
in_spare_time() { nice -n 19 "$@"; }
