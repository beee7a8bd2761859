# Large values beside other sessions

## Problem

Fifty sessions that each sent a 30 MB parameter stalled bookings for 1.5 to 3.3 s. The value was copied dozens of times on its way
through the gateway, the write thread, a worker, the stream and the standby, each time whole and in one step. Everybody else
waited behind it on the shared connection, and again in the stream, because of the reply rule.

I expected the copies to dominate. A profile had `memmove` at 5% of the samples and the kernel's clearing of fresh pages at 33%.
Copying 30 MB takes 2 ms to used memory, 4 ms to fresh huge pages, and about 100 ms if the virtual machine's host must supply them too.

## Options

Only the chosen ones were built.

| option | verdict |
|---|---|
| Remove copies only | One fresh copy is already too long, and a slow link would still hold everybody for the transfer |
| Each fragment is a request with its own sequence number | Mirrors itself, but changes cancels, idle timeouts and resumed sessions, and does nothing for replies |
| Frames that may end inside a record | Later replies still wait for the whole record |
| **Acknowledged fragments on the client connection** | Chosen. Without acknowledgements, socket buffers would queue megabytes |
| **Mirror a string ahead of its step, and refer to it** | Chosen. It is matched by content, so a string that nobody staged is only slow, never wrong |
| Write the parts of a row to a temporary tree | Needs no change to checkpoints, but writes each page twice, and a follower joins the parts in one step |
| **Fragment records in the WAL** | Chosen. A checkpoint between them holds the earlier ones |
| **Fault in the heap on another thread** | Chosen for the copies that the SQL layer still makes. The job allocates, touches and frees blocks, which jemalloc keeps |

## Each change

The read stall of `bench/stalls` in ms, from single runs at a load average of 16 to 40. The cost of a page fault varied severalfold
between runs, so only large differences count.

| after | parameter | query text | result | COPY out | INSERT | COPY in |
|---|---|---|---|---|---|---|
| Nothing | 770, 682 | 480, 492 | 276, 81 | 119, 148 | 490, 144 | 275, 301 |
| Fragments on the client connection (with TLS from here on) | 978 | | 387 | | | |
| Staged strings, WAL fragments and prefaulting, not measured apart | 112, 25 | 193, 22 | 253, 15 | 742, 93 | 321, 35 | 189, 55 |
| Formatting in a job, with prefaulting for the output | 12 | 10 | 18 | 37 | 26 | 29 |

The first change alone gained nothing on loopback. Bookings beside the 50 parameters stalled 46 ms after all of them.
The price is the large statement's own time: three inserts took 0.9 to 1.9 s before, and 1.8 to 4.6 s after, with TLS.

A COPY row that spanned requests was scanned and mirrored again with each of them: three rows took 19 s. The loader now runs
only when its input has doubled, and they take 1.6 s.

Two faults came from the fix. Sessions are charged by the encoded size of what they mirror, so a staged statement cost nothing
until references were counted; an existing test of the budget found that. And a standby that waited for prefaulting reported
congestion, which throttled everybody for 370 ms during an UPDATE. Only further fragments now wait for it.

## What still stalls

- A client of the session protocol that sends no fragments delays the sessions on its own connection, and the node copies its request whole.
- An image round sent a session whole, with its large strings, until [that was fixed](bugs/large-session-blocks-rejoin.md).
- The planner's passes over 150,000 `OR` terms: 129 ms on that worker. A quoted CSV field of 20 MB loaded into `jsonb`: 134 ms, from 329.
- Computed index keys, and large values inside arrays or records, are still encoded in one step.
