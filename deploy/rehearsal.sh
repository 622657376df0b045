# shellcheck shell=bash
# Stand-ins for `ssh` and `rsync`, with which the runbooks can be practised on one machine.
# Source this in the shell that has followed docs/operate/operations.md, where a directory plays
# each machine. They cover only what the manual's commands use.

rehearsed_path() { # MACHINE PATH
    case $2 in
        /etc/tallyguard/node.manifest) echo "$1/node.manifest" ;;
        /etc/default/tallyguard) echo "$1/environment" ;;
        /etc/tallyguard-platform/*) echo "$1/${2##*/}" ;;
        /etc/tallyguard*) echo "$1/mesh${2#/etc/tallyguard}" ;;
        /usr/local/bin*) echo "$1${2#/usr/local/bin}" ;;
        /usr/local/lib/tallyguard*) echo "$1${2#/usr/local/lib/tallyguard}" ;;
        /var/lib/tallyguard/store*) echo "$1${2#/var/lib/tallyguard}" ;;
        /var/lib/tallyguard/volumes*) echo "$1${2#/var/lib/tallyguard/volumes}" ;;
        *) printf '%s\n' "$2" ;;
    esac
}

rsync() { # [FLAGS] [MACHINE:]SOURCE... [MACHINE:]TARGET
    local word paths=()
    for word in "$@"; do
        case $word in
            -*) continue ;;
            *:*) mkdir -p "${word%%:*}" && word=$(rehearsed_path "${word%%:*}" "${word#*:}") ;;
        esac
        paths+=("${word/%\//\/.}")
    done
    if [[ " $* " == *" --mkpath "* ]]; then mkdir -p "$(dirname "${paths[-1]}")"; fi
    cp -rp --remove-destination "${paths[@]}"
}

ssh() { # MACHINE COMMAND WORDS...
    local machine=$1 word words=()
    if ! declare -F rehearsed_path > /dev/null; then
        echo "the rehearsal's machines cannot be reached from a script or a hook" >&2
        return 1
    fi
    if [[ $2 == systemctl ]]; then
        rehearsed_systemctl "$machine" "${@:3}"
        return
    fi
    # One user plays them all.
    if [[ $2 == runuser ]]; then set -- "$machine" "${@:6}"; fi
    for word in "${@:3}"; do words+=("$(rehearsed_path "$machine" "$word")"); done
    env -u TALLYGUARD_SIGNING_KEY TALLYGUARD_MACHINE="$machine" "$2" "${words[@]}"
}
# Or a hook of `rollout` would stop the node on a real machine of that name.
export -f ssh

rehearsed_systemctl() { # MACHINE VERB (UNIT... | VARIABLE)
    local machine=$1 verb=$2 unit
    case $verb in
        set-environment) echo "${3#TALLYGUARD_START=}" > "$machine/start" && return ;;
        unset-environment) rm "$machine/start" && return ;;
        is-active) kill -0 "$(cat "$machine/${3#tallyguard-}.pid")" 2> /dev/null; return ;;
        enable | disable) rehearsed_enable "$@"; return ;;
        reboot) rehearsed_reboot "$machine"; return ;;
    esac
    for unit in "${@:3}"; do
        unit=${unit#tallyguard-}
        local service=${unit/#gateway@*/gateway}
        if [[ $verb == try-restart && ! -e $machine/$service.pid ]]; then continue; fi
        if [[ $verb != start && -e $machine/$service.pid ]]; then stop "$machine" "$service"; fi
        if [[ $verb != stop ]]; then rehearsed_start "$machine" "$unit" || return; fi
    done
}

rehearsed_enable() { # MACHINE (enable | disable) [--now] UNIT...
    local unit
    mkdir -p "$1/enabled"
    for unit in "${@:3}"; do
        case $unit:$2 in
            --now:*) ;;
            *:enable) touch "$1/enabled/$unit" ;;
            *:disable) rm -f "$1/enabled/$unit" ;;
        esac
    done
    case $3:$2 in
        --now:enable) rehearsed_systemctl "$1" start "${@:4}" ;;
        --now:disable) rehearsed_systemctl "$1" stop "${@:4}" ;;
    esac
}

rehearsed_reboot() { # MACHINE
    local unit units=() backwards=()
    for unit in "$1"/enabled/tallyguard-{platform,store,standby@*}; do
        if [[ -e $unit ]]; then units+=("${unit##*/}") backwards=("${unit##*/}" "${backwards[@]}"); fi
    done
    rehearsed_systemctl "$1" stop "${backwards[@]}" && rehearsed_systemctl "$1" start "${units[@]}"
}

# Becomes the `run` of a program's unit, which has no input.
rehearsed_run() { # MACHINE VOLUME FLAGS...
    local flags=()
    read -ra flags < <(sed -n 's/^TALLYGUARD_RUN_FLAGS=//p' "$1/programs/$2/settings" 2> /dev/null) || true
    exec tallyguard run "$1/programs/$2/image" --machine "$1" --mesh "$1/mesh" \
        --manifest "$1/mesh/manifests/$2.manifest" "${@:3}" "${flags[@]}" < /dev/null
}

# As its unit does, it starts the program again unless that has been refused.
rehearsed_standby() { # MACHINE VOLUME
    local run='' code
    trap 'kill $run 2> /dev/null; wait; exit' TERM
    set +e
    while true; do
        rehearsed_run "$1" "$2" --standby &
        run=$!
        wait $run
        code=$?
        if [[ $code == [25] ]]; then return; fi
        sleep 1
    done
}

rehearsed_start() { # MACHINE UNIT
    case $2 in
        node) start "$1" node --start "$(cat "$1/start" 2> /dev/null || echo join)" ;;
        gateway@*) start "$1" gateway --listen "127.0.0.${1#node-}:${2#*@}" ;;
        platform)
            local floor
            floor=$(sed -n 's/^TALLYGUARD_SIGNER_FLOOR=//p' "$1/environment" 2> /dev/null | tail -n 1) || true
            start "$1" platform --signer-floor "${floor:-0}"
            ;;
        # The sample has no input here, so it boots and exits.
        program@*) (rehearsed_run "$1" "${2#*@}" --disk "$1/${2#*@}") ;;
        standby@*)
            rehearsed_standby "$1" "${2#*@}" >> "$1/$2.log" 2>&1 &
            echo $! > "$1/$2.pid"
            ;;
        *) start "$1" "$2" ;;
    esac
}
