# Restarts each of the pods that are its arguments, unless that pod is up to date. It takes one down only while all the
# others serve and every copy is there. It keeps no state, so it can be killed and run again.
set -euo pipefail

field() { kubectl get "$1" --ignore-not-found --output "jsonpath={$2}"; }

is_ready() { [[ $(field "pod/$1" '.status.conditions[?(@.type=="Ready")].status') == True ]]; }

is_outdated() {
    local set=statefulset/${1%-*} revision
    until [[ $(field "$set" .status.observedGeneration) == "$(field "$set" .metadata.generation)" ]]; do sleep 1; done
    revision=$(field "pod/$1" .metadata.labels.controller-revision-hash) || exit
    [[ -n $revision && $revision != "$(field "$set" .status.updateRevision)" ]]
}

await_ready() {
    until is_ready "$1"; do sleep 1; done
}

# A pod that a bad change has left unable to start is replaced first, or that change could never be taken back.
unready=()
for pod; do
    if is_outdated "$pod" && ! is_ready "$pod"; then unready+=("$pod"); fi
done
if ((${#unready[@]} == 1)); then
    kubectl delete pod "${unready[0]}"
    await_ready "${unready[0]}"
fi

for pod; do
    if is_outdated "$pod"; then
        ledgerline cluster status --wait "$PATIENCE" >/dev/null
        kubectl delete pod "$pod"
        await_ready "$pod"
    fi
done
echo "Every pod is up to date."
