# shellcheck shell=bash

# Goes by contents, since a copy or a checkout changes file times and a deletion changes none.
fingerprint() (
  cd "$1" || exit
  export LC_ALL=C
  find pom.xml {server,outbox,lab,clients/java}/{pom.xml,src/main} server/jvm.options \
    -type f ! -name '.*' -exec cksum {} + | sort | cksum
)

is_built() {
  local built
  [[ -f $1/fingerprint ]] && read -r built <"$1/fingerprint" && [[ $built == "$2" ]]
}

# Replicas that are running keep the old files open, so those are unlinked and never written over.
build() {
  local root=$1 app=$2 target=$1/server/target module
  if ! command -v mvn >/dev/null; then
    echo "lantern: building needs Maven: sudo apt install maven, or brew install maven" >&2
    exit 1
  fi
  echo "lantern: building (the first time, this downloads the libraries)" >&2
  rm -rf "${root:?}"/{server,outbox,lab}/target/{lib,lantern*.jar} "$app.new"
  (cd "$root" && mvn -B -q -Dmaven.test.skip package) >&2 </dev/null
  mkdir -p "$app.new/tools"
  mv "$target/lib" "$target/lantern.jar" "$app.new"
  for module in outbox lab; do
    mv "$root/$module"/target/{lib/*,"lantern-$module.jar"} "$app.new/tools"
  done
  cp "$root/server/jvm.options" "$app.new"
  rm -rf "$app"
  mv "$app.new" "$app"
}

build_if_changed() {
  local root=$1 app=$2 wanted
  wanted=$(fingerprint "$root")
  is_built "$app" "$wanted" && return 0
  mkdir -p "${app%/*}"
  take_lock "$app.lock" "the sources changed, and ${app%/*} cannot be written"
  (
    trap 'rm -f "$app.lock"' EXIT
    is_built "$app" "$wanted" && exit 0
    build "$root" "$app"
    echo "$wanted" >"$app/fingerprint"
  )
}
