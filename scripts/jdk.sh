# shellcheck shell=bash

# Reads the JDK's release file, which is far quicker than starting it.
is_jdk_25() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  while read -r line; do
    [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)) && return 0
  done <"$1/release"
  return 1
}

# Points JAVA_HOME at a JDK 25 or later, or fails.
find_jdk() {
  local home on_path
  is_jdk_25 "${JAVA_HOME:-}" && return 0
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for home in "${on_path%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/{.sdkman/candidates/java/*,.jdks/*,.cache/lantern/jdk/lib/jvm}; do
    is_jdk_25 "$home" && export JAVA_HOME=$home && return 0
  done
  return 1
}

use_jdk() {
  find_jdk && return 0
  cat >&2 <<'END'
lantern: no JDK 25 found. Install one in any of these ways, or point JAVA_HOME at yours.
  Debian 13, Ubuntu   sudo apt install openjdk-25-jdk-headless
  macOS               brew install openjdk@25
  conda               conda create -p ~/.cache/lantern/jdk -c conda-forge openjdk=25
  any system          download it from https://adoptium.net
END
  exit 1
}

# For a JVM that plays a world on each core. A collection stops them all, so the heap starts large.
# journal/cheaper-ci.md has what each option gains.
simulator_options() {
  echo "-XX:+UseParallelGC -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders -Xms$(($(nproc) * 375))m"
}
