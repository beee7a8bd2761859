# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository root.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Debian's interpreter, which finds the python3-* packages whatever PATH holds.
readonly PYTHON=/usr/bin/python3
# The stages of scripts/build.
readonly OPTIMIZED_DIRECTORY=build/optimized
readonly OPTIMIZED_PROGRAM=$OPTIMIZED_DIRECTORY/use/holdfast

run_python() {
  "$PYTHON" "$@"
}

# Prints the installed packages and those that they provide, as another vendor's nodejs does npm.
list_installed_packages() {
  dpkg-query --show --showformat='${db:Status-Status},${Package},${Provides}\n' |
    sed --quiet 's/ ([^)]*)//g; s/^installed,//p' | tr --squeeze-repeats ', ' '\n'
}

list_missing_packages() {
  sed 's/#.*//' scripts/packages.txt | xargs --max-args=1 |
    grep --invert-match --line-regexp --fixed-strings --file=<(list_installed_packages) || true
}

install_missing_packages() {
  if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian: install the equivalents of scripts/packages.txt yourself." >&2
    return
  fi
  local packages
  mapfile -t packages < <(list_missing_packages)
  ((${#packages[@]} > 0)) || return 0
  echo "Installing ${packages[*]}" >&2
  if ((EUID == 0)); then
    scripts/install-packages "${packages[@]}" >&2
  elif command -v sudo >/dev/null; then
    sudo scripts/install-packages "${packages[@]}" >&2
  else
    echo "sudo is missing. Run as root: $PWD/scripts/install-packages ${packages[*]}" >&2
    return 1
  fi
}

# Prints the number of parallel jobs: one per core, with 1.5 GiB of memory each. JOBS overrides it.
get_job_count() {
  local memory_kib cgroup_limit job_count
  memory_kib=$(awk '$1 == "MemAvailable:" { print $2 }' /proc/meminfo)
  cgroup_limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $cgroup_limit =~ ^[0-9]+$ ]] && ((cgroup_limit / 1024 < memory_kib)); then
    memory_kib=$((cgroup_limit / 1024))
  fi
  job_count=$((memory_kib / (1536 * 1024)))
  job_count=$((job_count < $(nproc) ? job_count : $(nproc)))
  echo "${JOBS:-$((job_count > 0 ? job_count : 1))}"
}

configure_build() {
  install_missing_packages
  if [[ ! -f build/build.ninja && ! -f build/Makefile ]]; then
    cmake -S . -B build -G Ninja --log-level=WARNING >&2
  fi
}

# Usage: build_target TARGET
build_target() {
  configure_build
  cmake --build build --parallel "$(get_job_count)" --target "$1" >&2
}

# Prints a hash of the inputs of the profile-guided build.
compute_source_fingerprint() {
  {
    c++ --version
    find CMakeLists.txt cmake src scripts/build bench/workload python/holdfast_tools/training.* \
      -type f -print0 | LC_ALL=C sort --zero-terminated | xargs --null sha256sum
  } | sha256sum
}

is_optimized_program_current() {
  [[ -f $OPTIMIZED_PROGRAM ]] &&
    cmp --quiet "$OPTIMIZED_DIRECTORY/fingerprint" <(compute_source_fingerprint)
}

copy_optimized_program() {
  # A running cluster may be executing build/holdfast, so the file is replaced, not overwritten.
  cmp --quiet "$OPTIMIZED_PROGRAM" build/holdfast ||
    cp --remove-destination "$OPTIMIZED_PROGRAM" build/holdfast
  echo "build/holdfast is the profile-guided build." >&2
}

# Leaves the profile-guided program in build/holdfast if scripts/build made one from these sources,
# and otherwise builds the plain program.
update_program() {
  configure_build
  if is_optimized_program_current; then copy_optimized_program; else build_target holdfast; fi
}

# Usage: build_with_sanitizer address|thread TARGET
# Builds in build-address or build-thread. The former also has UBSan and libFuzzer's instrumentation.
build_with_sanitizer() {
  local options=(-DHOLDFAST_SANITIZER=thread)
  if [[ $1 == address ]]; then
    options=("-DHOLDFAST_SANITIZER=address,undefined" -DHOLDFAST_LIBFUZZER=ON)
  fi
  install_missing_packages
  CC=clang-19 CXX=clang++-19 cmake -S . -B "build-$1" -G Ninja --log-level=WARNING "${options[@]}" >&2
  cmake --build "build-$1" --parallel "$(get_job_count)" --target "$2" >&2
}
