# The commands of release 0.5's set-up page. Never change them: they stand for a mesh in the field.

mkdir offline
for holder in 1 2 3; do tallyguard root new offline/root-$holder.key; done
tallyguard machine new-root offline/platform-root.key

export TALLYGUARD_MESH=mesh
tallyguard init --threshold 2 --platform-root offline/platform-root.key.pub \
  --root offline/root-1.key.pub --root offline/root-2.key.pub --root offline/root-3.key.pub

roots_sign() {
  tallyguard root sign "$1" --key offline/root-1.key --yes
  tallyguard root sign "$1" --key offline/root-2.key --yes
}
tallyguard signer new signing-1.key --serial 1
roots_sign signing-1.key.delegation
export TALLYGUARD_SIGNING_KEY=signing-1.key

enrol() {
  mkdir "$1"
  tallyguard machine enrol "$1" --platform-root offline/platform-root.key --out "$1/machine.secrets"
  install "$(command -v tallyguard)"{,-node,-platform} "$1"
}
for machine in node-{1..6} host-1; do enrol $machine; done

cat > mesh/tallyguard.toml <<'END'
gateways = ["127.0.0.1:7403", "127.0.0.2:7403"]

[node]
data_dir = "../data"
manifest = "../node.manifest"

[agent]
listen = "127.0.0.1:7400"

[[cell]]
name = "main"
END
list_seat() { # NUMBER ZONE
  cat >> mesh/tallyguard.toml <<END

[[cell.seat]]
id = $1
machine = "node-$1"
zone = "$2"
client = "127.0.0.$1:7401"
peer = "127.0.0.$1:7402"
metrics = "127.0.0.$1:7409"
END
}
list_seat 1 east; list_seat 2 west; list_seat 3 north
list_seat 4 east; list_seat 5 west; list_seat 6 north
tallyguard config check

publish() {
  for machine in node-*/ host-*/; do
    tallyguard config export "${machine}mesh" --machine "${machine%/}" > /dev/null
  done
}
start() { # MACHINE SERVICE [FLAGS]
  local command=("$1/tallyguard" "$2")
  if [ "$2" = platform ]; then command=("$1/tallyguard-platform"); fi
  TALLYGUARD_MACHINE=$1 TALLYGUARD_MESH=$1/mesh TALLYGUARD_SECRETS=$1/machine.secrets \
    "${command[@]}" "${@:3}" > "$1/$2.ready" 2>> "$1/$2.log" &
  echo $! > "$1/$2.pid"
  until [ -s "$1/$2.ready" ]; do kill -0 $! || return; sleep 0.05; done
  rm "$1/$2.ready"
}
stop() { # MACHINE SERVICE. If it has exited, another process may have its id.
  local job
  for job in $(jobs -pr; jobs -ps); do
    if [ "$job" = "$(cat "$1/$2.pid")" ]; then kill "$job" || true; wait "$job" || true; fi
  done
}

tallyguard cell define --voters 5
tallyguard manifest node --image "$(command -v tallyguard-node)" --security-version 1 --out node.manifest
publish
start host-1 platform
for machine in node-{1..6}; do
  cp node.manifest $machine
  start $machine platform
  start $machine keeper
  start $machine node --start found
done

tallyguard cell propose
roots_sign mesh/cells/main/proposal.json
tallyguard cell install
publish # At once: a node cannot restart until its machine has the charter.
tallyguard status --wait

for holder in 1 2 3; do tallyguard root enrol --key offline/root-$holder.key.pub; done

start node-1 gateway --listen 127.0.0.1:7403
start node-2 gateway --listen 127.0.0.2:7403
start host-1 agent

seq -f 'account-%g' 1000 > volumes.txt
sign_kv() { # SECURITY_VERSION [FLAGS]
  tallyguard manifest program --name kv --image "$(command -v tallyguard)" \
    --security-version "$@" --volumes volumes.txt --out manifests -- enclave kv
}
sign_kv 1

kv() { # HOST VOLUME
  tallyguard run kv --machine "$1" --mesh "$1/mesh" --manifest "manifests/$2.manifest" --disk "$1/$2"
}
echo '{"op": "put", "key": "balance", "value": "100"}' | kv host-1 account-1
echo '{"op": "get", "key": "balance"}' | kv host-1 account-1
tallyguard volume inspect account-1
