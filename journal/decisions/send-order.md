# The order of appends on a slow link

[Appends timed out](../bugs/bug-newer-appends-overtake-on-slow-link.md) although the backlog was bounded. The table has the slowest acknowledgement for one blocking caller, 8,000 writers, 256 containers, appends of 10 kB and 10 Mbit/s. The timeout is 120 s.
The simulated link first divided its rate equally. The real runs took up to 260 s on a loaded machine, and each figure is one run. With 2,000 writers, the chosen option had 90 s, and 100 s for appends of 30 kB.

| Option | Simulated, equal shares | Real processes | Result |
|---|---|---|---|
| No change | Timeout | Timeout | |
| A container keeps its turn when the message is full | Timeout | Timeout | Lost turns were a wrong guess of the main cause |
| Callers wait while their container has an append that is 30 s old | 105 s | 103 s | The pause accumulates credit, and the next burst raises the backlog. With a limit of 15 s it reached 109 MB, and a load of 8 containers went from 44 s to 104 s |
| The container with the oldest append sends first, within each connection | Timeout | Not run | The connections remain unequal |
| That, and a connection pauses while another has an older append of 30 s | 98 s | Not run | A turn still sends the container's new appends |
| Defer newer appends after a wait of 15 s, except for a connection that has had no room for 7.5 s | 81 s | Timeout | See below |
| **Defer them after 30 s, except for a connection that has had no room for 30 s** | 98 s with unequal shares | 82, 82 and 83 s | Chosen |
| That, but after 15 s on a connection that sends less than once a second | 118 s with unequal shares | 77 s | No clear gain |

The thresholds of 15 s and 7.5 s had two defects:

- A real connection with a small share has no room for 9 s or more at a time, so the one that needed the link probably counted as stalled. The simulation showed the timeout only after it got unequal shares and a socket that becomes writable in steps of 1 MiB.
- A saturated link of 125 MB/s whose connections are limited to 40 MB/s has waits of about 20 s, and lost 34% of its simulated throughput.

With the chosen thresholds, the simulated order and times of all acknowledgements are identical to the earlier ones at 50 and 125 MB/s, and after a stall of 50 s. On saturated links of 2 to 25 MB/s, the throughput is 0.5 to 2.4% lower.
At 2 and 3 MB/s, the slowest append takes 67 s and 63 s instead of timing out. On a real link of 300 Mbit/s with 32 containers, alternating runs of 40 s acknowledged 1,406 and 1,409 MB before, and 1,403 and 1,406 MB after. No faster real link was measured.

Appends in a send buffer cannot be reordered. Five buffers of 4 MiB take 18 s at 10 Mbit/s, and proportionally longer on a slower link.
