# shellcheck shell=bash
# Functions that the scripts share. Sourcing this file changes to the root of the checkout.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Prints the packages in the given sections of packages.txt that are not installed.
list_missing_packages() {
  local architecture
  architecture=$(dpkg --print-architecture)
  comm -23 \
    <(awk -v sections=" $* ${*/%/-$architecture} " \
      '/^\[/ { selected = index(sections, " " substr($0, 2, length($0) - 2) " "); next }
       selected && /^[a-z0-9]/ { print $1 }' scripts/packages.txt | sort -u) \
    <(dpkg-query --show --showformat '${db:Status-Status} ${Package}\n' | awk '$1 == "installed" { print $2 }' | sort -u)
}

# Installs the given sections of packages.txt. Requires root only if a package is missing.
install_packages() {
  local packages
  mapfile -t packages < <(list_missing_packages "$@")
  ((${#packages[@]} > 0)) || return 0
  if ((EUID != 0)); then
    echo "Debian packages are missing. Install them, then run this script again:" >&2
    echo "  sudo apt-get update && sudo apt-get install --no-install-recommends ${packages[*]}" >&2
    exit 2
  fi
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${packages[@]}"
}

# Installs the npm packages of the MAVLink session test in build/node, unless they are current.
install_node_packages() {
  local source=tests/system/mavlink
  if ! command -v npm >/dev/null; then install_packages node; fi
  cmp --silent "$source/package-lock.json" build/node/installed.json && return 0
  mkdir -p build/node
  cp "$source"/package{,-lock}.json build/node
  npm ci --prefix build/node --ignore-scripts --no-audit --no-fund --loglevel=error
  cp "$source/package-lock.json" build/node/installed.json
}

readonly arm64_sysroot=$PWD/build/arm64-sysroot

# Installs the cross compiler, and unpacks Debian's arm64 libraries in $arm64_sysroot. The host's libraries are not changed.
install_arm64_sysroot() {
  local libraries target link
  install_packages build arm64
  libraries=$(grep -E -- '^[a-z0-9].*-dev$' scripts/packages.txt | grep -vx -e dpkg-dev -e libipsec-mb-dev | paste -sd,)
  [[ $(cat "$arm64_sysroot/packages" 2>/dev/null) != "$libraries" ]] || return 0
  rm -rf "$arm64_sysroot"
  mkdir -p "$arm64_sysroot"
  mmdebstrap --quiet --variant=extract --architectures=arm64 --include="libstdc++-12-dev,$libraries" bookworm "$arm64_sysroot"
  # An absolute symbolic link would resolve to a file of the host.
  find "$arm64_sysroot" -type l -lname '/*' -printf '%l\0%p\0' |
    while read -rd '' target && read -rd '' link; do ln -sfnr "$arm64_sysroot$target" "$link"; done
  echo "$libraries" >"$arm64_sysroot/packages"
}

# Prints what the namespace lab requires and this process lacks, or nothing.
get_missing_lab_requirement() {
  if ((EUID != 0)); then
    echo "root privileges"
  elif [[ ! -c /dev/net/tun ]]; then
    echo "a TUN device (/dev/net/tun)"
  elif ! unshare --net --mount --pid --time --fork true 2>/dev/null; then
    echo "permission to create network, mount, PID and time namespaces"
  fi
}

check_lab_requirements() {
  local requirement
  requirement=$(get_missing_lab_requirement)
  [[ -n $requirement ]] || return 0
  echo "$0 requires $requirement." >&2
  exit 2
}

# Usage: build_project PRESET BUILD_DIRECTORY [CMAKE_OPTION...]
build_project() {
  cmake --preset "$1" -B "${@:2}" --log-level=WARNING
  cmake --build "$2" --parallel "$(nproc)"
}
