# Sessions that outlive the gateway's process

## The problem

Transactions survived the primary's death, but not the gateway's. SIGKILL ended every open booking, and their locks stayed for 10 s. An upgrade closed every connection.

## Keeping the sockets

| Option | Why not, or why |
|---|---|
| Send each socket to a supervisor with `SCM_RIGHTS` | Not built. It costs two messages for each connection, and a closed socket stays open until the supervisor has run. |
| systemd's descriptor store | Not built. It has the same cost, and exists only under systemd. |
| **A supervisor that shares its descriptor table with the serving process (`CLONE_FILES`)** | Chosen. A connection costs nothing, and its descriptor is the index of its slot. After a crash, the supervisor closes every descriptor without a slot. |

`exec` gives the supervisor a copy of the table. So in an upgrade the former serving process keeps its TLS connections, and drains them.

## Keeping the bytes

A connection's checkpoint has two copies, and one store switches them. It is stored at the end of each event, before the loop flushes any socket. The kernel writes the
byte count of each read and write into shared memory (`recvmmsg`, `sendmmsg`), so a kill just after the call loses and repeats nothing.

| Option for the bytes | Why not, or why |
|---|---|
| Store no output; repeat the request and skip what was sent | Not built. The next request could not leave before the socket had drained, and a session that is lost meanwhile gets other bytes. |
| A ring in each slot | Not built. 40,000 idle connections would each keep pages, and a large reply needs a second mechanism. |
| **Lists of 4 KiB blocks, from a pool with a cache for each thread** | Chosen. An idle connection holds none. |

## New client ids

Continuing under the old client ids would need their call ids and connection numbers too, and a session whose closure was lost in the crash would live for ever.
So the next process has new ids, and sends each session its unanswered request, or claims it with sequence number 0. Any other session ends with the grace period.
The first version claimed with an empty request. That restarted idle timeouts, and in a distributed database it means "continue".

## Distributed databases

A connection there has several sessions, pending calls and a profile with its prepared statements. All of that is stored after each reply of any pair, at once, because a pooled
session may pass to another connection in the next event. The profile can be large, so it is stored once, and each later state is appended behind it.

## Measurements

10,000 TCP sessions at 8,000 statements/s, on 32 cores at a load average of 80: two kills and an upgrade caused no error, and the longest stall was 247 ms. The two tests under load also passed with 1,000 kills each (`HOLDFAST_GATEWAY_KILL_COUNT`).
At 13d79481, with 15,000 statements/s and a load average of 39, three kills caused no error, and the longest stall was 164 ms.

## Not built

TLS sessions end in a crash, because OpenSSL cannot export a connection.
