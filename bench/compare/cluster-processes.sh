# shellcheck shell=bash disable=SC2154
# Starts, finds and stops the JVMs of a peer's cluster. The script that sources this file defines
# USAGE, directory, java_command and server_class_path.

readonly START_TIMEOUT_SECONDS=180

exit_with_usage() {
  echo "$USAGE" >&2
  exit 2
}

exit_with_error() {
  echo "error: $*" >&2
  exit 1
}

find_java() {
  local java_home
  for java_home in ${HBASE_JAVA_HOME:+"$HBASE_JAVA_HOME"} /usr/lib/jvm/*; do
    if grep -qs '^JAVA_VERSION="17[."]' "$java_home/release"; then
      echo "$java_home/bin/java"
      return
    fi
  done
  exit_with_error "HBase 2.6 and Cassandra 5.0 need a JDK 17. Install one, or set HBASE_JAVA_HOME."
}

# Prints the start time of process id $1, or nothing once all of its threads have exited. The command
# line cannot identify a process: it is absent before the exec, and while sockets are still closing.
get_start_time() {
  local fields
  read -ra fields 2>/dev/null <"/proc/$1/stat" || return 0
  # Fields 3, 20 and 22 are the state, the thread count and the start time.
  [[ ${fields[2]} == Z && ${fields[19]} == 1 ]] || echo "${fields[21]}"
}

# Prints the id of the process named $1 if it runs. The start time detects a reused id.
get_pid() {
  local pid start_time
  read -r pid start_time <"$directory/pids/$1"
  [[ -n $start_time && $(get_start_time "$pid") == "$start_time" ]] && echo "$pid"
}

list_pids() {
  local pid_file
  for pid_file in "$directory"/pids/*; do
    [[ ! -e $pid_file ]] || get_pid "${pid_file##*/}" || true
  done
}

# Usage: start_process NAME HEAP_SIZE JAVA_ARGUMENT...
start_process() {
  nohup "${java_command[@]}" "-Xms$2" "-Xmx$2" -Dlog.level=INFO \
    -XX:+ParallelRefProcEnabled -XX:+UseTransparentHugePages -cp "$server_class_path" "${@:3}" \
    </dev/null >"$directory/logs/$1.log" 2>&1 &
  echo "$! $(get_start_time $!)" >"$directory/pids/$1"
}

# Usage: exit_with_log NAME PROBLEM
exit_with_log() {
  tail -n 20 "$directory/logs/$1.log" >&2
  exit_with_error "$1 $2; see $directory/logs/$1.log"
}

# Usage: wait_for_log_line NAME TEXT
wait_for_log_line() {
  local pid_file
  until sleep 0.2 && grep -sqF "$2" "$directory/logs/$1.log"; do
    for pid_file in "$directory"/pids/*; do
      get_pid "${pid_file##*/}" >/dev/null || exit_with_log "${pid_file##*/}" "exited during the start"
    done
    ((SECONDS < START_TIMEOUT_SECONDS)) || exit_with_log "$1" "was not ready after $SECONDS s"
  done
}

stop_cluster() {
  list_pids | xargs --no-run-if-empty kill -KILL
  while [[ -n $(list_pids) ]]; do sleep 0.1; done
}
