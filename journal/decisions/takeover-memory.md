# Memory for takeovers

## Problem

Seven nodes held 487 MB of live log of 1-byte appends in 256 containers, and six were killed. The survivor read all headers at once, had 13,900 file
descriptors open, and ended with an `OutOfMemoryError` after 19 s. It had not recovered a minute later.

## Options

A takeover cannot know its size before it has read the headers.

| Option | Result |
|---|---|
| A fixed number of concurrent takeovers | Not built. One container's headers range from nothing to over 100 MB, so any number is too slow or too large |
| Charge each header as it is read | Not built. It deadlocks once partial takeovers fill the budget |
| Abort the youngest takeover when the oldest needs memory | Not built. It repeats reads, and still needs an overdraft for one large container |
| Admission by load, memory in order of admission, a reserve and one overdraft for the oldest | Chosen |

Reads are charged a round at a time. A task for each waiting read would take tens of megabytes by itself.

## Results

One run each, on a machine that was busy with other work, with a heap of 512 MiB. The times only show progress.

| Case | Budget alone | With the checkpoint's sections charged |
|---|---|---|
| 256 containers, 4,000 segments, 10 appends in a row to each | No crash, 15 s, under 2,000 file descriptors | |
| 64 containers, 100,000 segments, one append to each in turn | No crash, 18 s | |
| 7 containers, the same | One crash | No crash, 56 s, at most 412 MB live |

## Wrong guesses

- The headers were not the only holder. With one append for each segment and chunk, a checkpoint's objects for each section outweigh the header.
  Inherited logs also filled the recovery budget, which left the node's own checkpoints without room to copy tiny sections, so that they took a buffer slice
  for each. Sections are now charged to that budget, and copies may overdraw it by a quarter. The two changes were measured only together.
- A checkpoint did not free inherited headers: the future of the takeover referenced them until the epoch ended.

## Left open

The heap's budgets add up to more than the heap, and the last case comes within 15% of it. A container whose checkpoints are blocked is not evicted from the budget.
