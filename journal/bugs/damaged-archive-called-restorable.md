# Commands and the lag called a damaged archive restorable

**Found by** an independent tester (a model).

**How it showed.** After the loss of a log object, `archive enable` reported success, and no later time was restorable until the next daily base. `archive verify` missed a lost base or restore point. The lag was 0 while a chain had no base.

**Cause.** The nodes trusted their last base, and the commands checked only what listings returned.

**Fix.** The writing node follows the headers from the last base once, compares listings afterwards, and writes a new base after a loss. It records the loss, which divides the interval or excludes the base. `enable` makes the same check. A receipt proves that a base existed, and the log proves the restore points. The lag counts a chain without an intact base.

Parts without a base are no proof of a loss: a node that is killed before it publishes one leaves the same objects.

**Cost.** A node that becomes the writer reads the header of each log object since the last base. The listings take about 1% of its time. Altered bodies are found only by `verify`.

**Test.** `tests/fault/test_archive_losses.py`.
