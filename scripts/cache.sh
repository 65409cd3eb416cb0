# shellcheck shell=bash
# The JDK's ahead-of-time cache holds Lantern's classes, ready linked, and a profile of its methods.
# It fits one build of Lantern and one of the JDK, so each installation makes its own.

cache_of() {
  local sum _
  # The JVM knows a jar by its size and time, so unpacking the same build again can outdate it too.
  read -r sum _ < <({ cat "$JAVA_HOME/release" "$1/lantern.jar" && date -r "$1/lantern.jar" +%s; } | cksum)
  echo "$1/lantern-$sum.aot"
}

# Replicas that are running keep the old file mapped, so it is replaced and never written over.
prepare() (
  file=$(cache_of "$1") work=$1/training
  finish_if_prepared() {
    [[ -f $file ]] || return 0
    echo "lantern: prepared; replicas and gateways will start with $file" >&2
    exit 0
  }
  finish_if_prepared
  take_lock "$work.lock" "cannot write to $1; run this as its owner"
  trap 'rm -rf "$work" "$work.lock"' EXIT
  finish_if_prepared # Whoever had the lock has made it.
  echo "lantern: training the JVM, so that replicas and gateways start fast" >&2
  rm -rf "$work"
  mkdir "$work"
  # The cache may be made in an image and used on another processor, so it must hold no machine
  # code. Before 25.0.5 the JDK does not check (JDK-8388703).
  status=0
  "$JAVA_HOME/bin/java" "@$1/jvm.options" -Xmx1g -XX:+UseG1GC "-XX:AOTCacheOutput=$work/new.aot" \
    -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching \
    "-Dlantern.launcher=$2" -jar "$1/lantern.jar" prepare "$work" >"$work/log" 2>&1 </dev/null || status=$?
  ((status == 0)) || grep -m 1 -A 20 ' ERROR ' "$work/log" >&2 || grep -vF '[aot]' "$work/log" | tail -n 20 >&2 || true
  if [[ ! -s $work/new.aot ]]; then
    echo "lantern: the training failed; Lantern runs without it, but starts more slowly" >&2
    exit 1
  fi
  # The JVM writes the cache however the training ends, and what it has learnt by then is of use.
  ((status == 0)) || echo "lantern: the training ended early (status $status), so its cache may help less" >&2
  chmod a+r "$work/new.aot"
  mv "$work/new.aot" "$file"
  for old in "$1"/lantern-*.aot; do [[ $old == "$file" ]] || rm -f "$old"; done
  finish_if_prepared
)
