# The generators of `bench fleet` miss another machine's failure

**Found by** a run of 1519fd35 on 133 machines (F5). The emulators failed to start, the controller exited, and the generators kept waiting for 8 minutes.

**Cause**, by the code. The controller kept its bucket of steps for 3 s after a failure. A generator touches its whole heap first, so it can start later than that, and
cannot tell a run that has ended from one that has not begun. A machine that failed before that bucket had started made one attempt to report it, which was lost too.

**Fix.** A machine repeats its report until the bucket has it, and then records that its members have finished. The controller stays until all have. Both waits end after 2 minutes, in case a machine is lost.

**Test.** `RendezvousTest`.
