# Blocking appends to many containers timed out on a slow link

- **Found by** an independent model tester, on real processes.
- **Symptom:** one thread appended 10 kB at a time to 32 containers over 10 Mbit/s. The client buffered 503 MB, and all 200 writers failed after 130 s. With one container, none failed.
- **Cause:** the [limit on the backlog](bug-small-appends-time-out-in-buffer.md) was for each container, but the link is shared. Each admitted a burst of 8 MiB, and one that was only queued behind the others passed for stalled, which lifts its limit.
- **Fix:** the bytes beyond the containers' credits share one allowance of 16 MiB, of which a container counts at most half. While callers wait for it or for a saturated container, silence lifts no limit.
- **Rejected, by reasoning:** a second `BacklogLimit` over the whole client, which blocks every caller during a long stall of one busy container. Telling a stall from a queue by the silence of a connection fails too, since one batch can take seconds on a shared link.
- **Wrong guess:** the first version blocked callers in an outage of 256 slow containers, because a backlog below 256 KiB never counted as stalled.
- **Cost:** a blocking burst of over 16 MiB to several unavailable containers waits until one returns, instead of 2 s.
- **Test:** `SharedLinkTest`.
