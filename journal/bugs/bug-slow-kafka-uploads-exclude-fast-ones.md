# Kafka producers on slow links kept a fast append out

- **Found by** an independent model tester, as a gap in [the fix of slow uploads](bug-slow-uploads-delay-large-appends.md).
- **Symptom.** Beside 30 connections that sent requests of 8 MB at 320 kB/s, a native append of 12 MB timed out, and a Kafka record of 900 kB took 13.5 s.
- **Cause.** A Kafka frame reserved its size without leaving the room that the other transports leave for fast requests.
- **Fix.** It reserves as a slow transfer. One of 2 MiB or more that does not fit is read for up to 300 ms, and may use that room if 512 KiB arrive.
- **Wrong guess.** The slow reservation alone seemed enough. The tester's script then acknowledged the native append after 3.5 s, but no fast Kafka request of 7 or 15 MB within 60 s; those had taken 12 to 48 s.
- **Second wrong guess.** The input of failed speed tests seemed small. With 200 slow connections, another tester saw it fill the room, which excluded the native append again. With 600 fast ones, it took half of the budget, which looked like a deadlock, and 11 to 67 were evicted.
  It now leaves that room and 2 MiB for untested frames, one of which had waited for 12 s, and takes at most a sixteenth of the budget.
- **Open**, without a test of its own. Once that input has reached its limit, a fast Kafka request cannot prove its speed, and waits among the slow ones. Single runs of the final code, in seconds:

  | Slow connections | Native, 12 MB, with the JVM's start | Kafka, 900 kB | 7 MB | 15 MB |
  |---:|---:|---:|---:|---:|
  | 30 | 3.6 | 0.1 | 0.1 | 0.2 |
  | 60 | 2.7 | 0.0 | Over 30 | Over 30 |
  | 200 | 3.5 | 12.3 | 12.3 | Over 30 |

- **Limit.** A slow producer whose bytes have accumulated in the socket's buffer, while its connection was paused for another reason, passes that test.
- **Test.** `FrameAssemblerTest`.
