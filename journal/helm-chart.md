# The Helm chart

Subject: Membership and upgrades. Status: current.

## The problem

Nothing helped to run a cluster on Kubernetes, and the usual StatefulSet does not fit a node that is never ready alone. There was no
container engine or Kubernetes to try a chart on. So the choices below rest on our own code, on the StatefulSet controller's source
(`stateful_set_control.go`), on KEP-4742, and on `ChartIT`, which runs the rendered pods as local processes. The options that lost
were reasoned about and not built, so they have no numbers.

## Founding

A cluster is founded when every node in `--join` answers, is new and names the same nodes.

| Option | Verdict |
|---|---|
| Pod 0 founds alone, and the others join it | If it loses its volume while it is cut off, it founds a second cluster |
| A job founds once | It needs a command that does not exist, and a Helm hook, which is lost on those who apply rendered files |
| `--join` names the first three pods | The template never changes. But a large cluster is founded by whichever pods are there first, and one of those three must answer whenever a node joins |
| `--join` names all pods, in the template | Each change of size restarts every pod, while replicas are moving |
| **`--join` names all pods, from a ConfigMap** | Chosen. A pod reads the list when it starts, and the template stays the same |

The price is that pods which have yet to found disagree if the size changes under them. They wait, and deleting them ends it.

The chart does not make the join secret. A random one would change at each rendering unless Helm looked the old one up in the cluster,
which `helm template` cannot do.

Nodes advertise DNS names, since a new node at a member's address replaces that member at once. The headless Service must publish
pods that are not ready, or none would ever become so. Java's cache of addresses is cut from 30 s to 2 s; what that gains was not measured.

## Pod management policy

`OrderedReady` starts the second pod once the first is ready. The test shows two pods of three alive and not ready, so that policy
could never found a cluster. The policy is `Parallel`.

I had assumed that a rollout under `Parallel` waits for every pod. Without the feature gate `MaxUnavailableStatefulSet`, the controller
goes down from the highest number and waits only for pods that it has already replaced. If pod 0 is down, it still deletes pod 2. That
costs time and no data. A disruption budget does not apply to rollouts, so the manual says to begin from `healthy`. A readiness probe
that fails when any node is down would not help: the controller does not look at a pod's readiness before deleting it, and the
Service would lose all its pods at once.

There is no startup probe, because `/healthz` answers while a node waits or reads its files.

## How a pod learns its zone

| Option | Verdict |
|---|---|
| An init container reads its machine's labels from the API | It works on any version, but needs a cluster-wide role, a token in the pod and a second program, none of which could be tested |
| The cloud's metadata service | It differs by cloud, and is often closed to pods |
| One StatefulSet for each zone | The three roll out at the same time, which can stop all of a shard's replicas |
| The pod's number modulo three | The scheduler does not place pods by number, so the racks would be false |
| **The pod's own zone label, through the downward API** | Chosen. Kubernetes copies it from the machine, as a beta feature since 1.35 |

On an older Kubernetes the label is absent and the rack is empty. With three pods that does no harm, since each has every shard and
they are spread over three zones. With more, two replicas could silently share a zone, so the chart refuses to render. It cannot see
a newer cluster that has the feature switched off; there `cluster status` shows no racks.

## Scaling down

| Option | Verdict |
|---|---|
| Drain in the `preStop` hook | A hook cannot tell shrinking from a restart, so each rollout would copy all the data |
| Remove the node, then lower the size | A removed node exits, the kubelet starts it again, and it joins as a new node |
| Lower the size, then remove | `Parallel` takes all surplus pods at once, and two of them may be a shard's quorum |
| **Drain, lower the size, remove** | Chosen. A drained node keeps running and holds nothing |

An operator program could take these steps by itself. It was not built, since it could not be tested without an API server.

## What the test stands in for

`LocalPod` copies the files that the Dockerfile copies, and runs its entry point with the rendered arguments and environment. It moves
absolute paths under a folder, and turns `0.0.0.0` and the pods' DNS names into loopback addresses. It derives those names from the
rendered Service, so a wrong name in the arguments fails. No name is ever resolved, no pod changes its IP address, and the processes
run as the test's own user. Helm's lint does not check fields against Kubernetes' schemas.
