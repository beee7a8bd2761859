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
