# Kafka producers on slow links kept a fast append out

- **Found by** an independent model tester, as a gap in [the fix of slow uploads](bug-slow-uploads-delay-large-appends.md).
- **Symptom.** Beside 30 connections that sent requests of 8 MB at 320 kB/s, a native append of 12 MB timed out, and a Kafka record of 900 kB took 13.5 s.
- **Cause.** A Kafka frame reserved its size without leaving the room that the other transports leave for fast requests.
- **Fix.** It reserves as a slow transfer.
- **Limit.** The speed of a Kafka frame is not measured, so one of several MB on a fast link still waits among the slow ones.
- **Test.** `FrameAssemblerTest`.
