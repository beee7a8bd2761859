# What the corrections of 0.2.0 cost together

Many of the [bug fixes](README.md#bugs) add work to the statement path: Parse and `nextval` take locks, a READ COMMITTED write mirrors its snapshot, row locks
look for markers, and allocations are counted. They were measured together, not one by one.

Plain builds of c5539ba and of ecf1f56 ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores: a local cluster with a 1 GB pool, 200 services, and
`holdfast bench --sessions 256 --warmup 3s --duration 12s`.

| thousand statements/s | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| c5539ba | 196 | 173 | 199 |
| ecf1f56 | 222 | 203 | 162 |

No statement failed. The runs vary by more than the versions differ, so this shows no cost, and cannot exclude one of up to about 20%. The booking mix is
serializable and prepared, so it omits the costs of Parse and of READ COMMITTED.

## The later corrections

With 400 services and 512 sessions for 8 s, 09d7538 reached 202, 222 and 182 thousand statements/s, and ae3f4c7 reached 212, 194 and 180, in alternation.

**At the peak there is a regression whose cause I have not found.** These are plain builds in `bench/peak --duration-s 54 --fault kill pause cut`, which uses TLS, in this order:

| commit | statements/s | median of BEGIN | longest stall |
|---|--:|--:|--:|
| ae3f4c7 | 56,262 | 803 ms | 6.6 s |
| c5539ba | 59,542 | 2.5 ms | 0.8 s |
| ae3f4c7 | 53,568 | 3,588 ms | 8.0 s |
| 09d7538 | 59,752 | 1.1 ms | 1.0 s |

No run had an abort, a refusal or a wrong answer. The next step is to bisect between 09d7538 and ae3f4c7.
