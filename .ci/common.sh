# shellcheck shell=bash
# Tools, timed steps and background jobs for the scripts in this directory. They source it from the repository's root.

readonly linter_version=2.15.0 gotestsum_version=1.13.0
tool_directory="$(go env GOPATH)/bin"
export PATH="$tool_directory:$PATH"
log_directory=$(mktemp -d -t reelstore-ci.XXXXXX)
export SIMULATION_TRACES=${SIMULATION_TRACES:-$log_directory/traces}
touch "$log_directory/steps"
trap finish_run EXIT

# install_go_tool PACKAGE VERSION
install_go_tool() {
	if ! go version -m "$tool_directory/${1##*/}" 2>/dev/null | grep -E "^\smod\s.*\sv$2\s" >/dev/null; then
		GOBIN="$tool_directory" go install "$1@v$2"
	fi
}

install_linter() { install_go_tool github.com/golangci/golangci-lint/v2/cmd/golangci-lint "$linter_version"; }

install_gotestsum() { install_go_tool gotest.tools/gotestsum "$gotestsum_version"; }

# run_step NAME COMMAND... records the duration and the result of COMMAND. It always succeeds: see wait_for_steps.
run_step() {
	local step_name=$1 started_at=$SECONDS result=ok
	shift
	echo "==> $step_name: $*"
	set +e # As the condition of an if or of ||, COMMAND would run without errexit.
	(
		set -e
		"$@"
	) 2>&1 | tee "$log_directory/$step_name.log"
	[[ ${PIPESTATUS[0]} -eq 0 ]] || result=FAILED
	set -e
	printf '%-22s %-6s %5d s, from %4d s\n' "$step_name" "$result" $((SECONDS - started_at)) "$started_at" | tee -a "$log_directory/steps" | sed 's/^/<== /'
}

# run_tests COMMAND... runs a go test command as a step's command. It prints a line for each package, and then the failures.
run_tests() {
	gotestsum --format standard-quiet --hide-summary skipped --jsonfile "$log_directory/$step_name.json" --raw-command -- "$@" -json
}

# start_job COMMAND... runs COMMAND in the background, and prints its output in one piece when it ends.
start_job() {
	set -m # The job gets its own process group, and does not ignore SIGINT.
	(
		output=$("$@" 2>&1)
		flock "$log_directory" cat <<<"$output"
	) </dev/null &
	set +m
}

list_failed_steps() { awk '$2 == "FAILED" { print $1 }' "$log_directory/steps"; }

# wait_for_steps waits for all jobs, and exits if one of them or a step has failed.
wait_for_steps() {
	local job
	for job in $(jobs -p); do wait "$job"; done
	[[ -z $(list_failed_steps) ]] || exit 1
}

print_slowest_tests() {
	local events
	for events in "$log_directory"/*.json; do
		[[ -f $events ]] || continue
		printf '\nSlowest tests of %s:\n' "$(basename "$events" .json)"
		gotestsum tool slowest --jsonfile "$events" --num 8 | sed "s,^$(go list -m)/,  ,"
	done
}

# print_failures repeats each failed step's first error messages and the names of its failed tests, or else the end of its output.
print_failures() {
	local name
	for name in $(list_failed_steps); do
		printf '\nFAILED: %s, see %s\n' "$name" "$log_directory/$name.log"
		grep -E -m 3 -A 5 '^(panic:|fatal error:|SIG[A-Z]+:|ThreadSanitizer|WARNING: DATA RACE)|Error Trace:|safety violation:|no progress:' "$log_directory/$name.log" | cut -c 1-300
		grep '^=== FAIL' "$log_directory/$name.log" || tail -n 30 "$log_directory/$name.log"
	done
}

finish_run() {
	local status=$? job
	set +e
	for job in $(jobs -p); do kill -- "-$job" 2>/dev/null; done
	print_slowest_tests
	printf '\nSteps:\n%s\nTotal: %d s on %d cores\n' "$(sed 's/^/  /' "$log_directory/steps")" "$SECONDS" "$(nproc)"
	print_failures
	[[ $status -ne 0 ]] || rm -rf "$log_directory"
	exit "$status"
}
