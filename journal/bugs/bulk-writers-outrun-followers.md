# A bulk write kept the healthy spare from being admitted, and commits were refused

**Found by** an independent tester of histories (a model).

**How it showed.** The standby died during an INSERT of 500 MB, on links of 500 Mbit/s. A small commit got 40000 after 5 s.

**Cause.** Only a standby slowed the primary. After the eviction the INSERT ran at full speed, and the spare never came within the
4 MiB that an admission needs. Many sessions with large replies did the same, and nothing let a returning node catch up with a
bulk writer that ran at the standby's speed.

**Fix.** `StreamPacer`. Without a standby, bulk writers and bursts of logins wait until a follower could be admitted, and new requests
wait while every follower on recent frames is 3 MiB behind. Each wait ends after four times `failure_timeout`, so a follower that
cannot catch up slows the sessions but does not stop them. With a standby, bulk writers pause for two thirds of the time once the
spare has been behind for about 1 s. Small requests never wait for a spare then.

The first version also waited for a follower whose disk had stalled, which delayed every request of a pair without a spare by 1 s.
And it paused bulk writers from the first moment of each rejoin, although most rejoins need no help.

Treating the spare like a standby was rejected, because one slow disk there would slow every request. Giving writers a share of the
follower's progress was rejected as more state for the same effect. Neither was built.

**Result.** The commit took 0.2 s, in one run.

**Cost.** Beside a spare that is catching up or slow, bulk writers get as little as a third of their time. Without a standby, a
statement that writes or returns more than a few hundred KiB makes little progress until a follower has caught up.

**Tests.** `test_spare_is_admitted_under_a_load_that_saturates_its_link` and `test_nobody_waits_for_a_follower_with_a_stalled_disk` in
`tests/fault/test_rejoin.py`.
