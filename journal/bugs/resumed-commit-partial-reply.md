# A resumed commit turned a complete reply into a partial one

**Found by** independent testers of recorded histories and of open leads (models).

**Symptom.** After an acknowledged COMMIT and a takeover, the next request failed with 08P01. The reply had to reach 256 KiB at the tag of COMMIT.

**Cause.** A reply that a commit implies is never split, but only the node that wrote the commit knew that. The new primary found it
published, split the same reply, and then expected an empty request.

**Fix.** No reply is split after a commit that is its request's last statement, whichever node wrote it.

**Test.** `TakeoverTest.KeepsTheReplyOfAnAcknowledgedCommitComplete`.
