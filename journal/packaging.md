# The package and the operations guide

**Problem.** Every test started its processes itself, so nobody had run the product under an init system, as an unprivileged user, from
its documentation.

| question | options | choice |
|---|---|---|
| Restart on upgrade | Debian's default restarts services. Configuration management would then restart both members of a pair at once. | The package restarts nothing. |
| Options in the unit | `--name %i --data-dir ...` is shorter, but a flag silently overrides the operator's file. | The unit passes only `--config`. |
| Readiness | `Type=notify` would make `systemctl restart` wait for one node. A rolling restart needs the whole pair, and a boot must not wait for other machines. | `Type=exec`, `--check` before the start, and `holdfast status --wait` |
| Files in `/etc` | `cmake --install` would overwrite edits | Only the package has them, as conffiles. |
| etcd | `Recommends` would start one on every machine | `Suggests` |

**Method.** Six minimal Debian 12 systems from debootstrap were booted with systemd-nspawn, each in its own network namespace. A script
took the code blocks out of `docs/operations.md` and ran each on the machines that it names, while one session held a transaction open and
another committed every 20 ms.

| what failed | fix |
|---|---|
| A rolling restart stalled commits for 302 ms. A node on a spare host refused admission for a fixed second after it resigned, and the next node stopped within that second. | A resignation ends as soon as the pair has two other members. |
| `restore --input /dev/stdin` under `runuser`: the pipe belongs to root, so it cannot be opened again. | `--input -` |
| `pair create --nodes` right after `systemctl start`: "not registered" | It waits up to 5 s. |
| After the loss of etcd's data, `pair create` waited 60 s for a promotion that is the next command, and failed. | Nodes report `needs_operator`, and the command returns with their message. |
| `etcdctl member add` timed out after the removal of a running member. | The guide stops the member first, and waits. |
| `openssl` is not on a minimal system. | The guide installs it. |

Debian's installer maps a machine's own name to 127.0.1.1, and a node would have published that address. It now refuses to start. The
nearest key by edit distance alone was `tls_directory` for `data_directory`, so a key that extends another now counts as one edit.
