# Four slow expressions blocked every larger statement of other sessions

**Found by** an independent tester of the limits (a model).

**How it showed.** Four sessions of one worker ran a slow regular expression on 300 KB. Another session's INSERT of 20 KiB waited for
14 s, although its `statement_timeout` was 1 s.

**Cause.** Functions of large values, and the parsing of texts over 16 KiB, run as jobs on four threads for each event loop, in
arrival order and to completion.

**Fix.** `JobPool`. While jobs wait, one that has run for 100 ms continues at a lower priority, and a new thread takes its slot. So a
job waits about 25 ms for each long one that is queued before it. A loop has at most 256 such threads.

Making the wait for a parse interruptible was rejected: the parser cannot stop, so each cancelled parse would go on using memory that
is no longer charged to anybody.

**Cost.** More large values are processed at once, each with its own copies. A long job is slower on a saturated machine.

**What remains.** 256 long jobs on one worker block its later ones. A timeout during the parse of a long text fires when the parse ends.

**Test.** `JobPoolTest.LongJobsDoNotBlockALaterOne`.
