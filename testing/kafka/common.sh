# Sourced by the scripts of this directory. It changes to the repository's root, and ends all background jobs on exit.
set -euo pipefail
shopt -s inherit_errexit
cd "$(dirname "${BASH_SOURCE[0]}")/../.."

JAVA_HOME=$(bin/find-jdk)
export JAVA_HOME AWS_ACCESS_KEY_ID=epochstore AWS_SECRET_ACCESS_KEY=epochstore AWS_EC2_METADATA_DISABLED=true

readonly TIMEOUT_SECONDS=120
epochstore=${EPOCHSTORE:-bin/epochstore}
scratch_directory=$(mktemp -d)

clean_up() {
  local status=$?
  if [[ $status != 0 ]]; then tail -n 15 "$scratch_directory"/*.log >&2 || true; fi
  jobs -pr | xargs --no-run-if-empty kill 2>/dev/null || true
  wait
  rm -rf "$scratch_directory"
}
trap clean_up EXIT

wait_until() {
  local deadline=$((SECONDS + TIMEOUT_SECONDS))
  until "$@"; do
    if ((SECONDS > deadline)); then echo "timeout after $TIMEOUT_SECONDS s: $*" >&2; exit 1; fi
    sleep 0.2
  done
}

# Prints the address on the line "ready ..." of the log named $1, once it has one.
read_ready_address() {
  wait_until grep -qs '^ready ' "$scratch_directory/$1.log"
  grep -m 1 '^ready ' "$scratch_directory/$1.log" | grep -oE '127\.0\.0\.1:[0-9]+' | head -n 1
}

# Builds the Maven project testing/kafka/$1, and copies its dependencies to its target/dependency.
build_project() {
  local directory=testing/kafka/$1
  if [[ ! -e $directory/target/built || -n $(find "$directory" -type f -not -path '*/target/*' -newer "$directory/target/built") ]]; then
    rm -rf "$directory/target"
    mvn --batch-mode --quiet --file "$directory/pom.xml" compile dependency:copy-dependencies
    touch "$directory/target/built"
  fi
}

kafka_java=("$JAVA_HOME/bin/java" -Xmx1g -XX:+UseParallelGC -XX:ParallelGCThreads=2 --enable-native-access=ALL-UNNAMED
  -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp 'testing/kafka/broker/target/dependency/*')

# Usage: run_tool CLASS ARGUMENT...
run_tool() {
  "${kafka_java[@]}" "org.apache.kafka.tools.$1" "${@:2}"
}
