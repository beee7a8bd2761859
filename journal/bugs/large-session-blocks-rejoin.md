# A session or old row of over 32 MiB kept every restarted node out of the pair

**Found by** three independent testers, of continuity, histories and durability (models).

**How it showed.** A 40 MB cursor, last reply or row that a snapshot retained, and one restart. Without a spare, the primary repeated
the image round over a hundred times in 30 s, and refused every commit. With a spare and 400 to 500 MB, small requests stalled for up
to 6 s, the primary was deposed for silence, and it used 4 GB.

**Causes.** An image round wrote a whole session, or a whole old row, as one record, which was copied several times in one step and
went to the standby ahead of every reply. And the frame buffer dropped a frame that exceeded its 32 MiB before sending it, so the
follower fell back to the WAL, discarded its sessions and asked again.

**Fix.** A session of over 512 KiB is a series of *pieces* (`session/session_image.h`): one with everything but its maps, and then
256 KiB of map entries at a time. Each piece is an ordinary change record, so the changes that the session makes meanwhile apply to
the partial copy as they are. A large piece is copied once and sent in fragments, and the follower defers that session's changes until
the piece is whole. Those changes use no dictionary indexes, whose meaning might change meanwhile. An old row is sent in fragments
straight from the undo. The round keeps about 1 MiB of its own records in transit. The newest frame is never dropped, and
[followers retain the frames that they lack](lagging-follower-loses-sessions.md).

| option, not built | why not |
|---|---|
| Encode the session whole, and send that in fragments | One step copies up to 1 GB, and the node needs twice the memory |
| Pause the session during its image | It would stall for seconds, holding its locks |
| Send each part when its turn comes, without deferring | Replies and staged strings are mirrored as increments, which need their base |
| Keep images out of the standby's stream | The spare continues from the standby's frames after a takeover |

The old round also waited until its follower was within 2 MiB of the end of the stream, which a bulk writer could prevent.

**Result.** Single runs on a shared machine. With the 400 MB cursor on 1 Gbit/s links, the slowest small request took 0.2 s. With
500 MB, the primary peaked at 1,209 MB. The images of a 1,000 MB cursor took 10.3 s beside commits that all stayed under 3 s.
Without a spare, on loopback, a killed member was back in the pair beside that cursor after 1.4 to 2.3 s (three kills).

**What remains.** One piece is as large as a session's request, reply and settings together, or as one row, and is copied in one step.
A pair without a standby refuses commits until the images have arrived, which takes as long as the link needs for them.
The stream format changed.

**Tests.** `LargeImageTest`, `LargeSessionTest`, and in `tests/fault/test_rejoin.py`
`test_standby_rejoins_beside_a_session_that_exceeds_the_frame_buffer` and `test_images_for_the_spare_do_not_stall_commits`.
