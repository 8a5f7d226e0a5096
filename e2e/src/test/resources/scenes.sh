# shellcheck shell=bash
# What each of the manual's commands takes for granted, and how to tell that it worked.
# ManualIT sets $EXAMPLE (see Example.script), $CHECKOUT, $MACHINE and $PORT, and calls play in an empty folder.

# Prints the scene for $EXAMPLE, or nothing if there is none.
scene() {
  local name='^(\./)?waypost [a-z]+( [a-z][a-z-]*)*$'
  case $EXAMPLE in
    *'mvn '* | npm\ * | comparisons/run\ *) echo in_a_checkout ;;
    GET\ * | PUT\ * | POST\ * | DELETE\ *) echo as_a_request ;;
    *'systemctl enable'*) echo as_a_service ;;
    'helm template '*) echo with_the_chart ;;
    *'--archive s3://'*) echo with_an_archive ;;
    *s3://*) echo with_a_bucket ;;
    *--restore*) echo after_a_backup ;;
    *--upgrade-from*) echo with_an_earlier_jar ;;
    *'keys rotate-admin') echo with_a_cluster ;;
    *'waypost node '*--join*) echo on_three_machines ;;
    *'cluster override --data'*) echo after_a_copy ;;
    *'cluster up --'*) echo as_it_is ;;
    *'cluster down --dir'*) echo after_cluster_up ;;
    *'cluster drain '* | *'cluster remove '*) echo with_a_spare_node ;;
    *--slice*--start*) echo in_two_slices ;;
    *'waypost check DIR'*) echo after_faults ;;
    *--url* | *'waypost retention --'*) echo with_a_cluster ;;
    *'waypost bench '* | *'waypost faults '* | *'waypost demo '* | 'openssl rand '*) echo as_it_is ;;
    'waypost replay --zones FILE --positions FILE') echo with_two_files ;;
    'waypost replay --strict') echo with --zones zones.csv --positions FILE ;;
    'waypost operators create --strict') echo with acme ;;
    'waypost sinks redeliver --from') echo with_a_sink ;;
    *) if [[ $EXAMPLE =~ $name ]]; then echo only_a_name; fi ;;
  esac
}

play() {
  trap clean_up EXIT
  set -x
  if [[ $EXAMPLE == *'--files DIR'* ]]; then waypost simulate day --scale 0.0001 --duration 2m --out DIR; fi
  printf 'id,lat,lon,radius_m\ndepot,52,21,100\n' >zones.csv
  printf 'device,seq,lat,lon\ntruck,1,52,21\n' >FILE
  eval "$(scene)"
}

# A node that has stopped leaves its file, and its id may be another process's by now.
running_nodes() {
  find "$(pwd -P)" -name 'node-*.pid' | while read -r file; do
    if grep -qsaF -- "${file%.pid}" "/proc/$(<"$file")/cmdline"; then cat "$file"; fi
  done
}

clean_up() {
  # shellcheck disable=SC2046 # One word for each process.
  kill $(jobs -p) $(running_nodes) 2>/dev/null || true
  wait
}

as_it_is() { eval "$EXAMPLE"; }

only_a_name() { eval "$EXAMPLE --help" | grep -E "^Usage: $(cut -d' ' -f1-3 <<<"${EXAMPLE#./}")"; }

start() {
  waypost cluster up --dir "$1" --nodes "$2" --port "$PORT" --wait
  # shellcheck disable=SC1091 # It was written just now.
  source "$1/env"
}

fill() { waypost zones import zones.csv; waypost send FILE --wait; }
is_filled() { waypost alerts | grep '"device":"truck"'; }

with_two_files() { eval "${EXAMPLE/FILE/zones.csv}" | grep enter; }
with_a_cluster() { start fleet 1; as_it_is; }
with_a_spare_node() { start fleet 4; fill; as_it_is; is_filled; }
after_cluster_up() { start "$MACHINE/tmp/fleet" 1; as_it_is; if curl -s "$WAYPOST_URL/healthz"; then false; fi; }
after_faults() { waypost faults --count 1 --only kill --scale 0.0001 --out DIR; as_it_is; }

with_an_earlier_jar() { mkdir OLD; cp "$CHECKOUT/cli/target/waypost.jar" OLD; as_it_is; }

# The text gives only the part of a command that it is about, and these are the other arguments.
with() { EXAMPLE+=" $*"; with_a_cluster; }

with_a_sink() {
  start fleet 1
  waypost sinks add webhook "$WAYPOST_URL/healthz"
  eval "$EXAMPLE start $(waypost sinks list | jq -r .id)"
}

as_a_request() {
  start fleet 1; fill
  api() { curl -sS --fail-with-body -H "Authorization: Bearer $WAYPOST_KEY" "$WAYPOST_URL$1" "${@:2}"; }
  local method=${EXAMPLE%% *} path=${EXAMPLE#* } body=()
  case $EXAMPLE in
    *'/v1/devices/{id}'*) path=${path/'{id}'/truck} ;;
    *'/v1/zones/{id}'*) path=${path/'{id}'/depot} ;;
    *'/v1/edits/{id}'*) path=${path/'{id}'/$(api /v1/zones/depot -X DELETE | jq -r .edit)} ;;
    'POST /v1/erasures') body=(-d '{"device": "truck"}') ;;
    *'/v1/erasures/{id}') path=${path/'{id}'/$(api /v1/erasures -d '{"device": "truck"}' | jq -r .id)} ;;
    'DELETE /v1/operators/{name}') path=/v1/operators/default ;;
    'POST /v1/recomputations') body=(-d '{"from": "2026-03-01", "to": "2026-04-01"}') ;;
    *recomputation*'{id}'*) path=${path/'{id}'/$(waypost recompute start --from 2026-03-01 --to 2026-04-01)} ;;
    'POST /v1/positions') body=(--data-binary @FILE) ;;
    'POST /v1/zones') body=(--data-binary @zones.csv) ;;
    *' /v1/sinks/{id}/'*)
      path=${path/'{id}'/$(api /v1/sinks -d "{\"url\": \"$WAYPOST_URL/healthz\"}" | jq -r .id)}
      if [[ $path == */headers ]]; then body=(-d '{"headers": {"X-Api-Key": "3f9c2a"}}'); fi
      ;;
    'POST /v1/sinks') body=(-d "{\"url\": \"$WAYPOST_URL/healthz\"}") ;;
    'PUT /v1/retention') body=(-d '{"positions_s": 86400}') ;;
  esac
  api "$path" -X "$method" "${body[@]}"
}

after_a_copy() {
  local data=$MACHINE/var/lib/waypost
  start fleet 1; fill; waypost cluster down --dir fleet
  mkdir -p "${data%/*}"; cp -a fleet/node-0 "$data"
  as_it_is
  rm -r fleet/node-0; mv "$data" fleet/node-0
  start fleet 1; is_filled
}

in_two_slices() {
  start fleet 3
  local line slice slices start
  while read -r line; do
    start=$(date -u -d '20 seconds' +%FT%TZ) slices=()
    for slice in 0/2 1/2; do
      eval "$(sed -E "s|--slice \S+|--slice $slice|; s|--start \S+|--start $start|" <<<"$line")" &
      slices+=($!)
    done
    for slice in "${slices[@]}"; do wait "$slice"; done
  done <<<"$EXAMPLE"
}

# Runs $1 on each of three machines, with that machine's address and root folder.
on_each_machine() {
  local n
  for n in 1 2 3; do
    EXAMPLE=${EXAMPLE/--listen 127.0.0.1/--listen 127.0.0.$n} MACHINE=$PWD/machine-$n "$1"
  done
  export WAYPOST_URL=http://127.0.0.2:$PORT
  timeout 120 sh -c "until curl -fs $WAYPOST_URL/readyz; do sleep 0.2; done"
  WAYPOST_KEY=$(<machine-2/var/lib/waypost/admin.key)
  export WAYPOST_KEY
  waypost cluster status --json | jq -e '.nodes | length == 3'
}

in_the_background() { eval "exec $EXAMPLE" & }

on_three_machines() {
  openssl rand -hex 32 >secret
  on_each_machine in_the_background
  fill; is_filled
}

start_a_store() {
  local s3=$((PORT + 30))
  unset "${!AWS_@}"
  export AWS_ENDPOINT_URL=http://127.0.0.1:$s3 AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=secret
  export AWS_EC2_METADATA_DISABLED=true AWS_CONFIG_FILE=$PWD/none AWS_SHARED_CREDENTIALS_FILE=$PWD/none
  "$CHECKOUT/testing/seaweedfs" store "$s3" >store.log 2>&1 &
  curl -sf --retry 60 --retry-delay 1 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 --user tester:secret \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X PUT "$AWS_ENDPOINT_URL/backups"
}

with_an_archive() {
  start_a_store; start fleet 1; fill
  eval "${EXAMPLE/24h/1s}"
  until curl -s "$WAYPOST_URL/metrics" | grep '^waypost_archive_size_bytes.* [1-9]'; do sleep 1; done
  is_filled
}

with_a_bucket() {
  start_a_store
  start fleet 1; fill
  eval "exec $(head -1 <<<"$EXAMPLE")" &
  until curl -s "$WAYPOST_URL/metrics" | grep '^waypost_backup_age_seconds.* [0-9]'; do kill -0 $!; sleep 1; done
  kill $!
  waypost cluster down --dir fleet; rm -r fleet

  eval "$(tail -1 <<<"$EXAMPLE")"
  start restored 3; is_filled
}

after_a_backup() {
  start fleet 1; fill; waypost backup saved; waypost cluster down --dir fleet
  eval "$(head -1 <<<"$EXAMPLE")"
  start restored 3; is_filled; waypost cluster down --dir restored

  for n in 1 2 3; do mkdir -p "machine-$n/mnt" && cp -r saved "machine-$n/mnt"; done
  openssl rand -hex 32 >secret
  EXAMPLE=$(tail -1 <<<"$EXAMPLE") on_each_machine in_the_background
  is_filled
}

as_a_service() {
  openssl rand -hex 32 >secret
  cp "$CHECKOUT"/cli/target/waypost-*.tar.gz .
  on_each_machine install_the_service
  fill; is_filled
}

# No systemd runs here. Its tools check and enable the unit, and the rest is done as the unit says.
# shellcheck disable=SC2317 # The example calls these functions.
install_the_service() {
  mkdir -p "$MACHINE"/etc/systemd/system; touch "$MACHINE"/etc/{passwd,group}
  sudo() { "$@"; }
  useradd() { /usr/sbin/useradd --prefix "$MACHINE" "$@"; }
  systemctl() { command systemctl --root "$MACHINE" "$1" "$3"; }
  eval "${EXAMPLE//\$PORT/$PORT}"

  local unit=$MACHINE/waypost.service credentials=$MACHINE/run/credentials state user=()
  sed -E "s#([ =:])/(opt|etc|var)/#\1$MACHINE/\2/#g" "$MACHINE/etc/systemd/system/waypost.service" >"$unit"
  setting() { sed -n "s/^$1=//p" "$unit"; }
  [[ -z $(systemd-analyze verify "$unit" 2>&1) ]]
  grep "^$(setting User):" "$MACHINE/etc/passwd"
  state=$MACHINE/var/lib/$(setting StateDirectory)
  install -d -m "$(setting StateDirectoryMode)" "$state"
  install -D -m 400 "$(setting LoadCredential | cut -d: -f2)" "$credentials/secret"
  if ((EUID == 0)); then
    chown -R nobody "$state" "$credentials"
    user=(setpriv --reuid nobody --regid nogroup --clear-groups --no-new-privs)
  fi
  local WAYPOST_NODE_OPTS
  # shellcheck disable=SC2034 # ExecStart uses it.
  WAYPOST_NODE_OPTS=$(sed -n 's/^WAYPOST_NODE_OPTS=//p' "$(setting EnvironmentFile)")
  (cd / && eval "exec ${user[*]} $(setting ExecStart | sed "s|%d|$credentials|")") &
}

with_the_chart() {
  cp -r "$CHECKOUT/deploy" .
  KUBECONFIG=/dev/null as_it_is
  grep 'waypost-0.waypost-nodes.fleet.svc:7400' waypost.yaml
}

# In a copy, since a build would replace the jar that other examples are running. The copy keeps its classes.
in_a_checkout() {
  mkdir checkout
  tar -C "$CHECKOUT" -c --exclude={'./cli/target/waypost*',node_modules,.git,./local} . | tar -C checkout -x
  cd checkout || return
  case $EXAMPLE in
    npm\ *) cd server || return ;;
    comparisons/run\ *)
      export HEAP=2g
      comparisons/run build
      comparisons/run generate port DIR
      sed -i 20000q DIR/positions.csv
      ;;
  esac
  # shellcheck disable=SC2317 # The example calls it.
  mvn() {
    local built=(-B -Dquick -Dmaven.compiler.useIncrementalCompilation=false)
    case $* in
      verify) grep '^ *mvn -B verify ' .ci/jobs.py ;; # A job of its own.
      *-Dtest=*) command mvn "${built[@]}" "$@" -Dtrucks=20 ;;
      *) command mvn "${built[@]}" -q -Parchive "$@" -DskipTests; ls cli/target/waypost-*.tar.gz ;;
    esac
  }
  as_it_is
}
