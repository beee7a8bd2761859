# A load generator of our own

## Problem

The peak is 40,000 sessions on one machine. A process here may open 20,000 files, and a source address
has about 28,000 ports for one destination. pgbench is one process, does not check answers, and reports
only the mean for each statement.
The latency of a transaction includes think time and lock waits.

## Decisions

Only the chosen options were built, so the alternatives have no numbers.

- **Processes, not threads**, because the descriptor limit is per process. The parent logs in once
  before it forks, so the workers inherit the SCRAM keys and PBKDF2 runs once.
- **The project's own event loop and message code, not libpq**, which runs PBKDF2 for each connection
  and builds a result object for each statement. The risk is a protocol mistake shared with the server,
  so the tests also run against PostgreSQL 15.
- **A timerfd for due times.** The loop's timers round up to 1 ms, which is the whole p99 target. With
  the timerfd, the median delay from due time to send was 35 µs in two runs on a busy machine. The
  report shows that delay, so that a slow generator cannot pass for a slow server.
- **No queue of arrivals.** An arrival without an idle session stays at the head of the schedule with
  its due time, so overload costs no memory and shows as latency or as "never started".
- **Each worker checks against its own acknowledged commits.** A bitmap shared by all workers would
  catch more lost sales during the run. `bench/peak` finds those afterwards, from the booking count.

## Cost

User plus system CPU time per statement, at saturation with 128 sessions and 2 workers or threads, in
alternating 4 s runs. The machine's load average was about 40 on 32 cores, which inflates both rows.

| generator | µs per statement |
|---|---|
| `holdfast bench`, checking every answer | 21.7, 20.2, 19.4 |
| pgbench | 42.2, 43.0, 49.7 |

Three quarters of the first row is system time.

## A wrong assumption

12,000 open bookings do not lock 3 million rows. A booking holds 100, 200 and 250 rows during its three
pauses, 183 on average, which makes 2.2 million. At 400 bookings/s and 3 s pauses that formula gives
660,000, and the run showed 669,000. `bench/peak` lengthens the pauses to 1,364 ms so that no figure of
the peak is missed, at the price of 16,400 lock holders instead of 12,000.
