# Detecting a lost member in 60 ms

## The problem

A pause or a cut stalled statements for about 280 ms, of which `failure_timeout` was 250. It could not simply be lowered. The stream's heartbeats come from the write
thread, whose steps can be long, and travel over TCP, where one retransmission timeout takes 200 ms. Some 40 other timeouts derive from it.

## The design

The data nodes also exchange datagrams every 10 ms, from a thread of their own. These only shorten the existing detection, and only if all of this holds:

- The stream is silent too. A network that starts dropping UDP thus changes no role.
- A spare has the sessions and receives from this member. A needless takeover then refuses no commit.
- The silence exceeds three times the longest recent gap, on any of the node's links or in its own thread. A noisy host or a lossy link returns to 250 ms.

| Option | Why not |
|---|---|
| Let jitter raise the timeout above `failure_timeout` | Any earlier hiccup would slow the next real takeover beyond today's. |
| Report the write thread's progress in the datagram | A blocked thread is still found after 250 ms, and a long step needs no new rule. |
| UDP on the number of the peer port | Tried. 36 of 87 fault tests could not start a node, because the tests reserve ports that way; so may anybody. Firewalls would need a rule. |

## What I had missed

A primary may reply until `failure_timeout` after it sent a frame that the standby has acknowledged. That no longer precedes the takeover. Each batch
now names the time for which the standby must wait. It is 60 ms unless a round trip has lately been slow, because a fixed 60 ms would release no reply on a slower stream.
The mutation check shows a failing test for either half.

## Measurements

The longest single-row commit of one connection around a fault of the primary, in ms. Each figure is from a new local cluster; the programs ran alternately, at a load average of 28 to 43 on 32 cores.
The two later programs were built with -O1. The kill followed the pause by about 4 s.

| Program | SIGSTOP | SIGKILL |
|---|---|---|
| 13ff551, roles in etcd | 274, 287, 281, 287, 285, 309 | 30, 15, 17, 12, 30, 27 |
| Voters | 299, 269, 270, 276, 298, 271 | 36, 12, 11, 9, 32, 25 |
| Voters and datagrams | 85, 75, 85, 73, 92, 123 | 18, 219, 13, 23, 36, 39 |

I did not find the cause of the 219 ms.

At 40% of the peak with TLS, at a load average of 25 to 30, one run of `bench/peak --fault kill pause cut` stalled for 58, 121 and 110 ms.

## Changes after the first version

It was built in fa7e37ac, and removed in 6d7da9fb until needless takeovers were measured.

- **Nodes share their longest gap.** A deposed primary starts a new incarnation, so its peers never saw its pause end, and the next brief pause deposed the next primary.
- **Gaps of up to 1 s count as jitter.** Those over 250 ms had been ignored as failures, although a host that has them is the noisiest.
- **A slow round trip raises the standby's wait to twice its length**, instead of to 250 ms from 40 ms on.
- The HMAC follows a rotation of the node secret.

## Needless takeovers

A pair ran 30 minutes at 500 statements/s on a 32-core host that builds and tests kept at a load average of 65 to 348, with a median of 112. No role changed, and none of 59,945 commits was refused,
although one took 1.5 s. The pair itself was not saturated.

`bench/false-takeovers` then saturated 08d34a78 for 30 minutes with 256 sessions. The cluster and the generator shared three cores with other work, on a host with a load average of 17 to 75. No role changed.

On a host that could not keep up with 6,000 statements/s, at a load average of 110, the primary handed over three times in 21 s because it was
[slow](slow-members.md). The backlog had reached 8 s before a pause, whose takeover took 310 ms.

The ephemeral ports have not been tested behind a stateful firewall. If it drops the datagrams, detection takes `failure_timeout`.
